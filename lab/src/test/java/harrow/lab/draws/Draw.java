package harrow.lab.draws;

import harrow.crypto.Entropy;
import harrow.lab.plan.Plan;
import harrow.lab.report.Report;
import harrow.lab.sim.Rig;
import harrow.lab.sim.Simulation;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * One run of a scenario. Draws differ only in the nodes' random numbers, as any two real runs do.
 * Draw 0 is the scenario's own.
 *
 * @param faults each kind of thing that went wrong, with an example
 */
record Draw(int number, Report report, Map<String, String> faults) {
  static final int COUNT = 10;

  static List<Draw> first(int count, Plan plan, List<Bar> bars) {
    return IntStream.range(0, count).parallel().mapToObj(draw -> of(draw, plan, 1, bars)).toList();
  }

  static Draw of(int number, Plan plan, int threads, List<Bar> bars) {
    Report report = Simulation.run(plan, rig(number), threads, (_, _) -> {}).judge().report();
    Map<String, String> faults = new TreeMap<>();
    report.detail().violations().forEach(each -> faults.putIfAbsent(kindOf(each), each));
    if (report.violations().getOrDefault("total", 0L) > report.detail().violations().size()) {
      faults.put("untold", "the report has more violations than harrow.lab.examples lets it tell");
    }
    if (report.messages().missed() > 0) {
      faults.put("missed", report.messages().missed() + " messages were never confirmed");
    }
    if (report.needlessViews() > 0) {
      faults.put("needless", report.needlessViews() + " views were needless");
    }
    if (!report.notApplied().isEmpty()) {
      faults.put("not_applied", report.notApplied().toString());
    }
    for (Bar bar : bars) {
      double value = bar.figure().in(report);
      if (!(value <= bar.limit())) {
        faults.put(bar.figure().key(), value + " is over " + bar.limit());
      }
    }
    return new Draw(number, report, faults);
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
