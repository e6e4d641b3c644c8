package harrow.tak;

import java.util.HashMap;
import java.util.Map;

/**
 * Divides a buffer among clients by Choudhury and Hahne's dynamic threshold: none may hold more
 * than it leaves free. So one alone gets half, and there is room for the next.
 */
final class Shares {
  private final Map<Source, Long> held = new HashMap<>();
  private long total;

  /** Returns false, and takes nothing, if that client may not have so much more of the capacity. */
  boolean take(Source source, long amount, long capacity) {
    boolean fits = of(source) + amount <= capacity - total - amount;
    if (fits) {
      add(source, amount);
    }
    return fits;
  }

  /** A negative amount gives back. */
  void add(Source source, long amount) {
    total += amount;
    held.merge(source, amount, Long::sum);
    held.remove(source, 0L);
  }

  long of(Source source) {
    return held.getOrDefault(source, 0L);
  }
}
