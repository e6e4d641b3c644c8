package harrow.protocol.overlay;

import harrow.protocol.frame.TreeFrame.Place;
import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Rank;
import harrow.protocol.roster.Roster;
import harrow.protocol.station.Agenda;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Hangs a branch from the root itself before the roll is called (T15), like path compression in a
 * union-find. Each piece of a group hangs from whoever it meets first, so many pieces make a chain,
 * and each link of that costs the roll call three crossings.
 */
public final class Flattener {
  private final Agenda agenda;
  private final Links links;
  private final Tree tree;
  private final Scout scout;
  private Roster roster = Roster.EMPTY;
  private @Nullable Member ideal;

  /** Each root is tried once in a view. */
  private long triedRoot;

  private long triedUs;
  private @Nullable Link probed;

  Flattener(Agenda agenda, Links links, Tree tree, Scout scout) {
    this.agenda = agenda;
    this.links = links;
    this.tree = tree;
    this.scout = scout;
  }

  void reshape(Roster newRoster, @Nullable Member idealParent) {
    roster = newRoster;
    ideal = idealParent;
    triedRoot = tree.rank();
    probed = null;
  }

  /** The view is the one that is open here, or 0. */
  public void poll(long view, boolean inRollCall) {
    long root = tree.place().root();
    if (inRollCall || !(tree.parent() instanceof Tree.Edge parent) || !isDetour(parent, view)) {
      probed = null;
    } else if (root != triedRoot) {
      triedRoot = root;
      triedUs = agenda.nowUs();
      probed = linkTo(root);
      if (probed != null) {
        probed.probe();
      }
    } else if (probed instanceof Link link
        && link.hasAnswered(triedUs)
        && link.mayJoin(tree.group())) {
      probed = null;
      tree.attach(
          new Offer(
              link, new Place(List.of(root), true), false, agenda.nowUs(), link.answeredUs()));
      tree.promote();
    }
  }

  /** Whether a call is to be expected, and would come by way of a third site for no good reason. */
  private boolean isDetour(Tree.Edge parent, long view) {
    return (view == 0 || parent.view != view || (parent.lead != null && !parent.lead.open()))
        && parent.link.isFar()
        && tree.isSure()
        && !Rank.sameSite(parent.place.root(), parent.place.path().getLast())
        && (ideal == null || !Rank.sameSite(ideal.rank(), parent.place.path().getLast()));
  }

  /** A root behind a thin uplink is spared the copies of its install. */
  private @Nullable Link linkTo(long root) {
    return Stream.concat(roster.members().stream(), scout.missing().stream())
        .filter(member -> member.rank() == root && !Sweep.isThin(links, member))
        .findAny()
        .map(member -> links.to(member.contact()))
        .orElse(null);
  }
}
