package harrow.protocol.ordering;

import static java.util.Objects.requireNonNull;

import harrow.protocol.api.Payload;
import harrow.protocol.api.Priority;
import harrow.protocol.frame.Entry;
import harrow.protocol.station.Agenda;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;

/**
 * Numbers a view's messages, as far as the {@link Limit} allows (O2, O8).
 *
 * <p>Messages that wait here are numbered by {@link PriorityTurns priority}, and each lane's by
 * their counters. The lanes of one priority take turns. Turns alone leave all of a backlog to the
 * busiest sender, so where it is one of processors most go to the oldest message (O21).
 */
final class Sequencer {
  private static final int MAX_BACKLOG_WEIGHT = 4 << 20;

  /** The last message to be numbered may overshoot the backlog. */
  static final int MAX_UNSTABLE_WEIGHT = MAX_BACKLOG_WEIGHT + Entry.MAX_WEIGHT;

  /** Overflow is dropped, and its senders try again. */
  static final int MAX_WAITING_WEIGHT = 5 << 20;

  /** Urgent messages have this much room, however many others wait. */
  private static final int URGENT_WEIGHT = 256 << 10;

  private static final int MOST_PIECES = Payload.MAX_BYTES / Envelopes.PIECE_BYTES;

  /**
   * The oldest get so many bytes for each that goes by turns, which still lets all past a flood.
   */
  private static final int PARTS_BY_AGE = 3;

  private record Waiting(Entry entry, long arrival) {}

  private record Id(int lane, long counter) {}

  final PriorityTurns priorities;

  private final Log log;

  /** For each lane: its last counter with none missing before it, and its last one numbered. */
  private final long[] lastInLine;

  private final long[] lastNumbered;
  private final Map<Id, Waiting> waiting = new HashMap<>();
  private long arrivals;

  /** For each lane that has a turn: the place of its next entry among those. */
  private final long[] nextArrival;

  /** The lanes whose next entry is here. */
  private final Map<Priority, ArrayDeque<Integer>> turns = new EnumMap<>(Priority.class);

  private final Map<Priority, Integer> weights = new EnumMap<>(Priority.class);
  private long fittedUpTo;

  /** For each priority: the pieces and the weight of the present turn of the lane at its front. */
  private final int[] streak = new int[Priority.values().length];

  private final int[] turnWeight = new int[Priority.values().length];

  /** For each priority: the weight that is owed to the oldest, and whether this turn is theirs. */
  private final int[] owedByAge = new int[Priority.values().length];

  private final boolean[] isTurnByAge = new boolean[Priority.values().length];
  private boolean heedsAge;

  Sequencer(Agenda agenda, Log log, int members) {
    this.log = log;
    priorities = new PriorityTurns(agenda, this::readyWeight);
    lastInLine = new long[members * Entry.LANES_EACH];
    lastNumbered = new long[members * Entry.LANES_EACH];
    nextArrival = new long[members * Entry.LANES_EACH];
  }

  void setHeedsAge(boolean on) {
    heedsAge = on;
  }

  static int reserve(Entry entry) {
    return entry.priority() == Priority.URGENT ? URGENT_WEIGHT : 0;
  }

  /** Returns false if it is wanted, and there is no room for it. */
  boolean submit(Entry entry) {
    int lane = entry.lane();
    if (lane >= lastInLine.length || entry.counter() <= lastInLine[lane]) {
      return true;
    }
    // Those that came early must leave room for the one that they wait for.
    boolean next = entry.counter() == lastInLine[lane] + 1;
    boolean fits =
        waitingWeight() < (next ? MAX_WAITING_WEIGHT : MAX_BACKLOG_WEIGHT)
            || weights.getOrDefault(entry.priority(), 0) < reserve(entry);
    if (fits
        && waiting.putIfAbsent(new Id(lane, entry.counter()), new Waiting(entry, arrivals++))
            == null) {
      weights.merge(entry.priority(), entry.weight(), Integer::sum);
    }
    while (waiting.containsKey(new Id(lane, lastInLine[lane] + 1))) {
      if (lastInLine[lane]++ == lastNumbered[lane]) {
        turns.computeIfAbsent(entry.priority(), _ -> new ArrayDeque<>()).add(lane);
        noteNext(lane);
      }
    }
    return fits;
  }

  boolean hasUrgent() {
    return weights.getOrDefault(Priority.URGENT, 0) > 0;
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

  /**
   * Numbers what there is room for, and returns whether more is waiting.
   *
   * @param limit the weight that may be unacknowledged
   * @param bulkLimit the same, if bulk is to be numbered
   * @param appetite the weight that the links take now
   */
  boolean poll(long limit, long bulkLimit, long appetite) {
    long before = log.carried();
    while (priorities.highest() instanceof Priority highest) {
      Priority owed = priorities.owed();
      long most = highest == Priority.BULK && owed == null ? bulkLimit : limit;
      boolean fits =
          log.carried() - before < appetite
              && log.carried() - log.acknowledgedWeight() < most
              && log.weight() < MAX_BACKLOG_WEIGHT;
      if (!fits && !(highest == Priority.URGENT && mayOverdraw())) {
        return true;
      }
      Priority served = owed == null ? highest : owed;
      priorities.onServed(served, numberNext(served), owed != null);
      fittedUpTo = fits ? log.carried() : fittedUpTo;
    }
    return false;
  }

  /** Numbers one entry of that priority, and returns its weight. */
  private int numberNext(Priority priority) {
    ArrayDeque<Integer> lanes = requireNonNull(turns.get(priority));
    int rank = priority.ordinal();
    if (turnWeight[rank] == 0) {
      isTurnByAge[rank] = heedsAge && owedByAge[rank] > 0;
      if (isTurnByAge[rank]) {
        putOldestFirst(lanes);
      }
    }
    int lane = lanes.remove();
    Entry next = requireNonNull(waiting.remove(new Id(lane, ++lastNumbered[lane]))).entry;
    int earned = isTurnByAge[rank] ? -next.weight() : PARTS_BY_AGE * next.weight();
    owedByAge[rank] = heedsAge ? owedByAge[rank] + earned : 0;
    weights.merge(priority, -next.weight(), Integer::sum);
    log.append(next);
    boolean more = lastNumbered[lane] < lastInLine[lane];
    if (more) {
      noteNext(lane);
    }
    streak[rank] = Envelopes.seemsUnfinished(next) ? (streak[rank] + 1) % MOST_PIECES : 0;
    turnWeight[rank] += next.weight();
    if (more && (streak[rank] > 0 || turnWeight[rank] < Log.BATCH_WEIGHT)) {
      // Every member must keep the beginnings of messages, so there should be few at a time.
      // And a turn is a batch, or a busy sender would get no more than each sender of a flood.
      lanes.addFirst(lane);
    } else {
      turnWeight[rank] = 0;
      if (more) {
        lanes.addLast(lane);
      }
    }
    return next.weight();
  }

  private void noteNext(int lane) {
    nextArrival[lane] = requireNonNull(waiting.get(new Id(lane, lastNumbered[lane] + 1))).arrival;
  }

  private void putOldestFirst(ArrayDeque<Integer> lanes) {
    Integer oldest = Collections.min(lanes, Comparator.comparingLong(lane -> nextArrival[lane]));
    lanes.remove(oldest);
    lanes.addFirst(oldest);
  }

  private int readyWeight(Priority priority) {
    return turns.get(priority) instanceof ArrayDeque<Integer> lanes && !lanes.isEmpty()
        ? weights.getOrDefault(priority, 0)
        : 0;
  }

  /** A few urgent messages need not wait for the others to make room. */
  private boolean mayOverdraw() {
    return log.carried() - Math.max(fittedUpTo, log.freed()) < Envelopes.PIECE_BYTES
        && log.weight() < MAX_BACKLOG_WEIGHT;
  }

  /** Drops those that wait for an earlier one, which could otherwise keep it out for ever. */
  void dropEarly() {
    for (Iterator<Waiting> each = waiting.values().iterator(); each.hasNext(); ) {
      Entry entry = each.next().entry;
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
}
