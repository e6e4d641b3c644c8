package harrow.lab.draws;

import static java.util.Comparator.comparingDouble;
import static java.util.function.BinaryOperator.maxBy;

import harrow.crypto.Entropy;
import harrow.lab.report.Report;
import harrow.lab.sim.Rig;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What came of one run of a trial. Draws differ only in the nodes' random numbers, as any two real
 * runs do.
 *
 * @param faults each kind of thing that went wrong
 * @param figures some times in milliseconds, by which two commits can be compared
 */
public record Draw(Map<String, Fault> faults, Map<String, Double> figures) {
  /** Only time may be lost. No baseline can excuse a wrong key, order or outcome, or none. */
  private static final Set<String> EXCUSABLE =
      Stream.concat(
              Stream.of("late", "unanswered", "missed", "needless", "unsettled"),
              Stream.of(Bar.Figure.values()).map(Bar.Figure::key))
          .collect(Collectors.toSet());

  private static final List<Bar.Figure> COMPARED =
      List.of(Bar.Figure.WAIT_P99, Bar.Figure.WAIT_MAX, Bar.Figure.SPLIT_MAX, Bar.Figure.HEAL_MAX);

  private static final Pattern CAME =
      Pattern.compile("deadlines at ([0-9.]+) s: .*(?:it came|next event,) at ([0-9.]+) s\\).*");

  /**
   * One kind of thing that went wrong.
   *
   * @param amount the seconds by which the latest view was late, a bar's figure, or else a count
   */
  public record Fault(double amount, String example) {
    /** Keeps the thousandths that the baseline records. No fault amounts to nothing. */
    public Fault {
      amount = Math.max(1, Math.rint(amount * 1000)) / 1000;
    }

    @Override
    public String toString() {
      return String.format(Locale.ROOT, "%.2f (%s)", amount, example);
    }
  }

  /** Holds a report to every promise, and to the bars. */
  public static Draw of(Report report, Bar... bars) {
    Map<String, Fault> faults = faultsOf(report.detail().violations());
    long untold =
        report.violations().getOrDefault("total", 0L) - report.detail().violations().size();
    count(faults, "untold", untold, "more violations than harrow.lab.examples lets a report tell");
    count(faults, "missed", report.messages().missed(), "messages were never confirmed");
    count(faults, "needless", report.needlessViews(), "views were needless");
    count(faults, "not_applied", report.notApplied().size(), report.notApplied().toString());
    for (Bar bar : bars) {
      double value = bar.figure().in(report);
      if (!(value <= bar.limit())) {
        faults.put(bar.figure().key(), new Fault(value, "over " + bar.limit()));
      }
    }
    Map<String, Double> figures = new TreeMap<>();
    COMPARED.forEach(figure -> figures.put(figure.key(), figure.in(report)));
    figures.values().removeIf(value -> value.isInfinite());
    return new Draw(faults, figures);
  }

  /** This draw, with one more fault unless the condition holds. */
  public Draw demand(boolean condition, String kind, String otherwise) {
    return condition ? this : and(new Draw(Map.of(kind, new Fault(1, otherwise)), Map.of()));
  }

  /** For a trial of two runs: the worse of each kind of fault, and this run's figures. */
  public Draw and(Draw other) {
    Map<String, Fault> both = new TreeMap<>(faults);
    other.faults.forEach(
        (kind, fault) -> both.merge(kind, fault, maxBy(comparingDouble(Fault::amount))));
    return new Draw(both, figures);
  }

  /** For a trial that does not ask about these kinds. */
  public Draw ignoring(String... kinds) {
    Map<String, Fault> rest = new TreeMap<>(faults);
    rest.keySet().removeAll(Set.of(kinds));
    return new Draw(rest, figures);
  }

  private static void count(Map<String, Fault> faults, String kind, long count, String what) {
    if (count > 0) {
      faults.put(kind, new Fault((double) count, what));
    }
  }

  static Map<String, Fault> faultsOf(List<String> violations) {
    Map<String, Fault> faults = new TreeMap<>();
    for (String each : violations) {
      String kind = kindOf(each);
      if (kind.equals("late")) {
        faults.merge(
            kind, new Fault(secondsLate(each), each), maxBy(comparingDouble(Fault::amount)));
      } else {
        faults.merge(kind, new Fault(1, each), (a, _) -> new Fault(a.amount + 1, a.example));
      }
    }
    return faults;
  }

  /** Until the view came or the next event did. Without end if the group did not come to rest. */
  private static double secondsLate(String violation) {
    Matcher came = CAME.matcher(violation);
    return came.matches()
        ? Double.parseDouble(came.group(2)) - Double.parseDouble(came.group(1))
        : Double.POSITIVE_INFINITY;
  }

  /** The promise that was broken, but for those breaches that only cost time. */
  static String kindOf(String violation) {
    String promise = violation.substring(0, violation.indexOf(' '));
    if (promise.equals("deadlines")) {
      return violation.endsWith(", after the end") ? "unanswered" : "late";
    }
    return promise.equals("client_api") && violation.endsWith(" never had an outcome")
        ? "no_outcome"
        : promise;
  }

  /** Draw 0 is the scenario's own, which {@code harrow lab run} repeats. */
  public static Rig rig(int number) {
    return number == 0
        ? Rig.ENGINE
        : (boot, _, effects) -> {
          long seed = Objects.hash(boot.node().name(), boot.life()) * 1_000_003L + number;
          return Rig.ENGINE.start(boot, Entropy.seeded(seed), effects);
        };
  }

  boolean failed() {
    return !faults.isEmpty();
  }

  double amount(String kind) {
    return faults.containsKey(kind) ? faults.get(kind).amount : 0;
  }

  boolean lostOnlyTime() {
    return EXCUSABLE.containsAll(faults.keySet());
  }

  @Override
  public String toString() {
    return faults.toString();
  }
}
