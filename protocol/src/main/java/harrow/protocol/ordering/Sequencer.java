package harrow.protocol.ordering;

import static harrow.protocol.station.Agenda.SECOND;
import static java.util.Objects.requireNonNull;

import harrow.protocol.api.Payload;
import harrow.protocol.api.Priority;
import harrow.protocol.frame.Entry;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.Promised;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;

/**
 * Numbers a view's messages, no faster than the slowest member takes them (O2, O8). Whatever is
 * numbered must reach everyone before the next view, so the backlog is bounded in time: a bound in
 * bytes would be too small for a fast network or take a thin one minutes to flush.
 *
 * <p>Messages that wait here are numbered by priority, and each lane's by their counters. The lanes
 * of one priority take turns.
 */
final class Sequencer {
  /** Longer than a verdict takes, so that a cut alone does not stop the numbering. */
  private static final long BACKLOG_US = 3 * Promised.FADE_US;

  /** It takes two round trips for a message to become stable, and as many again allow for loss. */
  private static final int BACKLOG_ROUND_TRIPS = 4;

  static final int MIN_BACKLOG_WEIGHT = 24 << 10;
  private static final int MAX_BACKLOG_WEIGHT = 4 << 20;

  /** The last message to be numbered may overshoot the backlog. */
  static final int MAX_UNSTABLE_WEIGHT = MAX_BACKLOG_WEIGHT + Entry.MAX_WEIGHT;

  /** Overflow is dropped, and its senders try again. */
  static final int MAX_WAITING_WEIGHT = 5 << 20;

  /** Urgent messages have this much room, however many others wait. */
  private static final int URGENT_WEIGHT = 256 << 10;

  private static final int MOST_PIECES = Payload.MAX_BYTES / Envelopes.PIECE_BYTES;

  private record Id(int lane, long counter) {}

  private final Log log;

  /** For each lane: its last counter with none missing before it, and its last one numbered. */
  private final long[] lastInLine;

  private final long[] lastNumbered;
  private final Map<Id, Entry> waiting = new HashMap<>();

  /** The lanes whose next entry is here. */
  private final Map<Priority, ArrayDeque<Integer>> turns = new EnumMap<>(Priority.class);

  private final Map<Priority, Integer> weights = new EnumMap<>(Priority.class);
  private final Rate stableRate;
  private long fittedUpTo;
  private long emptiedUs;
  private long urgentUs = Agenda.LONG_AGO;
  private int streak;
  private boolean congested;

  Sequencer(Log log, int members, long nowUs) {
    this.log = log;
    lastInLine = new long[members * Entry.LANES_EACH];
    lastNumbered = new long[members * Entry.LANES_EACH];
    stableRate = new Rate(nowUs);
    emptiedUs = nowUs;
  }

  static int reserve(Entry entry) {
    return entry.priority() == Priority.URGENT ? URGENT_WEIGHT : 0;
  }

  void submit(Entry entry) {
    int lane = entry.lane();
    if (lane >= lastInLine.length || entry.counter() <= lastInLine[lane]) {
      return;
    }
    // Those that came early must leave room for the one that they wait for.
    boolean next = entry.counter() == lastInLine[lane] + 1;
    boolean fits =
        waitingWeight() < (next ? MAX_WAITING_WEIGHT : MAX_BACKLOG_WEIGHT)
            || weights.getOrDefault(entry.priority(), 0) < reserve(entry);
    if (fits && waiting.putIfAbsent(new Id(lane, entry.counter()), entry) == null) {
      weights.merge(entry.priority(), entry.weight(), Integer::sum);
    }
    while (waiting.containsKey(new Id(lane, lastInLine[lane] + 1))) {
      if (lastInLine[lane]++ == lastNumbered[lane]) {
        turns.computeIfAbsent(entry.priority(), _ -> new ArrayDeque<>()).add(lane);
      }
    }
  }

  /** Whether a message that ranks above bulk is ready to be numbered. */
  boolean hasMoreThanBulk() {
    for (Map.Entry<Priority, ArrayDeque<Integer>> each : turns.entrySet()) {
      if (each.getKey() != Priority.BULK && !each.getValue().isEmpty()) {
        return true;
      }
    }
    return false;
  }

  /** Numbers what there is room and appetite for, and returns whether more is waiting. */
  boolean poll(long nowUs, long roundTripUs, long appetite) {
    stableRate.reach(
        nowUs, log.acknowledgedWeight(), log.carried(), !congested && hasMoreThanBulk());
    long backlogUs = backlogUs(nowUs, roundTripUs);
    double room = room(backlogUs, MIN_BACKLOG_WEIGHT);
    // The flushes of all groups share a link, and bulk is not worth a late key.
    long shortUs = Math.min(backlogUs, Promised.FADE_US + BACKLOG_ROUND_TRIPS * roundTripUs);
    double bulkRoom =
        stableRate.isStale(nowUs)
            ? Log.BATCH_WEIGHT
            : room(congested ? shortUs : backlogUs, Log.BATCH_WEIGHT);
    long before = log.carried();
    for (ArrayDeque<Integer> lanes : turns.values()) {
      double most = lanes == turns.get(Priority.BULK) ? bulkRoom : room;
      while (!lanes.isEmpty()) {
        boolean fits =
            log.carried() - before < appetite
                && log.carried() - log.acknowledgedWeight() < most
                && log.weight() < MAX_BACKLOG_WEIGHT;
        if (!fits && !(lanes == turns.get(Priority.URGENT) && mayOverdraw())) {
          return true;
        }
        int lane = lanes.remove();
        Entry next = requireNonNull(waiting.remove(new Id(lane, ++lastNumbered[lane])));
        weights.merge(next.priority(), -next.weight(), Integer::sum);
        log.append(next);
        urgentUs = next.priority() == Priority.URGENT ? nowUs : urgentUs;
        fittedUpTo = fits ? log.carried() : fittedUpTo;
        boolean more = lastNumbered[lane] < lastInLine[lane];
        streak = Envelopes.seemsUnfinished(next) ? (streak + 1) % MOST_PIECES : 0;
        if (more && streak > 0) {
          // Every member must keep the beginnings of messages, so there should be few at a time.
          lanes.addFirst(lane);
        } else if (more) {
          lanes.addLast(lane);
        }
      }
    }
    emptiedUs = nowUs;
    return false;
  }

  /**
   * Under a lasting flood the backlog stands in the network's queues, ahead of urgent messages.
   * While there are any it is halved, as far as the time that stability takes without a queue
   * allows. Not otherwise: on a lossy path that costs the flood much of its pace.
   */
  private long backlogUs(long nowUs, long roundTripUs) {
    long fullUs = BACKLOG_US + BACKLOG_ROUND_TRIPS * roundTripUs;
    long leanUs = Math.clamp(2 * stableRate.shortestSampleUs(), fullUs / 2, fullUs);
    return nowUs - emptiedUs > leanUs && nowUs - urgentUs < Promised.HEAL_US ? leanUs : fullUs;
  }

  private double room(long backlogUs, int leastWeight) {
    return Math.clamp(stableRate.perSecond() * backlogUs / SECOND, leastWeight, MAX_BACKLOG_WEIGHT);
  }

  /** Whether the way to some far child has lately shown congestion. */
  void setCongested(boolean on) {
    congested = on;
  }

  /** A few urgent messages need not wait for the others to make room. */
  private boolean mayOverdraw() {
    return log.carried() - Math.max(fittedUpTo, log.freed()) < Envelopes.PIECE_BYTES
        && log.weight() < MAX_BACKLOG_WEIGHT;
  }

  /** Drops those that wait for an earlier one, which could otherwise keep it out for ever. */
  void dropEarly() {
    for (Iterator<Entry> each = waiting.values().iterator(); each.hasNext(); ) {
      Entry entry = each.next();
      if (entry.counter() > lastInLine[entry.lane()]) {
        each.remove();
        weights.merge(entry.priority(), -entry.weight(), Integer::sum);
      }
    }
  }

  int waitingWeight() {
    int sum = 0;
    for (int weight : weights.values()) {
      sum += weight;
    }
    return sum;
  }

  /** A new view starts at the pace of the old. */
  void assume(double weightPerSecond) {
    stableRate.assume(weightPerSecond);
  }
}
