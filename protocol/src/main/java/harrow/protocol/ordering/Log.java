package harrow.protocol.ordering;

import harrow.protocol.frame.Entry;
import java.util.ArrayList;
import java.util.List;

/** A gap-free stretch of a view's order, still sealed. Positions count from 1. */
public final class Log {
  /**
   * What may be unstable, and as much again for what comes before the next {@link #trim}. Overflow
   * is dropped, and only a sequencer that ignores its own bound can cause it.
   */
  private static final long MAX_WEIGHT = 2L * Sequencer.MAX_UNSTABLE_WEIGHT;

  /** A frame of entries stops growing here, since a relay can pass on none of it before all. */
  static final int BATCH_WEIGHT = 2 << 10;

  private final ArrayList<Entry> entries = new ArrayList<>();
  private long dropped;
  private long end;
  private long weight;
  private long carried;
  private long acknowledged;
  private long acknowledgedWeight;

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
    return carried - weight;
  }

  /** Every member says that it has so many. They are kept until their sums have come too. */
  void onAcknowledged(long position) {
    while (acknowledged < Math.min(position, end())) {
      acknowledgedWeight += get(++acknowledged).weight();
    }
  }

  /** The weight of all that is acknowledged or dropped. */
  long acknowledgedWeight() {
    return acknowledgedWeight;
  }

  Entry get(long position) {
    return entries.get((int) (position - dropped - 1));
  }

  boolean append(Entry entry) {
    if (weight > MAX_WEIGHT) {
      return false;
    }
    weight += entry.weight();
    carried += entry.weight();
    end++;
    return entries.add(entry);
  }

  long weight() {
    return weight;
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
    int from = (int) (after - dropped);
    int to = from;
    for (int batched = 0; to < upTo - dropped && batched < maxWeight; to++) {
      batched += entries.get(to).weight();
    }
    return entries.subList(from, to);
  }

  /**
   * Drops the oldest entries, up to that position at most, that the sequencer must have found
   * stable before it numbered the newest (O8). So no news of stability is needed to make room.
   */
  void trim(long upTo) {
    long position = dropped;
    for (long rest = weight; rest > Sequencer.MAX_UNSTABLE_WEIGHT && position < upTo; ) {
      rest -= get(++position).weight();
    }
    dropUpTo(position);
  }

  void dropUpTo(long position) {
    if (position > dropped) {
      onAcknowledged(position);
      int count = (int) (position - dropped);
      for (int i = 0; i < count; i++) {
        weight -= entries.get(i).weight();
      }
      entries.subList(0, count).clear();
      dropped = position;
    }
  }
}
