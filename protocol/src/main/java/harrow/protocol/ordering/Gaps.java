package harrow.protocol.ordering;

import harrow.protocol.frame.Entry;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A reorder buffer: runs of entries that have come ahead of their turn, and wait for the log. */
final class Gaps {
  /** What may be unstable, and some room for repeats. Overflow ends the view (O9). */
  private static final int MAX_WEIGHT = (4 << 20) + (768 << 10);

  private static final int RUN_WEIGHT = 96;

  private final Log log;
  private final TreeMap<Long, List<Entry>> early = new TreeMap<>();
  private int weight;

  Gaps(Log log) {
    this.log = log;
  }

  /** Returns false if there was no room for them. */
  boolean add(long first, List<Entry> entries) {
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

  int weight() {
    return weight;
  }
}
