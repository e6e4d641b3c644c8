package harrow.protocol.overlay;

import static harrow.protocol.station.Agenda.MS;

import harrow.protocol.frame.LoadFrame.Central;
import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.roster.Rank;
import harrow.protocol.roster.UplinkClass;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether a root's site is far from all others, while a child's is near some (T17). A
 * send crosses the root's link four times, and that of any other site twice.
 */
final class Remoteness {
  /** Nearer than this, a better root would save less than a busy machine's batching costs. */
  private static final long REMOTE_US = 100 * MS;

  /** A child must be this many times nearer to some site, so that like links move no root. */
  private static final int ADVANTAGE = 2;

  /**
   * No uplink has been measured so early. Cables and mobile networks are this near, radios seldom.
   */
  private static final long CENTRAL_US = 70 * MS;

  private final Links links;
  private final Tree tree;

  Remoteness(Links links, Tree tree) {
    this.links = links;
    this.tree = tree;
  }

  /**
   * Tells the parent, once, if this site or one below it is better placed and not known to be thin.
   * Pieces of a group hang from whoever they meet first, so the word may have far to go.
   */
  void volunteer() {
    if (tree.parent() instanceof Tree.Edge parent && !parent.knowsWeAreCentral) {
      long leastUs = isCentralBeside(parent.link) ? nearestUs() : Long.MAX_VALUE;
      for (Tree.Child child : tree.children()) {
        leastUs = Math.min(leastUs, child.nearestUs);
      }
      if (leastUs < Long.MAX_VALUE) {
        parent.knowsWeAreCentral = true;
        new Central(tree.group(), (int) (leastUs / MS)).sendTo(parent.link);
      }
    }
  }

  /** Whether this site is much nearer to some other than to that parent. */
  boolean isCentralBeside(Link parent) {
    return isMeasuredAsFar(parent)
        && parent.minRttUs() >= REMOTE_US
        && UplinkClass.of(links.budget().uplinkLimit()) == UplinkClass.AMPLE
        && !links.budget().controller.isLimited()
        && nearestUs() < Math.min(CENTRAL_US, parent.minRttUs() / ADVANTAGE);
  }

  void onCentral(Link from, Central central) {
    if (tree.child(from) instanceof Tree.Child child) {
      child.nearestUs = central.nearestMs() * MS;
    }
  }

  /** The child that leads to a site which should have the root, if this one should not. */
  @Nullable Link wayToCentre() {
    List<Tree.Child> ways =
        tree.children().stream()
            .filter(child -> child.nearestUs < Long.MAX_VALUE && !child.link.isSuspect())
            .toList();
    long ownUs = ways.isEmpty() ? 0 : nearestUs();
    return ways.stream()
        .filter(
            child -> !tree.isRoot() || (ownUs >= REMOTE_US && child.nearestUs < ownUs / ADVANTAGE))
        .map(child -> child.link)
        .min(Comparator.comparingLong(link -> Rank.of(tree.group(), link.contact())))
        .orElse(null);
  }

  /** The least round trip to another site, in any group. */
  private long nearestUs() {
    long leastUs = Long.MAX_VALUE;
    for (Link link : links.all()) {
      if (isMeasuredAsFar(link) && !link.isBystander()) {
        leastUs = Math.min(leastUs, link.minRttUs());
      }
    }
    return leastUs;
  }

  private static boolean isMeasuredAsFar(Link link) {
    return link.isFar() && link.isMeasured();
  }
}
