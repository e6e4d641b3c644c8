package harrow.protocol.stability;

import harrow.protocol.api.Invariant;

/** A tag, or a sum of tags, for each position of a gap-free stretch of a view's order. */
final class SumWindow {
  private static final int MIN_CAPACITY = 8;

  private long[] ring = new long[MIN_CAPACITY];
  private long start;
  private long end;

  /** The position before the first that is held. */
  long start() {
    return start;
  }

  long end() {
    return end;
  }

  boolean holds(long position) {
    return position > start && position <= end;
  }

  long get(long position) {
    Invariant.check(holds(position), "only sums that are held are added");
    return ring[(int) position & (ring.length - 1)];
  }

  void add(long sum) {
    if (end - start == ring.length) {
      resize(2 * ring.length);
    }
    ring[(int) ++end & (ring.length - 1)] = sum;
  }

  /** If that is beyond the end, the window is empty and goes on from there. */
  void dropUpTo(long position) {
    start = Math.max(start, position);
    end = Math.max(end, start);
    if (ring.length > MIN_CAPACITY && end - start < ring.length / 8) {
      resize(Math.max(MIN_CAPACITY, 4 * Integer.highestOneBit((int) (end - start))));
    }
  }

  private void resize(int capacity) {
    long[] other = new long[capacity];
    for (long position = start + 1; position <= end; position++) {
      other[(int) position & (capacity - 1)] = get(position);
    }
    ring = other;
  }
}
