package harrow.protocol.ordering;

import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.api.Payload;
import harrow.protocol.api.Priority;
import harrow.protocol.frame.Entry;
import harrow.protocol.frame.StreamFrame;
import harrow.protocol.frame.TreeFrame.Pace;
import harrow.protocol.link.Link;
import harrow.protocol.roster.Rank;
import harrow.protocol.roster.Roster;
import harrow.protocol.stability.Stability;
import harrow.protocol.station.Level;
import harrow.protocol.station.Promised;
import harrow.protocol.station.Station;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One view's flow control at one member: when its entries go up, are numbered and go down (O8,
 * O10). It decides how soon they move, and never what is delivered.
 */
final class Flow {
  /**
   * A view that not all acknowledged has measured nothing of the way to the other sites, and more
   * views may follow, whose keys wait for all that is numbered. So the next begins with one of the
   * longest messages, and doubles that in each round trip, as in TCP's slow start. An ample path to
   * the same sites as before needs none, since its earlier measure stands.
   */
  private static final long FIRST_WEIGHT = Payload.MAX_BYTES;

  private final Station station;
  private final long view;
  private final Roster roster;
  private final Log log;
  private final Stability stability;
  private final Followers followers;
  private final boolean isSequencer;
  private final long bornUs;
  private final Admission admission;
  private final Limit limit;
  private final RateSampler sampler;
  private final Rounds rounds;
  private final Spreader spreader;
  private final Courier courier;
  private final Backpressure backpressure;
  private final Upward upward = new Upward();
  private final Standstill standstill = new Standstill();

  /** Null at all members but one, and there too once it has answered a call. */
  private @Nullable Sequencer numbering;

  /** When nothing last waited here for a number. */
  private long emptiedUs;

  /** Whether this view's own limit is known, and not only that of the view before. */
  private boolean hasWord;

  private boolean followsUnsettled;
  private boolean followsAFlush;

  /** Whether a site has come, and no view has carried much to it since. */
  private boolean hasUntriedSite;

  private long roundTripUs;
  private boolean shedding;
  private boolean submitted;
  private boolean congestedAbove;
  private long spreadUpTo = Long.MAX_VALUE;
  private long pacedUpTo;

  /** What the log had carried when every member was last in the tree. */
  private long fedWeight;

  Flow(View.Context context, View.Parts parts, long view, Followers followers, boolean numbers) {
    station = context.station();
    this.view = view;
    roster = parts.roster();
    log = parts.log();
    stability = parts.stability();
    this.followers = followers;
    isSequencer = numbers;
    bornUs = station.nowUs();
    spreader = new Spreader(station.agenda, context.links(), view, log, followers);
    backpressure = new Backpressure(context.links(), spreader, followers);
    courier = new Courier(station.agenda, context.links(), view, roster, parts.me());
    numbering = numbers ? new Sequencer(log, roster.size()) : null;
    admission = context.admission();
    limit = admission.limit;
    sampler = new RateSampler(log, limit);
    rounds = new Rounds(station, backpressure);
    emptiedUs = bornUs;
    if (admission.setMembers(roster.size()) && !isLocal()) {
      admission.doubt();
    }
  }

  /** The view has been installed, after that one. */
  void begin(Flow old, boolean hasNewSites) {
    followsUnsettled = !old.stability.isSettled();
    followsAFlush = old.log.weight() >= Log.BATCH_WEIGHT;
    hasUntriedSite = hasNewSites || (old.hasUntriedSite && old.log.freed() < 4 * FIRST_WEIGHT);
    if (numbering != null) {
      limit.setPath(path());
      limit.onNewView();
      // A member that has only now become the sequencer has measured nothing but this.
      limit.onCarried(
          old.log.carried() * (double) SECOND / Math.max(SECOND, station.nowUs() - old.bornUs));
      if (hasNewSites) {
        limit.onNewSite();
      }
    }
    if (hasNewSites && !hasWord && !isLocal()) {
      admission.doubt();
    }
  }

  /**
   * No link holds the numbering back for a member that is out of the tree, yet it must fetch it
   * all. On an ample path the others go on, as far as the measured limit allows.
   */
  private long roomWhileUnfed() {
    if (!isUnfed() || limit.isAmple()) {
      fedWeight = log.carried();
      return Long.MAX_VALUE;
    }
    long unacknowledged = log.carried() - log.acknowledgedWeight();
    return Math.min(
        fedWeight + Payload.MAX_BYTES - log.carried(), limit.weightBesideKeys() - unacknowledged);
  }

  private boolean isUnfed() {
    return stability.isSettled() && followers.covered().cardinality() < roster.size();
  }

  private Limit.Path path() {
    if (isLocal()) {
      return Backpressure.localPath(roundTripUs);
    }
    boolean pressed = station.agenda.level() != Level.IDLE;
    if (pressed) {
      limit.onPressed();
    }
    Limit.Path path = backpressure.path(roundTripUs, pressed);
    boolean behind = stability.subtree().acknowledgedByMe() < log.end() && stability.isSettled();
    // The links say nothing of a member that is out of the tree, or has yet to finish a flush.
    return behind || (path.ample() && (isUnfed() || isStillUnsettled())) ? path.doubted() : path;
  }

  private boolean isStillUnsettled() {
    return followsUnsettled && !stability.isSettled();
  }

  /** Ranks put each site's members side by side (T1). */
  private boolean isLocal() {
    return Rank.sameSite(roster.get(0).rank(), roster.get(roster.size() - 1).rank())
        && !followers.anyLink(Link::isFar);
  }

  /** The sequencer's limit has come, or 0 in place of it. */
  void onLimit(long weight) {
    if (weight > 0) {
      hasWord = true;
      admission.onLimit(weight);
    }
  }

  /** Takes an entry that is on its way to be numbered. */
  void submit(Entry entry) {
    submitted = true;
    if (numbering != null) {
      numbering.submit(entry);
      if (entry.priority() == Priority.URGENT && !entry.isMarker()) {
        limit.onUrgent();
      }
    } else if (!isSequencer) {
      upward.add(entry);
    }
  }

  /** The same for those that a child has passed up. */
  void submit(Link from, List<Entry> entries) {
    spreader.onSubmitted(from, Entry.weightOf(entries));
    entries.forEach(this::submit);
  }

  /** O9: while memory is short, it takes no more for numbering. Their senders repeat them (O2). */
  void shed(boolean on) {
    shedding = on;
    if (on && numbering != null) {
      numbering.dropEarly();
    }
  }

  boolean isShedding() {
    return shedding;
  }

  boolean hasUpward() {
    return upward.weight() > 0;
  }

  /** Without a parent, what waits to go up is dropped. */
  void sendUp(@Nullable Link parent, boolean hurried) {
    admission.setWayUpClear(!backpressure.isWayUpFull(parent));
    if (upward.send(view, parent, hurried)) {
      onSlowed();
    }
  }

  /** Numbers what there is room for, and returns whether this member is still the one to do so. */
  boolean number(long spanUs, boolean hurried) {
    if (followsAFlush && !stability.isSettled()) {
      station.flushPause.onFlushing(station.nowUs());
    }
    if (numbering == null) {
      return false;
    }
    // O9: what is numbered cannot be shed, and a member that has no room for it ends the view.
    long appetite = Math.min(spreader.appetite(), station.backlogs.lendable() - log.weight());
    roundTripUs = spanUs;
    log.onAcknowledged(followers.acknowledgedByAll());
    limit.setPath(path(), sampler.oldestUs(station.nowUs()));
    sampler.poll(station.nowUs());
    appetite = Math.min(Math.min(appetite, limit.pacedRoom()), roomWhileUnfed());
    if (isStillUnsettled() || (station.isChangingViews && backpressure.carriesRollCall())) {
      long unacknowledged = log.carried() - log.acknowledgedWeight();
      appetite = Math.min(appetite, limit.weightBesideKeys() - unacknowledged);
    }
    // No link of this member's feels a site that hangs from one of its neighbours.
    boolean blind = hasUntriedSite && !followers.anyLink(Link::isFar) && !stability.hasSlack();
    boolean untried = followsUnsettled && !limit.isAmple();
    if ((untried || blind) && !isLocal()) {
      appetite = Math.min(appetite, FIRST_WEIGHT + 2 * log.acknowledgedWeight() - log.carried());
    }
    boolean yields = !numbering.hasMoreThanBulk() && (backpressure.isClaimed() || mayDelayAKey());
    long before = log.carried();
    if ((!hurried && !isLocal() && rounds.holdsBack(numbering, spanUs))
        || !numbering.poll(limit.weight(), limit.bulkWeight(), yields ? 0 : appetite)) {
      emptiedUs = station.nowUs();
      if (log.carried() > before) {
        rounds.onEnded();
      }
    } else {
      station.agenda.soon();
      if (station.nowUs() - emptiedUs > Promised.FADE_US + 2 * roundTripUs) {
        limit.onStandingQueue();
      }
      if (yields) {
        standstill.onSlowed(station.nowUs());
      } else if (numbering.hasMoreThanBulk()) {
        backpressure.claimRoom();
      }
    }
    if (log.carried() > before) {
      limit.onNumbered(log.carried() - before);
      sampler.onNumbered(station.nowUs());
    }
    onLimit(limit.forSenders(numbering.waitingWeight()));
    return true;
  }

  private boolean mayDelayAKey() {
    return station.flushPause.isOn(station.nowUs()) && backpressure.isCongested();
  }

  /** Feeds the children. */
  void spread(boolean hurried) {
    courier.poll();
    if (spreader.feed(spreadUpTo, stability.stable(), hasWord ? admission.told() : 0, hurried)) {
      onSlowed();
    }
  }

  void spreadNoFurtherThan(long position) {
    spreadUpTo = position;
  }

  /** O10: does a courier's errand for the parent. */
  void passOn(Link parent, StreamFrame.Shared shared, boolean hurried) {
    courier.passOn(parent, shared, hurried);
  }

  void onUnreachable(Link from, StreamFrame.Unreachable news) {
    spreader.onUnreachable(from, news);
  }

  void onReset(Link link) {
    courier.onReset(link);
  }

  void setCongestedAbove(boolean on) {
    congestedAbove = on;
  }

  /** Whether a link between the sequencer and this member's children is congested (O7). */
  boolean isCongested(@Nullable Link parent) {
    return congestedAbove || backpressure.isCongestedWith(parent);
  }

  /** More is waiting for room on a link. */
  private void onSlowed() {
    station.linksWereFull = true;
    standstill.onSlowed(station.nowUs());
    station.agenda.soon();
  }

  /** O16. Nothing that this member waits for has happened since that time. */
  Pace pace(List<Link> edges, long waitingSinceUs) {
    boolean arriving = log.end() > pacedUpTo;
    pacedUpTo = log.end();
    boolean behind =
        (submitted || log.end() > 0)
            && (edges.stream().anyMatch(Link::isBehind) || courier.isBehind());
    if (shedding || behind || (arriving && hasUnnumbered()) || stability.isLearningKeys()) {
      standstill.onSlowed(station.nowUs());
    }
    return standstill.pace(station.nowUs(), waitingSinceUs);
  }

  Lag lag() {
    return Lag.of(
        log.end(),
        stability.subtree().acknowledgedByMe(),
        followers,
        hasUnnumbered(),
        spreader.isUplinkFull());
  }

  private boolean hasUnnumbered() {
    return numbering != null && numbering.waitingWeight() > 0;
  }

  /** V3: once it has answered a call, the sequencer never numbers again. */
  void stopNumbering() {
    sampler.onEnded(station.nowUs());
    numbering = null;
  }

  /** Of the entries that wait here to go up or to be numbered. */
  long weight() {
    return upward.weight() + (numbering == null ? 0L : numbering.waitingWeight());
  }
}
