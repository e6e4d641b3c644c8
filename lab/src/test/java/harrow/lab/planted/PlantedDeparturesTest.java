package harrow.lab.planted;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.lab.attacker.Transcript;
import harrow.lab.check.Checker;
import harrow.lab.check.Verdict;
import harrow.lab.plan.Plan;
import harrow.lab.record.Recording;
import harrow.lab.report.Measurements;
import harrow.lab.scenario.ScenarioParser;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The simulator's check of promise 5 can fail. These faults are not in {@link Fault}, because no
 * client can see them, and they need departures that fall into a change of view.
 */
class PlantedDeparturesTest {
  @ParameterizedTest
  @ValueSource(strings = {"departures", "stragglers"})
  void nothingIsFoundWithoutAFault(String scenario) throws IOException {
    assertThat(violations(scenario)).isEmpty();
  }

  @Test
  void aViewThatOpensWithALeaverIsCaught() throws IOException {
    Edit forgetful =
        new Edit(
            "protocol.membership.Farewells",
            "recent.values().forEach(past -> endIfListed(past, succession.next()));",
            "");

    assertThat(violations("stragglers", forgetful))
        .anyMatch(line -> line.matches("held_or_refused.*had left"));
  }

  @Test
  void sealingAfterAVerdictIsCaught() throws IOException {
    Edit heedless = new Edit("protocol.ordering.View", "hold.impose();", "");

    assertThat(violations("departures", heedless))
        .anyMatch(line -> line.matches("held_or_refused.*verdict.*"));
  }

  private static List<String> violations(String scenario, Edit... edits) throws IOException {
    Plan plan = Plan.of(ScenarioParser.read(Path.of("src/test/resources", scenario + ".toml")), 1);
    Recording run = Variant.of(List.of(edits)).run(plan, new Transcript());
    Measurements none = new Measurements("sim", List.of(), List.of(), List.of(), List.of());
    return Verdict.of(run, new Checker(run).judgeAll(), none).report().detail().violations();
  }
}
