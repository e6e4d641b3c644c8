package harrow.protocol.api;

import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;

/** A node's running totals. */
public final class Counters {
  private final long[] totals = new long[Counter.values().length];

  public void count(Counter counter) {
    add(counter, 1);
  }

  @SuppressWarnings("EnumOrdinal")
  public void add(Counter counter, long amount) {
    totals[counter.ordinal()] += amount;
  }

  @SuppressWarnings("EnumOrdinal")
  public long get(Counter counter) {
    return totals[counter.ordinal()];
  }

  public Map<String, Long> snapshot() {
    Map<String, Long> byName = new LinkedHashMap<>();
    for (Counter counter : Counter.values()) {
      byName.put(counter.name().toLowerCase(Locale.ROOT), get(counter));
    }
    return byName;
  }
}
