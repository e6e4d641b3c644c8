package harrow.protocol.membership;

import harrow.protocol.frame.TreeFrame.Latecomer;
import harrow.protocol.frame.TreeFrame.Report;
import harrow.protocol.link.Channel;
import harrow.protocol.link.Link;
import harrow.protocol.ordering.View;
import harrow.protocol.overlay.Overlay;
import harrow.protocol.overlay.Tree;
import harrow.protocol.station.Agenda;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tells the root of members that a roll call has passed by, so that it calls again and does not
 * part them from the others of their view (V5). That need not be the root's own view.
 */
final class Latecomers {
  /** In one roll call. Overflow is dropped: one that has not answered is enough to call again. */
  private static final int MOST = 32;

  private final Agenda agenda;
  private final String group;
  private final Overlay overlay;
  private final Tree tree;
  private final Views views;
  private final Rekey rekey;
  private final Set<Latecomer> known = new LinkedHashSet<>();
  private final Map<Channel, Long> movedUs = new LinkedHashMap<>();
  private long attempt;

  /** A parent that this member has let go of, and until when it may be expected to follow (T4). */
  private @Nullable Channel formerParent;

  private long followsByUs;

  Latecomers(Agenda agenda, String group, Overlay overlay, Views views, Rekey rekey) {
    this.agenda = agenda;
    this.group = group;
    this.overlay = overlay;
    this.views = views;
    this.rekey = rekey;
    tree = overlay.tree;
  }

  void receive(Channel from, Latecomer latecomer) {
    if (tree.child(from) != null) {
      note(latecomer);
    }
  }

  /** That child has taken the call elsewhere, where its answer may never count. */
  void onDeclined(Channel child) {
    if (tree.child(child) != null) {
      noteIfListed(child);
    }
  }

  /** That child has moved, perhaps to where a call has already passed. */
  void onDetached(Channel child) {
    movedUs.values().removeIf(this::isLongAgo);
    if (tree.child(child) != null) {
      movedUs.put(child, agenda.nowUs());
    }
  }

  /**
   * Before an answer to the root of another view, which would not miss them. Their new parent can
   * name their view only once they have vetted it (R7), which may be too late.
   */
  void noteThoseThatMoved() {
    if (!movedUs.isEmpty()
        && rekey.collecting() instanceof RollCall call
        && call.heard().view() != views.id()) {
      movedUs.values().removeIf(this::isLongAgo);
      movedUs.keySet().forEach(this::noteIfListed);
    }
  }

  private boolean isLongAgo(long atUs) {
    return agenda.nowUs() - atUs > tree.roundTripUs();
  }

  /** T4: that parent cannot carry this member, and is to hang from it instead. */
  void letGo(Link parent) {
    formerParent = parent;
    followsByUs = agenda.nowUs() + overlay.timeToFollowUs(parent);
    overlay.letGo(parent);
  }

  /** Whether to put off an answer for it. The root of another view would not know to wait. */
  boolean awaitsFormerParent() {
    if (formerParent != null
        && (formerParent.isSuspect()
            || tree.child(formerParent) != null
            || tree.edge(formerParent) != null
            || agenda.due(followsByUs))) {
      formerParent = null;
    }
    return formerParent != null
        && rekey.collecting() instanceof RollCall call
        && call.heard().view() != views.id()
        && views.current() instanceof View view
        && view.lists(formerParent);
  }

  void poll() {
    if (!rekey.awaitsInstall()) {
      return;
    }
    overlay.offers.guests().forEach(this::noteIfListed);
    for (Tree.Child child : tree.children()) {
      Channel link = child.link;
      if (!rekey.hasFoldedIn(link) && !rekey.wasIgnoredBy(link) && !link.isSuspect()) {
        noteIfListed(link);
        if (child.report instanceof Report report) {
          note(new Latecomer(group, link.name(), report.view()));
        }
      }
    }
  }

  private void noteIfListed(Channel peer) {
    if (views.current() instanceof View view && view.lists(peer)) {
      note(new Latecomer(group, peer.name(), view.id()));
    }
  }

  /** A joiner has no view to be parted from. */
  private void note(Latecomer latecomer) {
    if (latecomer.view() != 0
        && rekey.attempt() != 0
        && current().size() < MOST
        && current().add(latecomer)
        && tree.parentLink() instanceof Channel parent) {
      latecomer.sendTo(parent);
    }
  }

  private Set<Latecomer> current() {
    if (attempt != rekey.attempt()) {
      attempt = rekey.attempt();
      known.clear();
    }
    return known;
  }

  /** At the root: whether a view of those who have answered would leave one out. */
  boolean wouldBeLeftOut() {
    return overlay.muster.hasLatecomers() || current().stream().anyMatch(this::isMissed);
  }

  /** At the root: those of its own view that have not answered. */
  BitSet places() {
    BitSet places = new BitSet();
    if (views.current() instanceof View view) {
      current().stream()
          .filter(this::isMissed)
          .mapToInt(latecomer -> view.roster().indexOf(latecomer.name()))
          .filter(place -> place >= 0)
          .forEach(places::set);
    }
    return places;
  }

  private boolean isMissed(Latecomer latecomer) {
    return rekey.ownCall() instanceof RollCall call
        && call.partsFromItsView(latecomer.name(), latecomer.view());
  }
}
