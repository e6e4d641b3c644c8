package harrow.node.store;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;

import java.util.concurrent.atomic.AtomicLong;

/** How long the disk takes for the commits that write. */
final class CommitTimes {
  /** An exchange through a node waits for about ten of its commits, and a detour takes seconds. */
  private static final long SLOW_US = 1500 * MS;

  /** A disk stays slow for this long, so that detours do not come and go with each commit. */
  private static final long MEMORY_US = 60 * SECOND;

  private final AtomicLong count = new AtomicLong();
  private long lastUs;
  private long slowAtUs;
  private boolean isSlow;

  /** One slow commit may only show that the node was paused. */
  void add(long beganUs, long endedUs) {
    long tookUs = endedUs - beganUs;
    if (tookUs >= SLOW_US && lastUs >= SLOW_US) {
      isSlow = true;
      slowAtUs = endedUs;
    } else if (endedUs - slowAtUs > MEMORY_US) {
      isSlow = false;
    }
    lastUs = tookUs;
    count.incrementAndGet();
  }

  /** Any thread may ask. */
  long count() {
    return count.get();
  }

  long lastUs() {
    return lastUs;
  }

  boolean isSlow() {
    return isSlow;
  }
}
