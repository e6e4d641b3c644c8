package harrow.protocol.overlay;

import static harrow.protocol.station.Agenda.LONG_AGO;

import harrow.protocol.congestion.UplinkController;
import harrow.protocol.frame.LoadFrame.Central;
import harrow.protocol.frame.LoadFrame.TakeRoot;
import harrow.protocol.frame.RollCallFrame.Cause;
import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.roster.Rank;
import harrow.protocol.roster.UplinkClass;
import harrow.protocol.station.Level;
import harrow.protocol.station.Promised;
import harrow.protocol.station.Station;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Moves a group's root off an uplink that has proved thin, although nobody has declared it so (T1).
 * In place of calling a merge, the root nominates the child that has measured the most. That
 * outranks all others at once, so the tree turns over and it makes the view. While a group forms, a
 * remote root does the same for a central child (T17).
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
  private final Remoteness remoteness;
  private long pressedUs = LONG_AGO;
  private long yieldsUntilUs = LONG_AGO;
  private long viewUs = LONG_AGO;
  private boolean inUse;
  private boolean nominated;

  RootHandover(Station station, Links links, Tree tree) {
    this.station = station;
    this.links = links;
    this.tree = tree;
    remoteness = new Remoteness(links, tree);
  }

  /**
   * A cold start congests a thin uplink by itself. So a group keeps its root until it is in use,
   * and the view that completes it is its last.
   */
  public void poll(boolean viewHasMessages) {
    inUse |= viewHasMessages;
    long nowUs = station.nowUs();
    pressedUs = station.agenda.level() != Level.IDLE ? nowUs : pressedUs;
    if (!inUse && !nominated) {
      remoteness.volunteer();
    }
    followSite();
  }

  /**
   * A site's members must rank side by side, and some come after the word has gone round. One that
   * is better than the nominee takes over at once, or that would cost a second view.
   */
  private void followSite() {
    long rank = Rank.behind(UplinkClass.NOMINATED, tree.rank());
    if (!inUse && rank != tree.rank() && Rank.sameSite(rank, tree.place().root())) {
      nominated = true;
      if (rank < tree.place().root() && !Rank.isProvisional(tree.rank())) {
        tree.rerank(rank, true);
      }
    }
  }

  public void onCentral(Link from, Central central) {
    if (!tree.isParent(from)) {
      remoteness.onCentral(from, central);
    } else if (!inUse && remoteness.isCentralBeside(from)) {
      onNominated(from);
    } else if (!inUse && remoteness.wayToCentre() instanceof Link child) {
      central.sendTo(child);
    }
  }

  /** Whether the group has carried a message. */
  public boolean isInUse() {
    return inUse;
  }

  void onView() {
    viewUs = station.nowUs();
  }

  /**
   * This root would call the roll now. Returns whether to leave that to a nominee. A handover after
   * the view would take a second one. A split has time for two more round trips only if they are
   * short, and it is worth them only in a run of faults, under which a thin root falls ever further
   * behind.
   */
  public boolean yields(Cause cause) {
    long nowUs = station.nowUs();
    boolean troubled = nowUs - viewUs < Promised.SPLIT_US && tree.spanUs() < Promised.FADE_US / 2;
    boolean hasTime =
        cause == Cause.MERGE
            || (inUse
                ? cause == Cause.AGE || (cause == Cause.LOSS && troubled)
                : cause == Cause.JOIN);
    if (!hasTime) {
      return false;
    } else if (!nominated
        && nowUs - yieldsUntilUs > Promised.HEAL_US
        && nominee() instanceof Link nominee) {
      yieldsUntilUs = nowUs + Promised.FADE_US + 2 * tree.roundTripUs();
      (inUse ? new TakeRoot(tree.group()) : new Central(tree.group(), 0)).sendTo(nominee);
    }
    return !station.agenda.due(yieldsUntilUs);
  }

  /**
   * A move costs a group that is in use its open sends (V22), which only a thin uplink is worth.
   */
  private @Nullable Link nominee() {
    if (!inUse) {
      return remoteness.wayToCentre();
    }
    return isThin() ? betterChild() : null;
  }

  /** A node that is short of processor time sees queues that are not in the network. */
  private boolean isThin() {
    UplinkController controller = links.budget().controller;
    return controller.isLimited()
        && controller.congestedUs() - pressedUs > Promised.HEAL_US
        && !controller.uplinkRate().isAmple();
  }

  /** Of those that are about the widest, the nearest: the tree turns over across that link. */
  private @Nullable Link betterChild() {
    List<Link> far = tree.children().stream().map(child -> child.link).filter(Link::isFar).toList();
    if (far.size() < 2) {
      // With one far child this uplink carries one copy, wherever the root is.
      return null;
    }
    double least = Math.max(LEAST_RATE, ADVANTAGE * links.budget().uplinkRate().bytesPerSecond());
    List<Link> wide =
        far.stream().filter(link -> !link.isSuspect() && link.peerExpectedRate() > least).toList();
    double most = wide.stream().mapToDouble(Link::peerExpectedRate).max().orElse(0);
    return wide.stream()
        .filter(link -> link.peerExpectedRate() >= most / 2)
        .min(Comparator.comparingLong(Link::minRttUs))
        .orElse(null);
  }

  /** The word goes to the whole site, whose members must rank side by side. */
  public void onNominated(Link from) {
    if (tree.edge(from) != null && !nominated) {
      nominated = true;
      if (from.isFar()) {
        tree.rerank(Rank.behind(UplinkClass.NOMINATED, tree.rank()), true);
      }
      for (Tree.Child child : tree.children()) {
        if (!child.link.isFar()) {
          new TakeRoot(tree.group()).sendTo(child.link);
        }
      }
    }
  }

  /** Whether this member ranks as a nominee from its next view on. */
  public boolean isNominated() {
    return nominated;
  }
}
