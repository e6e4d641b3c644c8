package harrow.protocol.ordering;

import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.frame.Entry;
import harrow.protocol.frame.StreamFrame;
import harrow.protocol.frame.TreeFrame.Pace;
import harrow.protocol.link.Link;
import harrow.protocol.roster.Roster;
import harrow.protocol.stability.Stability;
import harrow.protocol.station.Station;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One view's flow control at one member: when its entries go up, are numbered and go down (O8,
 * O10). It decides how soon they move, and never what is delivered.
 */
final class Flow {
  /** What became of the view before this one (O8). */
  private enum Precedent {
    SETTLED,
    /** It never reached everybody, but one that it did not reach is gone, which explains that. */
    CUT_SHORT,
    /** It never reached everybody, and all of those are still here. */
    TOO_SLOW
  }

  private final Station station;
  private final long view;
  private final Roster roster;
  private final Log log;
  private final Stability stability;
  private final Followers followers;
  private final boolean isSequencer;
  private final long bornUs;
  private final Spreader spreader;
  private final Courier courier;
  private final Backpressure backpressure;
  private final Upward upward = new Upward();
  private final Standstill standstill = new Standstill();

  /** Those below this member that were ever known to have installed the view. */
  private final BitSet reached = new BitSet();

  /** Null at all members but one, and there too once it has answered a call. */
  private @Nullable Sequencer numbering;

  private Precedent precedent = Precedent.SETTLED;
  private boolean shedding;
  private boolean submitted;
  private boolean congestedAbove;
  private long spreadUpTo = Long.MAX_VALUE;
  private long pacedUpTo;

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
    backpressure = new Backpressure(spreader, followers);
    courier = new Courier(station.agenda, context.links(), view, roster, parts.me());
    numbering = numbers ? new Sequencer(log, roster.size(), bornUs) : null;
  }

  /** Starts out at the pace that the view before this one kept up, unless it has newcomers. */
  void follow(Flow old) {
    BitSet stayed = old.roster.placesOf(roster.members());
    BitSet accounted = (BitSet) stayed.clone();
    accounted.or(old.reached);
    precedent =
        old.stability.isSettled()
            ? Precedent.SETTLED
            : accounted.cardinality() == old.roster.size()
                ? Precedent.TOO_SLOW
                : Precedent.CUT_SHORT;
    if (numbering != null && stayed.cardinality() == roster.size()) {
      numbering.assume(
          old.log.carried() * (double) SECOND / Math.max(SECOND, station.nowUs() - old.bornUs));
    }
  }

  /** Takes an entry that is on its way to be numbered. */
  void submit(Entry entry) {
    submitted = true;
    if (numbering != null) {
      numbering.submit(entry);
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
    if (upward.send(view, parent, hurried)) {
      onSlowed();
    }
  }

  /** Numbers what there is room for, and returns whether this member is still the one to do so. */
  boolean number(long roundTripUs) {
    if (numbering == null) {
      return false;
    }
    // O9: what is numbered cannot be shed, and a member that has no room for it ends the view.
    long appetite = Math.min(spreader.appetite(), station.backlogs.lendable() - log.weight());
    if (!stability.isSettled()
        && (precedent == Precedent.TOO_SLOW
            || (precedent == Precedent.CUT_SHORT && spreader.isUplinkFull()))) {
      // O8: a second view in a row may fail to reach everybody, and its flush should then be short.
      appetite = Math.min(appetite, Log.BATCH_WEIGHT - log.carried());
    }
    log.onAcknowledged(followers.acknowledgedByAll());
    numbering.setCongested(backpressure.isCongested());
    boolean yields = !numbering.hasMoreThanBulk() && backpressure.isClaimed();
    if (numbering.poll(station.nowUs(), roundTripUs, yields ? 0 : appetite)) {
      station.agenda.soon();
      if (yields) {
        standstill.onSlowed(station.nowUs());
      } else if (numbering.hasMoreThanBulk()) {
        backpressure.claimRoom();
      }
    }
    return true;
  }

  /** Feeds the children. */
  void spread(boolean hurried) {
    courier.poll();
    if (spreader.feed(spreadUpTo, stability.stable(), hurried)) {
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

  /** Remembers whom a view that has yet to settle has reached. */
  void noteReach() {
    if (!stability.isSettled()) {
      reached.or(followers.covered());
    }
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
    numbering = null;
  }

  /** Of the entries that wait here to go up or to be numbered. */
  long weight() {
    return upward.weight() + (numbering == null ? 0L : numbering.waitingWeight());
  }
}
