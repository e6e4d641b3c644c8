package harrow.lab.planted;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.lab.attacker.Transcript;
import harrow.lab.check.Checker;
import harrow.lab.check.Verdict;
import harrow.lab.plan.Plan;
import harrow.lab.record.Recording;
import harrow.lab.report.Measurements;
import harrow.lab.scenario.Scenario;
import harrow.lab.scenario.ScenarioParser;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The simulator's check of promise 5 can fail. These faults are not among the values of {@link
 * Fault}, because no client can see them, and they need departures that fall into a change of view.
 */
class PlantedDeparturesTest {
  @ParameterizedTest
  @ValueSource(strings = {"departures", "stragglers", "verdicts"})
  void nothingIsFoundWithoutAFault(String scenario) throws IOException {
    assertThat(violations(scenario)).isEmpty();
  }

  /** A run need not meet the fault: a member must send in such a view before any other news. */
  @Test
  void aViewThatOpensWithALeaverIsCaught() throws IOException {
    assertThat(underTenSeeds("stragglers")).allMatch(List::isEmpty);
    assertThat(underTenSeeds("stragglers", Fault.VIEW_OPENS_WITH_A_LEAVER))
        .filteredOn(
            lines -> lines.stream().anyMatch(line -> line.matches("held_or_refused.*had left")))
        .hasSizeGreaterThanOrEqualTo(7);
  }

  @Test
  void sealingAfterAVerdictIsCaught() throws IOException {
    assertThat(violations("verdicts", Fault.SEALS_AFTER_A_VERDICT))
        .anyMatch(line -> line.matches("held_or_refused.*verdict.*"));
  }

  private static List<String> violations(String scenario, Edit... edits) throws IOException {
    return violations(read(scenario), Variant.of(List.of(edits)));
  }

  /** The scenario's own seed, and the nine after it. */
  private static List<List<String>> underTenSeeds(String name, Edit... edits) throws IOException {
    Scenario scenario = read(name);
    Variant variant = Variant.of(List.of(edits));
    return LongStream.range(scenario.seed(), scenario.seed() + 10)
        .parallel()
        .mapToObj(seed -> violations(scenario.withSeed(seed), variant))
        .toList();
  }

  private static Scenario read(String name) throws IOException {
    return ScenarioParser.read(Path.of("src/test/resources", name + ".toml"));
  }

  private static List<String> violations(Scenario scenario, Variant variant) {
    Recording run = variant.run(Plan.of(scenario, 1), new Transcript());
    Measurements none = new Measurements("sim", List.of(), List.of(), List.of(), List.of());
    return Verdict.of(run, new Checker(run).judgeAll(), none).report().detail().violations();
  }
}
