package harrow.lab.real;

import harrow.lab.linux.Proc;
import harrow.lab.linux.RunClock;
import harrow.lab.linux.Threads;
import harrow.lab.schedule.Freeze;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Notices when the whole machine stands still, from a thread that only sleeps and wakes. The time
 * that it waits for a core, or for the lab's garbage collector, is taken off its lateness. So busy
 * nodes cannot earn themselves an excuse by starving it.
 */
final class FreezeWatch implements AutoCloseable {
  /** A freeze is measured as up to this much shorter than it was. */
  private static final long TICK_US = 20_000;

  /**
   * A reading costs several wakings. Every freeze is longer than this, so one follows it, and what
   * that takes in from before the freeze can only count against an excuse.
   */
  private static final long READ_EVERY_US = Freeze.BRIEF_US / 2;

  private final int firstNode;
  private final int nodes;
  private final List<Freeze> freezes = new CopyOnWriteArrayList<>();
  private volatile boolean closed;

  FreezeWatch(List<Integer> local) {
    firstNode = local.getFirst();
    nodes = local.size();
  }

  void start() {
    Threads.start("freeze watch", this::watch);
  }

  /** The thread woke later than was due, and was held back by others for part of that time. */
  void woke(long dueUs, long nowUs, long heldBackUs) {
    if (nowUs - dueUs - heldBackUs > Freeze.BRIEF_US) {
      freezes.add(new Freeze(firstNode, nodes, dueUs, nowUs));
    }
  }

  List<Freeze> freezes() {
    return List.copyOf(freezes);
  }

  @Override
  public void close() {
    closed = true;
  }

  private void watch() {
    // The readings enclose the timed span, so no wait can fall inside it and go uncounted.
    long beforeUs = heldBackUs();
    for (long readUs = RunClock.nowUs(); !closed; ) {
      long dueUs = RunClock.nextTick(TICK_US);
      RunClock.sleepUntil(dueUs);
      long nowUs = RunClock.nowUs();
      if (nowUs >= readUs + READ_EVERY_US) {
        long afterUs = heldBackUs();
        woke(dueUs, nowUs, afterUs - beforeUs);
        beforeUs = afterUs;
        readUs = nowUs;
      }
    }
  }

  private static long heldBackUs() {
    long collectingMs =
        ManagementFactory.getGarbageCollectorMXBeans().stream()
            .mapToLong(collector -> Math.max(0, collector.getCollectionTime()))
            .sum();
    return Proc.runQueueUs() + collectingMs * 1000;
  }
}
