package harrow.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.lab.plan.Plan;
import harrow.lab.report.Report;
import harrow.lab.scenario.ScenarioParser;
import org.junit.jupiter.api.Test;

/** Traffic's {@code priority} and {@code hold_ms}, from the file to real engines and the report. */
class PerishableTest {
  private static final String SCENARIO =
      """
      name = "perishable"
      seed = 1
      duration_s = 20
      site = [{name = "s", count = 3, nodes = 2}]
      link = [{between = ["*", "*"], rtt_ms = 100}%s]
      group = [{name = "g", size = 6, from = "*"}]
      traffic = [
        {groups = "g", per_s = 100, bytes = 400, priority = "bulk", hold_ms = 0, until_s = %d},
        {groups = "g", per_s = 5, bytes = 64, priority = "urgent"}]
      event = [{at_s = 2, do = "leave", groups = "g", members = 1}]
      """;

  private static Report run(String moreLinks, int floodUntilS) {
    Plan plan = Plan.of(ScenarioParser.parse(SCENARIO.formatted(moreLinks, floodUntilS)), 1);
    return Simulation.run(plan, Rig.ENGINE).judge().report();
  }

  @Test
  void whatMayNotBeHeldIsShedInARekeyAndTheRestGetsThrough() {
    Report report = run("", 20);
    assertThat(report.detail().violations()).isEmpty();
    assertThat(report.messages().shed()).isBetween(5L, 100L);
    assertThat(report.messages().missed()).isZero();
    assertThat(report.urgentWaitMs().max()).isPositive();
  }

  @Test
  void perishableTrafficThatFillsAnUplinkExcusesNoDeadline() {
    assertThat(run(", {uplink = '*', kbit_s = 600}", 5).splitMs().judged()).isEqualTo(1);
  }
}
