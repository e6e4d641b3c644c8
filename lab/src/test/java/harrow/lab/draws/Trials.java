package harrow.lab.draws;

import static harrow.lab.draws.Bar.Figure.CALM_WAIT_P50;
import static harrow.lab.draws.Bar.Figure.CALM_WAIT_P99;
import static harrow.lab.draws.Bar.Figure.CATCH_UP_MAX;
import static harrow.lab.draws.Bar.Figure.DH_MAX;
import static harrow.lab.draws.Bar.Figure.DROPPED_PERCENT;
import static harrow.lab.draws.Bar.Figure.EVICTIONS;
import static harrow.lab.draws.Bar.Figure.FORMED_S;
import static harrow.lab.draws.Bar.Figure.HEAL_MAX;
import static harrow.lab.draws.Bar.Figure.HEAL_P99;
import static harrow.lab.draws.Bar.Figure.SIGNATURE_CHECKS_MAX;
import static harrow.lab.draws.Bar.Figure.SPLIT_MAX;
import static harrow.lab.draws.Bar.Figure.SPLIT_P99;
import static harrow.lab.draws.Bar.Figure.UPLINK_KBIT_S;
import static harrow.lab.draws.Bar.Figure.URGENT_WAIT_P99;
import static harrow.lab.draws.Bar.Figure.VIEWS;
import static harrow.lab.draws.Bar.Figure.WAIT_P99;

import harrow.lab.hunt.Hunts;
import harrow.lab.plan.Plan;
import harrow.lab.report.Report;
import harrow.lab.scenario.ScenarioParser;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Every trial that the gate runs. */
final class Trials {
  private static final Path SCENARIOS = Path.of("../scenarios");

  private Trials() {}

  static List<Trial> all() {
    List<Trial> all = new ArrayList<>(bars());
    all.addAll(Sketches.all());
    for (String name : scenariosIn("survey")) {
      all.add(new Trial(name, draw -> Sketches.withTraffic(run(name, 1, draw))));
    }
    for (String folder : List.of("known-failures", "regressions")) {
      scenariosIn(folder).forEach(name -> all.add(file(name, 1, barsOf(name))));
    }
    all.add(Hunts.LOADED);
    all.add(Hunts.PLAIN);
    return all;
  }

  /** Each word is a trial's name, a glob over those, or the path of any scenario's file. */
  static List<Trial> matching(List<String> words) {
    Map<String, Trial> found = new LinkedHashMap<>();
    for (String word : words) {
      PathMatcher glob = FileSystems.getDefault().getPathMatcher("glob:" + word);
      List<Trial> trials =
          word.endsWith(".toml")
              ? List.of(new Trial(word, draw -> Draw.of(run(Path.of(word), 1, draw))))
              : all().stream().filter(trial -> glob.matches(Path.of(trial.name()))).toList();
      if (trials.isEmpty()) {
        throw new IllegalArgumentException("no trial is called " + word + ": see lab/baseline.txt");
      }
      trials.forEach(trial -> found.put(trial.name(), trial));
    }
    return List.copyOf(found.values());
  }

  /** The bars of docs/performance.md on simulated time, where they do not depend on the machine. */
  private static List<Trial> bars() {
    return List.of(
        new Trial("rekey-1200", Trials::sixteenTimesTheMembersAtMostDoubleTheCostOfARekey),
        file(
            "relief-300",
            0.1,
            WAIT_P99.atMost(1800),
            CALM_WAIT_P50.atMost(350),
            CALM_WAIT_P99.atMost(800),
            SPLIT_P99.atMost(2500),
            HEAL_P99.atMost(3000)),
        file("cascade", 0.25, WAIT_P99.atMost(5000)),
        file(
                "merge-storm",
                1,
                SPLIT_MAX.atMost(4000),
                HEAL_MAX.atMost(8500),
                DROPPED_PERCENT.atMost(2))
            .expectedToBreak("B522", HEAL_MAX.atMost(5000)),
        file("root-restarts", 1, EVICTIONS.atMost(0)),
        file(
            "rekey-300",
            0.2,
            SPLIT_MAX.atMost(500),
            DH_MAX.atMost(32),
            SIGNATURE_CHECKS_MAX.atMost(16)),
        // Cold nodes look far from each other, so a group may form before its sites are found.
        file("late-site", 1, EVICTIONS.atMost(0), WAIT_P99.atMost(2000)),
        file("quiet-radio", 1, UPLINK_KBIT_S.atMost(50)),
        file("busy-root", 1, WAIT_P99.atMost(1000)),
        file("blinking-dishes-small", 1, CATCH_UP_MAX.atMost(30_000)),
        file("behind-nats", 0.1, WAIT_P99.atMost(1500)),
        file("busy-behind-relays", 1).expectedToBreak("B2181", WAIT_P99.atMost(5000)),
        file("first-split", 1),
        file("satellite", 1),
        file("rough-links", 1),
        file("starved-relief", 1),
        file("thin-uplinks", 1),
        file("narrow-radio", 1));
  }

  /** Where the judge has no rule for what goes wrong. */
  private static Bar[] barsOf(String scenario) {
    return switch (scenario.substring(scenario.indexOf('/') + 1)) {
      // R6: that new nodes first hear their peers' revocations does not make their groups late.
      case "cold-start" -> new Bar[] {FORMED_S.below(10)};
      // The first view has the far node and the second does not.
      case "joiner-never-finishes" -> new Bar[] {VIEWS.atMost(3)};
      case "urgent-under-flood" -> new Bar[] {URGENT_WAIT_P99.atMost(3000)};
      case "flood-on-satellite" -> new Bar[] {URGENT_WAIT_P99.atMost(6000)};
      case "churn-on-dishes" -> new Bar[] {WAIT_P99.atMost(15_000)};
      case "freezing-machines" -> new Bar[] {EVICTIONS.atMost(0)};
      default -> new Bar[0];
    };
  }

  private static Draw sixteenTimesTheMembersAtMostDoubleTheCostOfARekey(int draw) {
    Report small = run("rekey-75", 0.2, draw);
    Report large = run("rekey-1200", 0.2, draw);
    Report.Rekey few = small.rekey();
    Report.Rekey many = large.rekey();
    boolean atMostDouble =
        many.dhMean() <= 2 * few.dhMean()
            && many.dhMax() <= 2 * few.dhMax()
            && many.packetsMean() <= 2 * few.packetsMean();
    return Draw.of(large)
        .and(Draw.of(small))
        .demand(atMostDouble, "cost", few + " grew to " + many);
  }

  private static Trial file(String name, double load, Bar... bars) {
    return new Trial(name, draw -> Draw.of(run(name, load, draw), bars));
  }

  static Report run(String name, double load, int draw) {
    return run(SCENARIOS.resolve(name + ".toml"), load, draw);
  }

  private static Report run(Path file, double load, int draw) {
    try {
      return Trial.simulate(Plan.of(ScenarioParser.read(file), load), draw);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static List<String> scenariosIn(String folder) {
    try (Stream<Path> files = Files.list(SCENARIOS.resolve(folder))) {
      return files
          .filter(file -> file.toString().endsWith(".toml"))
          .map(file -> folder + "/" + file.getFileName().toString().replace(".toml", ""))
          .sorted()
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
