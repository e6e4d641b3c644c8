package harrow.protocol.membership;

import harrow.protocol.frame.TreeFrame.Latecomer;
import harrow.protocol.frame.TreeFrame.Report;
import harrow.protocol.link.Channel;
import harrow.protocol.ordering.View;
import harrow.protocol.overlay.Overlay;
import harrow.protocol.overlay.Tree;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Tells the root of members that a roll call has passed by, so that it calls again and does not
 * part them from the others of their view (V5). That need not be the root's own view.
 */
final class Latecomers {
  /** In one roll call. Overflow is dropped: one that has not answered is enough to call again. */
  private static final int MOST = 32;

  private final String group;
  private final Overlay overlay;
  private final Tree tree;
  private final Views views;
  private final Rekey rekey;
  private final Set<Latecomer> known = new LinkedHashSet<>();
  private long attempt;

  Latecomers(String group, Overlay overlay, Views views, Rekey rekey) {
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
