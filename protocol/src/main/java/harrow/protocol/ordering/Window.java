package harrow.protocol.ordering;

import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.api.Payload;
import harrow.protocol.roster.Rank;
import harrow.protocol.roster.Roster;
import harrow.protocol.stability.Stability;
import harrow.protocol.station.Level;
import harrow.protocol.station.SigningBudget;
import harrow.protocol.station.Station;

/**
 * How much a view's sequencer may number just now (O8). All that it numbers must be flushed before
 * the next key is used, so it numbers no more than the group is known to carry in time.
 *
 * <p>That knowledge is the group's {@link Limit}, which outlasts views. This keeps it measured, and
 * uses less of it while some member's way is in doubt.
 */
final class Window {
  /** A way that has not been measured is trusted with one of the longest messages. */
  private static final long FIRST_WEIGHT = Payload.MAX_BYTES;

  private final Station station;
  private final Roster roster;
  private final Log log;
  private final Stability stability;
  private final Followers followers;
  private final Backpressure backpressure;
  private final Limit limit;
  private final RateSampler sampler;
  private final Momentum momentum;
  private final SigningBudget.Meter traffic;
  private final long bornUs;
  private long roundTripUs;
  private boolean followsUnsettled;

  /** Whether a site has come, and no view has carried much to it since. */
  private boolean hasUntriedSite;

  /** What the log had carried when every member was last in the tree. */
  private long fedWeight;

  /** Whether entries were then queueing for their numbers, so that its way had no room to spare. */
  private boolean wasBacklogged;

  Window(View.Context context, View.Parts parts, Followers followers, Backpressure backpressure) {
    station = context.station();
    roster = parts.roster();
    log = parts.log();
    stability = parts.stability();
    this.followers = followers;
    this.backpressure = backpressure;
    limit = context.admission().limit;
    sampler = new RateSampler(log, limit);
    momentum = new Momentum(station.nowUs());
    traffic = context.traffic();
    bornUs = station.nowUs();
  }

  /** The view has been installed, after that one. */
  void follow(Window old, boolean hasNewSites, boolean numbers) {
    followsUnsettled = !old.stability.isSettled();
    hasUntriedSite = hasNewSites || (old.hasUntriedSite && old.log.freed() < 4 * FIRST_WEIGHT);
    double carried =
        old.log.carried() * (double) SECOND / Math.max(SECOND, station.nowUs() - old.bornUs);
    if (numbers) {
      limit.setPath(path());
      limit.onNewView();
      momentum.follow(old.momentum);
      // A member that has only now become the sequencer has measured nothing but this.
      limit.onCarried(carried);
      if (hasNewSites) {
        limit.onNewSite();
      }
    } else {
      limit.onWitnessed(carried);
    }
  }

  /** Learns from the latest acknowledgements. It must come before anything more is numbered. */
  void measure(long spanUs) {
    roundTripUs = spanUs;
    // A report of a far site can overtake its parent's earlier acknowledgement, which speaks for
    // the near members alone. Taken for the site's, that would triple a slow start's window.
    if (!startsSlowly() || stability.subtree().signerCount() == roster.size()) {
      log.onAcknowledged(followers.acknowledgedByAll());
    }
    Limit.Path path = path();
    limit.setPath(path, sampler.oldestUs(station.nowUs()));
    if (!outrunsAMember()) {
      momentum.onFed(station.nowUs(), log.carried(), path.rate() / backpressure.groupCount());
    }
    sampler.poll(station.nowUs());
    wasBacklogged = isUnfed() ? wasBacklogged : limit.hasStandingQueue();
    fedWeight = leavesAMemberBehind() ? fedWeight : log.carried();
  }

  /** How much more may be numbered. The {@link Sequencer} also keeps each priority to its limit. */
  long room() {
    long room = limit.pacedRoom();
    if (leavesAMemberBehind()) {
      // Each group with a backlog would take all that it may, and they share that member's way.
      long allowance = FIRST_WEIGHT / (wasBacklogged ? backpressure.groupCount() : 1);
      room = Math.min(room, fedWeight + allowance - log.carried());
    }
    if (limit.isAmple() && outrunsAMember()) {
      room = Math.min(room, momentum.mostCarried(station.nowUs()) - log.carried());
    }
    if (leavesAMemberBehind() || awaitsKeys()) {
      room = Math.min(room, limit.weightBesideKeys() - log.carried() + log.acknowledgedWeight());
    }
    if (startsSlowly()) {
      room = Math.min(room, FIRST_WEIGHT + 2 * log.acknowledgedWeight() - log.carried());
    }
    return room;
  }

  void onNumbered(long weight) {
    limit.onNumbered(weight);
    sampler.onNumbered(station.nowUs());
  }

  /** Nothing more will be numbered. */
  void onEnded() {
    sampler.onEnded(station.nowUs());
  }

  /** Ranks put each site's members side by side (T1). */
  boolean isLocal() {
    return Rank.sameSite(roster.get(0).rank(), roster.get(roster.size() - 1).rank())
        && !backpressure.hasFarChild();
  }

  /**
   * No link holds the numbering back for a member that is out of the tree, yet it must fetch it
   * all. On an ample path that was keeping up it soon will, so the others go on at their pace.
   */
  private boolean leavesAMemberBehind() {
    return isUnfed() && (wasBacklogged || !limit.isAmple());
  }

  /** The same holds for a child that seems to be cut off. */
  private boolean outrunsAMember() {
    return isUnfed() || followers.anyLink(link -> link.isFar() && link.isSuspect());
  }

  private boolean awaitsKeys() {
    return isStillUnsettled() || (station.isChangingViews && backpressure.carriesRollCall());
  }

  /**
   * The window doubles in each round trip, as in TCP, while nothing is known of the way to some
   * site. A view that not all acknowledged has measured none of it, though an ample path to the
   * same sites keeps its earlier measure. And no link of this member's feels a site that hangs from
   * one of its neighbours.
   */
  private boolean startsSlowly() {
    boolean untried = followsUnsettled && (hasUntriedSite || !limit.isAmple());
    boolean blind = hasUntriedSite && !backpressure.hasFarChild();
    return (untried || blind) && !isLocal();
  }

  private Limit.Path path() {
    if (isLocal()) {
      return Backpressure.localPath(roundTripUs);
    }
    boolean pressed = station.agenda.level() != Level.IDLE;
    if (pressed) {
      limit.onPressed();
    }
    Limit.Path path = backpressure.path(roundTripUs, pressed, traffic.part());
    if (followers.covered().cardinality() < roster.size() && limit.isCongested()) {
      // The link that showed it may be the one that has gone.
      path = path.withCongestion(true);
    }
    boolean behind = stability.subtree().acknowledgedByMe() < log.end() && stability.isSettled();
    // The links say nothing of a member that is out of the tree, or has yet to finish a flush.
    return behind || (path.ample() && (isUnfed() || isStillUnsettled())) ? path.doubted() : path;
  }

  private boolean isUnfed() {
    return stability.isSettled() && followers.covered().cardinality() < roster.size();
  }

  private boolean isStillUnsettled() {
    return followsUnsettled && !stability.isSettled();
  }
}
