package harrow.protocol.ordering;

import harrow.protocol.frame.Entry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Messages that wait for room on the way up. Senders have their turns in the order of arrival, and
 * each one's messages leave once and by their counters, however repeats and late copies mix (O2).
 */
final class Backlog {
  private final Map<Integer, TreeMap<Long, Entry>> byLane = new HashMap<>();

  /** A sender's messages are in here once for each of them. */
  private final ArrayDeque<TreeMap<Long, Entry>> turns = new ArrayDeque<>(0);

  private int weight;

  /**
   * Overflow drops the sender's newest, which is of no use without those before it. Returns false
   * if it is full.
   */
  boolean add(Entry entry, int maxWeight) {
    if (weight >= maxWeight) {
      displaceNewest(entry, maxWeight);
      return false;
    }
    TreeMap<Long, Entry> queue = byLane.computeIfAbsent(entry.lane(), _ -> new TreeMap<>());
    if (queue.putIfAbsent(entry.counter(), entry) == null) {
      turns.add(queue);
      weight += entry.weight();
    }
    return true;
  }

  private void displaceNewest(Entry entry, int maxWeight) {
    TreeMap<Long, Entry> queue = byLane.get(entry.lane());
    if (queue == null || queue.containsKey(entry.counter())) {
      return;
    }
    Entry newest = queue.lastEntry().getValue();
    if (entry.counter() < newest.counter() && weight - newest.weight() < maxWeight) {
      queue.remove(newest.counter());
      queue.put(entry.counter(), entry);
      weight += entry.weight() - newest.weight();
    }
  }

  /** Removes as many as fit in a frame. */
  List<Entry> takeBatch() {
    List<Entry> batch = new ArrayList<>();
    for (int until = weight - Log.BATCH_WEIGHT; weight > until && !isEmpty(); ) {
      TreeMap<Long, Entry> queue = turns.remove();
      Entry entry = queue.pollFirstEntry().getValue();
      if (queue.isEmpty()) {
        byLane.remove(entry.lane());
      }
      weight -= entry.weight();
      batch.add(entry);
    }
    return batch;
  }

  boolean isEmpty() {
    return turns.isEmpty();
  }

  int weight() {
    return weight;
  }
}
