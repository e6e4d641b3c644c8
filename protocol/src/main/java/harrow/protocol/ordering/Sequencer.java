package harrow.protocol.ordering;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.frame.Entry;
import java.util.ArrayDeque;

/**
 * Numbers a view's messages, no faster than the slowest member takes them (O2, O8). Whatever is
 * numbered must reach everyone before the next view, so the backlog is bounded in time: a bound in
 * bytes would be too small for a fast network or take a thin one minutes to flush.
 */
final class Sequencer {
  /** Longer than a verdict takes, so that a cut alone does not stop the numbering. */
  private static final long BACKLOG_US = 1500 * MS;

  private static final int MIN_BACKLOG_WEIGHT = 24 << 10;
  private static final int MAX_BACKLOG_WEIGHT = 4 << 20;

  /** Overflow is dropped, and its senders try again. */
  private static final int MAX_WAITING_WEIGHT = 5 << 20;

  private static final long SAMPLE_US = 100 * MS;

  private final Log log;
  private final long[] lastTaken;
  private final ArrayDeque<Entry> waiting = new ArrayDeque<>();
  private int waitingWeight;
  private double stablePerSecond;
  private long sampledUs;
  private long sampledWeight;

  Sequencer(Log log, int members, long nowUs) {
    this.log = log;
    lastTaken = new long[members];
    sampledUs = nowUs;
  }

  void submit(Entry entry) {
    int sender = entry.sender();
    if (sender < lastTaken.length
        && entry.counter() == lastTaken[sender] + 1
        && waitingWeight < MAX_WAITING_WEIGHT) {
      lastTaken[sender]++;
      waiting.add(entry);
      waitingWeight += entry.weight();
    }
  }

  /** Numbers what there is room and appetite for, and returns whether more is waiting. */
  boolean poll(long nowUs, long roundTripUs, boolean roomToSpare, int appetite) {
    long stableWeight = log.carried() - log.weight();
    if (stableWeight > sampledWeight && nowUs - sampledUs >= SAMPLE_US) {
      double rate = (stableWeight - sampledWeight) * (double) SECOND / (nowUs - sampledUs);
      stablePerSecond +=
          (rate - stablePerSecond) * Math.min(1, (nowUs - sampledUs) / (double) SECOND);
      sampledUs = nowUs;
      sampledWeight = stableWeight;
    }
    double room =
        Math.clamp(
            stablePerSecond * (BACKLOG_US + (roomToSpare ? 6 : 2) * roundTripUs) / SECOND,
            MIN_BACKLOG_WEIGHT,
            MAX_BACKLOG_WEIGHT);
    for (int left = appetite; left > 0 && !waiting.isEmpty() && log.weight() < room; ) {
      left -= waiting.element().weight();
      waitingWeight -= waiting.element().weight();
      log.append(waiting.remove());
    }
    return !waiting.isEmpty();
  }

  int waitingWeight() {
    return waitingWeight;
  }

  /** A new view starts at the pace of the old. */
  void assume(double weightPerSecond) {
    stablePerSecond = weightPerSecond;
  }
}
