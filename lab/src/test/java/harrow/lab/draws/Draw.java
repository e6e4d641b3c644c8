package harrow.lab.draws;

import static java.util.Comparator.comparing;
import static java.util.function.BinaryOperator.maxBy;

import harrow.crypto.Entropy;
import harrow.lab.plan.Plan;
import harrow.lab.report.Report;
import harrow.lab.sim.Rig;
import harrow.lab.sim.Simulation;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * One run of a scenario. Draws differ only in the nodes' random numbers, as any two real runs do.
 * Draw 0 is the scenario's own.
 *
 * @param faults each kind of thing that went wrong
 */
record Draw(int number, Report report, Map<String, Fault> faults) {
  static final int COUNT = 10;

  private static final Pattern CAME =
      Pattern.compile("deadlines at ([0-9.]+) s: .*(?:it came|next event,) at ([0-9.]+) s\\).*");

  /**
   * @param amount the seconds by which the latest view was late, a bar's figure, or else a count
   */
  record Fault(double amount, String example) {
    @Override
    public String toString() {
      return String.format(Locale.ROOT, "%.2f (%s)", amount, example);
    }
  }

  static List<Draw> first(int count, Plan plan, List<Bar> bars) {
    return IntStream.range(0, count).parallel().mapToObj(draw -> of(draw, plan, 1, bars)).toList();
  }

  static Draw of(int number, Plan plan, int threads, List<Bar> bars) {
    Report report = Simulation.run(plan, rig(number), threads, (_, _) -> {}).judge().report();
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
    return new Draw(number, report, faults);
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
        faults.merge(kind, new Fault(secondsLate(each), each), maxBy(comparing(Fault::amount)));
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
      return "late";
    }
    return promise.equals("client_api") && violation.endsWith(" never had an outcome")
        ? "unanswered"
        : promise;
  }

  private static Rig rig(int number) {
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

  @Override
  public String toString() {
    return "draw " + number + ": " + faults;
  }
}
