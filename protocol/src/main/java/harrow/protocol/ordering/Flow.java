package harrow.protocol.ordering;

import harrow.protocol.api.Priority;
import harrow.protocol.frame.Entry;
import harrow.protocol.frame.StreamFrame;
import harrow.protocol.frame.TreeFrame.Pace;
import harrow.protocol.link.Link;
import harrow.protocol.roster.Roster;
import harrow.protocol.stability.Stability;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.Promised;
import harrow.protocol.station.Station;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One view's flow control at one member: when its entries go up, are numbered and go down (O8,
 * O10). It decides how soon they move, and never what is delivered.
 */
final class Flow {
  private final Station station;
  private final long view;
  private final Log log;
  private final Stability stability;
  private final Followers followers;
  private final boolean isSequencer;
  private final Admission admission;
  private final Limit limit;
  private final Shortfall shortfall;
  private final Window window;
  private final Rounds rounds;
  private final Spreader spreader;
  private final Courier courier;
  private final Backpressure backpressure;
  private final Upward upward;
  private final Resubmissions resubmissions;
  private final Standstill standstill = new Standstill();

  /** Null at all members but one, and there too once it has answered a call. */
  private @Nullable Sequencer numbering;

  /** When nothing last waited here for a number. */
  private long emptiedUs;

  /** Whether this view's own limit is known, and not only that of the view before. */
  private boolean hasWord;

  private boolean followsAFlush;
  private boolean shedding;
  private boolean submitted;
  private boolean congestedAbove;
  private long spreadUpTo = Long.MAX_VALUE;
  private long pacedUpTo;

  Flow(View.Context context, View.Parts parts, long view, Followers followers, boolean numbers) {
    station = context.station();
    this.view = view;
    Roster roster = parts.roster();
    log = parts.log();
    stability = parts.stability();
    this.followers = followers;
    isSequencer = numbers;
    spreader = new Spreader(station.agenda, context.links(), view, log, followers);
    backpressure = new Backpressure(context.links(), spreader, followers);
    courier = new Courier(station.agenda, context.links(), view, roster, parts.me());
    numbering = numbers ? new Sequencer(station.agenda, log, roster.size()) : null;
    upward = new Upward(station.agenda);
    resubmissions = new Resubmissions(station.agenda, roster.size());
    admission = context.admission();
    limit = admission.limit;
    shortfall = admission.shortfall;
    window = new Window(context, parts, followers, backpressure);
    rounds = new Rounds(station, backpressure);
    emptiedUs = station.nowUs();
    if (admission.setMembers(roster.size()) && !window.isLocal()) {
      admission.doubt();
    }
  }

  /** The view has been installed, after that one. */
  void begin(Flow old, boolean hasNewSites) {
    followsAFlush = old.log.weight() >= Log.BATCH_WEIGHT;
    shortfall.onView();
    window.follow(old.window, hasNewSites, numbering != null);
    if (hasNewSites && !hasWord && !window.isLocal()) {
      admission.doubt();
    }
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
      resubmissions.onSubmitted(entry, numbering.submit(entry));
      if (entry.priority() == Priority.URGENT && !entry.isMarker()) {
        limit.onUrgent();
      }
    } else if (!isSequencer) {
      resubmissions.onSubmitted(entry, upward.add(entry));
    }
  }

  /** The same for those that a child has passed up. */
  void submit(Link from, List<Entry> entries) {
    if (shedding) {
      entries.forEach(entry -> resubmissions.onSubmitted(entry, false));
    } else {
      spreader.onSubmitted(from, Entry.weightOf(entries));
      entries.forEach(this::submit);
    }
  }

  /** O9: whether entries have been dropped here, and their senders have yet to be told. */
  boolean hasDropped() {
    return resubmissions.areOwed();
  }

  /** Those of them to ask for their entries now. */
  BitSet sendersToAsk(long spanUs) {
    long room = Math.min(station.backlogs.smallShare(), Sequencer.MAX_WAITING_WEIGHT - weight());
    // Memory comes free by other groups' doing, which gives this one no turn.
    station.agenda.wakeAt(station.nowUs() + Agenda.TICK_US);
    return resubmissions.next(shedding ? 0 : room, spanUs);
  }

  /** Passes that request on. A sender that has just moved may be below any child. */
  void askAgain(BitSet senders) {
    BitSet astray = (BitSet) senders.clone();
    astray.andNot(followers.covered());
    for (Follower follower : followers.all()) {
      BitSet theirs = followers.coveredBy(follower.link);
      theirs.and(senders);
      theirs.or(astray);
      if (!theirs.isEmpty()) {
        follower.askAgain(view, theirs);
      }
    }
  }

  /**
   * O9: while memory is short, it takes no more for numbering. That begins before the ration is
   * overdrawn, since what comes down cannot be shed, and ends its view if it does not fit.
   */
  void shed(boolean isOverdrawn) {
    station.backlogs.notePassing(weight());
    shedding = isOverdrawn || weight() > station.backlogs.lendable();
    if (shedding && numbering != null) {
      numbering.dropEarly();
    }
  }

  boolean hasUpward() {
    return upward.weight() > 0;
  }

  /** Without a parent, what waits to go up is dropped. */
  void sendUp(@Nullable Link parent, boolean hurried) {
    admission.setSlack(stability.hasSlack());
    admission.setWayUpClear(!backpressure.isWayUpFull(parent));
    if (upward.send(view, parent, hurried)) {
      onSlowed();
    }
  }

  /** Numbers what there is room for, and returns whether this member is still the one to do so. */
  boolean number(long spanUs, boolean hurried) {
    if (followsAFlush && !stability.isSettled()) {
      station.flushPause.renew(station.nowUs());
    }
    if (numbering == null) {
      return false;
    }
    // O9: what is numbered cannot be shed, and a member that has no room for it ends the view.
    long appetite =
        Math.min(spreader.appetite(limit.keepsUp()), station.backlogs.lendable() - log.weight());
    boolean linksAreFull = appetite <= 0;
    window.measure(spanUs);
    appetite = Math.min(appetite, window.room());
    boolean yields = !numbering.hasMoreThanBulk() && (backpressure.isClaimed() || mayDelayAKey());
    boolean drawsOnShare = yields && isOwedAShare(numbering);
    if (yields) {
      // Any appetite is enough for one entry.
      appetite = drawsOnShare ? Math.min(1, window.room()) : 0;
    } else {
      numbering.priorities.onRoom();
    }
    long most = Math.min(limit.weight(), shareOfShortfall(numbering, spanUs));
    long before = log.carried();
    if ((!hurried && !window.isLocal() && rounds.holdsBack(numbering, spanUs))
        || !numbering.poll(most, Math.min(most, limit.bulkWeight()), appetite)) {
      emptiedUs = station.nowUs();
      if (log.carried() > before) {
        rounds.onEnded();
      }
    } else {
      station.agenda.soon();
      if (station.nowUs() - emptiedUs > Promised.FADE_US + 2 * spanUs) {
        limit.onStandingQueue();
      }
      if (yields || linksAreFull) {
        standstill.onSlowed(station.nowUs());
      }
      if (numbering.hasMoreThanBulk()) {
        backpressure.claimRoom();
      }
    }
    if (log.carried() > before) {
      window.onNumbered(log.carried() - before);
      shortfall.onNumbered(log.carried() - before, log.carried());
      if (drawsOnShare) {
        backpressure.onShareUsed((int) (log.carried() - before));
      }
    }
    onLimit(limit.forSenders(numbering.waitingWeight()));
    return true;
  }

  /** O21: what processors cannot carry is shared among groups, and among this one's senders. */
  private long shareOfShortfall(Sequencer sequencer, long spanUs) {
    boolean ofProcessors =
        limit.isAmple() && (station.agenda.isTimeDear() || backpressure.hasPressedChild());
    shortfall.onAcknowledged(log.acknowledgedWeight(), spanUs, ofProcessors);
    sequencer.setHeedsAge(ofProcessors && station.nowUs() - emptiedUs > Promised.FADE_US);
    return shortfall.limit(sequencer.waitingWeight());
  }

  private boolean isOwedAShare(Sequencer sequencer) {
    return sequencer.priorities.highest() != null
        && sequencer.priorities.isKeptOut()
        && !mayDelayAKey()
        && backpressure.hasShare();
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
    if (shedding
        || hasDropped()
        || behind
        || (arriving && hasUnnumbered())
        || stability.isLearningKeys()) {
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
    window.onEnded();
    numbering = null;
  }

  /** Of the entries that wait here to go up or to be numbered. */
  long weight() {
    return upward.weight() + (numbering == null ? 0L : numbering.waitingWeight());
  }
}
