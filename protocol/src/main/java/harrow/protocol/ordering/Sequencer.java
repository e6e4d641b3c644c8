package harrow.protocol.ordering;

import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.api.Priority;
import harrow.protocol.frame.Entry;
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
 * <p>Messages that wait here are numbered by priority, and each sender's by their counters. So an
 * urgent message takes its sender's earlier ones with it.
 */
final class Sequencer {
  /** Longer than a verdict takes, so that a cut alone does not stop the numbering. */
  private static final long BACKLOG_US = 3 * Promised.FADE_US;

  /** It takes two round trips for a message to become stable, and as many again allow for loss. */
  private static final int BACKLOG_ROUND_TRIPS = 4;

  private static final int MIN_BACKLOG_WEIGHT = 24 << 10;
  private static final int MAX_BACKLOG_WEIGHT = 4 << 20;

  /** The last message to be numbered may overshoot the backlog. */
  static final int MAX_UNSTABLE_WEIGHT = MAX_BACKLOG_WEIGHT + Entry.MAX_WEIGHT;

  /** Overflow is dropped, and its senders try again. */
  static final int MAX_WAITING_WEIGHT = 5 << 20;

  private record Waiting(Entry entry, Priority priority) {}

  private record Id(int sender, long counter) {}

  private final Log log;

  /** For each sender: its last counter with none missing before it, and its last one numbered. */
  private final long[] lastInLine;

  private final long[] lastNumbered;
  private final Map<Id, Waiting> waiting = new HashMap<>();
  private final Map<Priority, ArrayDeque<Waiting>> lines = new EnumMap<>(Priority.class);
  private final Rate stableRate;
  private int waitingWeight;

  Sequencer(Log log, int members, long nowUs) {
    this.log = log;
    lastInLine = new long[members];
    lastNumbered = new long[members];
    stableRate = new Rate(nowUs);
  }

  void submit(Priority priority, Entry entry) {
    int sender = entry.sender();
    if (sender >= lastInLine.length || entry.counter() <= lastInLine[sender]) {
      return;
    }
    // Those that came early must leave room for the one that they wait for.
    boolean next = entry.counter() == lastInLine[sender] + 1;
    if (waitingWeight < (next ? MAX_WAITING_WEIGHT : MAX_BACKLOG_WEIGHT)
        && waiting.putIfAbsent(new Id(sender, entry.counter()), new Waiting(entry, priority))
            == null) {
      waitingWeight += entry.weight();
    }
    while (waiting.get(new Id(sender, lastInLine[sender] + 1)) instanceof Waiting early) {
      lastInLine[sender]++;
      lines.computeIfAbsent(early.priority, _ -> new ArrayDeque<>()).add(early);
    }
  }

  /** Numbers what there is room and appetite for, and returns whether more is waiting. */
  boolean poll(long nowUs, long roundTripUs, long appetite) {
    stableRate.reach(nowUs, log.freed());
    double room =
        Math.clamp(
            stableRate.perSecond() * (BACKLOG_US + BACKLOG_ROUND_TRIPS * roundTripUs) / SECOND,
            MIN_BACKLOG_WEIGHT,
            MAX_BACKLOG_WEIGHT);
    long before = log.carried();
    for (ArrayDeque<Waiting> line : lines.values()) {
      while (!line.isEmpty()) {
        Entry turn = line.element().entry;
        int sender = turn.sender();
        if (lastNumbered[sender] >= turn.counter()) {
          line.remove();
        } else if (log.carried() - before >= appetite || log.weight() >= room) {
          return true;
        } else if (waiting.remove(new Id(sender, ++lastNumbered[sender])) instanceof Waiting next) {
          waitingWeight -= next.entry.weight();
          log.append(next.entry);
        }
      }
    }
    return false;
  }

  /** Drops those that wait for an earlier one, which could otherwise keep it out for ever. */
  void dropEarly() {
    for (Iterator<Waiting> each = waiting.values().iterator(); each.hasNext(); ) {
      Entry entry = each.next().entry;
      if (entry.counter() > lastInLine[entry.sender()]) {
        each.remove();
        waitingWeight -= entry.weight();
      }
    }
  }

  int waitingWeight() {
    return waitingWeight;
  }

  /** A new view starts at the pace of the old. */
  void assume(double weightPerSecond) {
    stableRate.assume(weightPerSecond);
  }
}
