package harrow.protocol.ordering;

import harrow.protocol.frame.Entry;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Takes the entries that another member has numbered into one view's log. Runs that have come ahead
 * of their turn wait in its reorder buffer (O9, O10, V16).
 */
final class Intake {
  /** What may be unstable, and some room for repeats. Overflow ends the view (O9). */
  private static final int MAX_WEIGHT = (4 << 20) + (768 << 10);

  private static final int RUN_WEIGHT = 96;

  private final Log log;
  private final TreeMap<Long, List<Entry>> early = new TreeMap<>();
  private int weight;
  private boolean dropped;
  private int fetchedWeight;

  Intake(Log log) {
    this.log = log;
  }

  /** A run has come down the tree. */
  void take(long first, List<Entry> entries) {
    dropped |= !add(first, entries);
  }

  /** A flush has fetched these. */
  void takeTail(long first, List<Entry> entries) {
    long before = log.carried();
    add(first, entries);
    fetchedWeight += (int) (log.carried() - before);
  }

  /** Returns false if there was no room for them. */
  private boolean add(long first, List<Entry> entries) {
    if (first <= log.end() + 1) {
      log.extend(first, entries);
    } else if (weight >= MAX_WEIGHT) {
      return false;
    } else if (entries.size() > early.getOrDefault(first, List.of()).size()) {
      List<Entry> former = early.put(first, entries);
      weight += weightOf(entries) - (former == null ? 0 : weightOf(former));
    }
    while (weight > 0 && early.firstKey() <= log.end() + 1) {
      Map.Entry<Long, List<Entry>> next = early.pollFirstEntry();
      weight -= weightOf(next.getValue());
      log.extend(next.getKey(), next.getValue());
    }
    return true;
  }

  private static int weightOf(List<Entry> run) {
    return RUN_WEIGHT + Entry.weightOf(run);
  }

  void onDropped() {
    dropped = true;
  }

  boolean hasDropped() {
    return dropped;
  }

  int fetchedWeight() {
    return fetchedWeight;
  }

  /** Of the entries that wait for earlier ones. */
  long weight() {
    return weight;
  }
}
