package harrow.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.lab.plan.Plan;
import harrow.lab.report.Report;
import harrow.lab.scenario.ScenarioParser;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeldSendsTest {
  private static final String SCENARIO =
      """
      name = "held"
      seed = 1
      duration_s = 1
      site = [{name = "a", nodes = 2}]
      group = [{name = "g", size = 1, from = "a"}]
      traffic = [{groups = "g", per_s = 5, bytes = 64}]
      """;

  @ParameterizedTest
  @CsvSource({"30, deadlines, after the end", "1000, client_api, never had an outcome"})
  void eachSendThatIsStillHeldAtTheEndFailsTheRunForWhatItReallyDid(
      int holdS, String promise, String words) {
    Rig rig = (boot, _, effects) -> new Instrument().refusingAfter(holdS).start(boot, effects);
    Report report =
        Simulation.run(Plan.of(ScenarioParser.parse(SCENARIO), 1), rig).judge().report();
    assertThat(report.messages().missed()).isPositive().isEqualTo(report.messages().offered());
    assertThat(report.detail().violations())
        .hasSize((int) report.messages().offered())
        .allMatch(each -> each.startsWith(promise) && each.endsWith(words));
  }
}
