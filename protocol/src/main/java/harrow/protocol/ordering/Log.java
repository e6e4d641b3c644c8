package harrow.protocol.ordering;

import harrow.protocol.api.Invariant;
import harrow.protocol.frame.Entry;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A gap-free stretch of a view's order, still sealed. Positions count from 1. The running weight
 * lies beside each entry, so that a stretch is weighed and dropped without reading its entries.
 */
public final class Log {
  /**
   * What may be unstable, and as much again for what comes before the next {@link #trim}. Overflow
   * is dropped, and only a sequencer that ignores its own bound can cause it.
   */
  private static final long MAX_WEIGHT = 2L * Sequencer.MAX_UNSTABLE_WEIGHT;

  /** A frame of entries stops growing here, since a relay can pass on none of it before all. */
  static final int BATCH_WEIGHT = 2 << 10;

  private static final int MIN_CAPACITY = 16;

  /** Two rings, by position: the entries, and the weight that had been carried with each. */
  private @Nullable Entry[] entries = new Entry[MIN_CAPACITY];

  private long[] carriedWith = new long[MIN_CAPACITY];
  private int mask = MIN_CAPACITY - 1;
  private long dropped;
  private long end;
  private long carried;
  private long freed;
  private long acknowledged;

  /** A log whose first entry will follow that position. */
  public Log(long after) {
    dropped = after;
    end = after;
    acknowledged = after;
  }

  public long end() {
    return end;
  }

  /** The position before the first that is held. */
  public long start() {
    return dropped;
  }

  /** The weight of all that has ever been appended. */
  public long carried() {
    return carried;
  }

  /** The weight of all that has been dropped as stable. */
  long freed() {
    return freed;
  }

  /** Every member says that it has so many. They are kept until their sums have come too. */
  void onAcknowledged(long position) {
    acknowledged = Math.max(acknowledged, Math.min(position, end));
  }

  /** The weight of all that is acknowledged or dropped. */
  long acknowledgedWeight() {
    return carriedUpTo(acknowledged);
  }

  /** The weight of what is held beyond that position. */
  long weightAfter(long position) {
    return carried - carriedUpTo(position);
  }

  private long carriedUpTo(long position) {
    return position <= dropped ? freed : position >= end ? carried : carriedWith[slotOf(position)];
  }

  private int slotOf(long position) {
    return (int) position & mask;
  }

  Entry get(long position) {
    return Invariant.present(
        position > dropped && position <= end ? entries[slotOf(position)] : null,
        "only entries that are held are read");
  }

  boolean append(Entry entry) {
    if (weight() > MAX_WEIGHT) {
      return false;
    }
    if (end - dropped > mask) {
      resize(2 * (mask + 1));
    }
    carried += entry.weight();
    entries[slotOf(++end)] = entry;
    carriedWith[slotOf(end)] = carried;
    return true;
  }

  long weight() {
    return carried - freed;
  }

  /** Takes those of a run of entries that carry on from the end. */
  public void extend(long first, List<Entry> run) {
    for (long i = end() + 1 - first; i >= 0 && i < run.size(); i++) {
      if (!append(run.get((int) i))) {
        return;
      }
    }
  }

  /** As many of the entries after one position, and up to another, as fit in a frame. */
  public List<Entry> batch(long after, long upTo) {
    return batch(after, upTo, BATCH_WEIGHT);
  }

  List<Entry> batch(long after, long upTo, int maxWeight) {
    List<Entry> batch = new ArrayList<>();
    long full = carriedUpTo(after) + maxWeight;
    for (long position = after; position < upTo && carriedUpTo(position) < full; ) {
      batch.add(get(++position));
    }
    return batch;
  }

  /**
   * Drops the oldest entries, up to that position at most, that the sequencer must have found
   * stable before it numbered the newest (O8). So no news of stability is needed to make room.
   */
  void trim(long upTo) {
    long position = dropped;
    while (position < upTo && weightAfter(position) > Sequencer.MAX_UNSTABLE_WEIGHT) {
      position++;
    }
    dropUpTo(position);
  }

  void dropUpTo(long position) {
    if (position > dropped) {
      Invariant.check(position <= end, "only entries that are held are dropped");
      onAcknowledged(position);
      freed = carriedUpTo(position);
      while (dropped < position) {
        entries[slotOf(++dropped)] = null;
      }
      if (mask >= 8 * Math.max(MIN_CAPACITY, end - dropped)) {
        resize((mask + 1) / 4);
      }
    }
  }

  private void resize(int capacity) {
    @Nullable Entry[] newEntries = new Entry[capacity];
    long[] newCarriedWith = new long[capacity];
    for (long position = dropped + 1; position <= end; position++) {
      newEntries[(int) position & (capacity - 1)] = entries[slotOf(position)];
      newCarriedWith[(int) position & (capacity - 1)] = carriedWith[slotOf(position)];
    }
    entries = newEntries;
    carriedWith = newCarriedWith;
    mask = capacity - 1;
  }
}
