package harrow.node.store;

import java.util.function.LongSupplier;

/**
 * Keeps a busy store from filling the heap with garbage. What waits for the disk outlives the young
 * generation, and the serial collector grows the old one to its limit before it collects there.
 */
final class HeapTrimmer {
  /** The young generation and 24 MiB more, which leaves the process well under 150 MB. */
  private static final long LEAST_BYTES = 40 << 20;

  private final LongSupplier usedBytes;
  private final Runnable collect;
  private long limitBytes = LEAST_BYTES;

  HeapTrimmer(LongSupplier usedBytes, Runnable collect) {
    this.usedBytes = usedBytes;
    this.collect = collect;
  }

  static HeapTrimmer ofThisProcess() {
    Runtime runtime = Runtime.getRuntime();
    return new HeapTrimmer(() -> runtime.totalMemory() - runtime.freeMemory(), runtime::gc);
  }

  /** The limit follows what is live, so a heap that is rightly large is not collected in vain. */
  void trim() {
    if (usedBytes.getAsLong() > limitBytes) {
      collect.run();
      long liveBytes = usedBytes.getAsLong();
      limitBytes = liveBytes + Math.max(liveBytes, 3 * LEAST_BYTES / 4);
    }
  }
}
