package harrow.lab.draws;

import java.util.List;
import java.util.Map;

/**
 * How bad a single run of an open bug may be. Counting runs cannot catch one very bad run, so these
 * stand beside the baseline. Each binds wherever all of the baseline's runs kept to it. A kind of
 * fault that a table leaves out has a ceiling of nothing.
 */
final class Ceilings {
  private static final int ANY_AMOUNT = Integer.MAX_VALUE;

  private static final Map<String, Integer> COMMON =
      Map.of("late", 4, "needless", 1, "missed", 250, "unanswered", 250);

  private static final Map<String, Map<String, Integer>> OWN =
      Map.ofEntries(
          Map.entry("regressions/hunt-342-shrunk", Map.of("late", 4)),
          Map.entry("regressions/hunt-4316", Map.of("late", 4)),
          Map.entry("regressions/hunt-5256", Map.of("late", 3)),
          Map.entry("regressions/fade-then-scatter", Map.of("late", 2)),
          Map.entry("regressions/hunt-14313", Map.of("late", 1)),
          Map.entry("regressions/hunt-2028", Map.of("missed", 50, "unanswered", 50)),
          Map.entry("regressions/hunt-805534", Map.of("missed", 250, "unanswered", 250)),
          Map.entry(
              "regressions/hunt-18128",
              Map.of("late", 2, "needless", 1, "missed", 150, "unanswered", 150)),
          Map.entry("quiet-radio", Map.of("uplink_kbit_s", 60, "late", 2)),
          Map.entry("known-failures/joiner-never-finishes", Map.of()),
          Map.entry(
              "known-failures/churn-on-dishes",
              Map.of("late", ANY_AMOUNT, "missed", ANY_AMOUNT, "unanswered", ANY_AMOUNT)),
          Map.entry(
              "known-failures/freezing-machines",
              Map.of("late", ANY_AMOUNT, "needless", ANY_AMOUNT)));

  private Ceilings() {}

  /** The last is broken only by a fault without end, such as a view that never comes. */
  static List<Number> of(String trial, String kind, List<Draw> baseline) {
    int common = COMMON.getOrDefault(kind, 0);
    return List.of(
        OWN.getOrDefault(trial, COMMON).getOrDefault(kind, 0),
        common,
        Math.max(common, twiceTheWorst(kind, baseline)),
        Double.MAX_VALUE);
  }

  /**
   * It stands in for a table's ceiling that the baseline broke. A trial that mostly fails needs
   * none, since it has enough failures to compare their amounts.
   */
  private static double twiceTheWorst(String kind, List<Draw> baseline) {
    return 2 * baseline.stream().filter(Draw::failed).count() > baseline.size()
        ? Double.MAX_VALUE
        : 2 * baseline.stream().mapToDouble(run -> run.amount(kind)).max().orElse(0);
  }
}
