package harrow.lab.record;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/**
 * A count for each promise, and the earliest few breaches of each in words. Not thread-safe.
 *
 * @param examples ordered by promise, then by time
 */
public record Violations(Map<Promise, Long> counts, List<Example> examples) {
  private static final int EXAMPLES_EACH = Integer.getInteger("harrow.lab.examples", 10);
  private static final Comparator<Example> ORDER =
      Comparator.comparing(Example::promise)
          .thenComparingLong(Example::atUs)
          .thenComparing(Example::text);

  public record Example(Promise promise, long atUs, String text) {}

  public static Violations none() {
    return new Violations(new EnumMap<>(Promise.class), new ArrayList<>());
  }

  public void add(Promise promise, long atUs, String text) {
    counts.merge(promise, 1L, Long::sum);
    keep(new Example(promise, atUs, text));
  }

  public void addAll(Violations other) {
    other.counts.forEach((promise, count) -> counts.merge(promise, count, Long::sum));
    other.examples.forEach(this::keep);
  }

  public long total() {
    return counts.values().stream().mapToLong(count -> count).sum();
  }

  private void keep(Example example) {
    examples.add(example);
    examples.sort(ORDER);
    List<Example> alike =
        examples.stream().filter(each -> each.promise == example.promise).toList();
    if (alike.size() > EXAMPLES_EACH) {
      examples.remove(alike.getLast());
    }
  }
}
