package harrow.protocol.overlay;

import static harrow.protocol.station.Agenda.LONG_AGO;

import harrow.protocol.congestion.UplinkController;
import harrow.protocol.frame.LoadFrame.TakeRoot;
import harrow.protocol.frame.RollCallFrame.Cause;
import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.roster.UplinkClass;
import harrow.protocol.station.Promised;
import harrow.protocol.station.Station;
import org.jspecify.annotations.Nullable;

/**
 * Moves a group's root off an uplink that has proved thin, although nobody has declared it so (T1).
 * The root nominates the child's site that has measured the most, whose members then outrank all
 * others from the next merge on.
 *
 * <p>One site rises, and none sinks. Thin sites learn that they are thin only once they are loaded,
 * so a root that stood back would be followed by the next thin one.
 */
public final class RootHandover {
  /** A peer tells half of what it has measured, so this is a factor of five. */
  private static final double ADVANTAGE = 2.5;

  /** Below this, a measure may only show that an uplink has had little to carry. */
  private static final double LEAST_RATE = UplinkClass.MODEST.rate() * 3 / 4;

  private final Station station;
  private final Links links;
  private final Tree tree;
  private long pressedUs = LONG_AGO;
  private long askedUs = LONG_AGO;
  private @Nullable Link nominee;
  private boolean inUse;
  private boolean nominated;
  private boolean accepted;

  RootHandover(Station station, Links links, Tree tree) {
    this.station = station;
    this.links = links;
    this.tree = tree;
  }

  /**
   * A cold start congests a thin uplink by itself. So a group keeps its root until it is in use,
   * and the view that completes it is its last.
   */
  public void poll(boolean viewHasMessages) {
    inUse |= viewHasMessages;
    long nowUs = station.nowUs();
    pressedUs = station.agenda.pressure() > 0 ? nowUs : pressedUs;
    if (!inUse || nominated || !tree.isRoot() || !isThin() || nowUs - askedUs < Promised.SPLIT_US) {
      return;
    }
    // The same child is asked until it has taken over, since it may have been moving the last time.
    nominee = nominee != null && tree.child(nominee) != null ? nominee : betterChild();
    if (nominee != null && !nominee.isFlooded()) {
      askedUs = nowUs;
      new TakeRoot(tree.group()).sendTo(nominee);
    }
  }

  /** A node that is short of processor time sees queues that are not in the network. */
  private boolean isThin() {
    UplinkController controller = links.budget().controller;
    return controller.isLimited()
        && controller.congestedUs() - pressedUs > Promised.HEAL_US
        && !controller.uplinkRate().isAmple();
  }

  private @Nullable Link betterChild() {
    Link best = null;
    double most = Math.max(LEAST_RATE, ADVANTAGE * links.budget().uplinkRate().bytesPerSecond());
    int far = 0;
    for (Tree.Child child : tree.children()) {
      far += child.link.isFar() ? 1 : 0;
      if (child.link.isFar() && !child.link.isSuspect() && child.link.peerRate() > most) {
        best = child.link;
        most = best.peerRate();
      }
    }
    // With one far child this uplink carries one copy, wherever the root is.
    return far > 1 ? best : null;
  }

  /** The word goes to the whole site, whose members must rank side by side. */
  public void onNominated(Link from) {
    if (tree.edge(from) != null && !nominated) {
      nominated = true;
      for (Tree.Child child : tree.children()) {
        if (!child.link.isFar()) {
          new TakeRoot(tree.group()).sendTo(child.link);
        }
      }
    }
  }

  /** Taking over costs a second view, for which the deadline of a split has no time. */
  public void onCall(Cause cause) {
    accepted |= nominated && (cause == Cause.JOIN || cause == Cause.MERGE || cause == Cause.AGE);
  }

  /** Whether the group has carried a message. */
  public boolean isInUse() {
    return inUse;
  }

  /** Whether this member ranks as a nominee from its next view on. */
  public boolean isNominated() {
    return accepted;
  }
}
