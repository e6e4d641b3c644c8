package harrow.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.lab.plan.Plan;
import harrow.lab.report.Report;
import harrow.lab.scenario.ScenarioParser;
import org.junit.jupiter.api.Test;

/** Cold nodes look far from each other at first, so a group may form before its sites are found. */
class LateSiteTest {
  private static final int THREADS = 4;

  @Test
  void aSiteThatIsFoundAfterTheViewTakesOneCopy() {
    String scenario =
        """
        name = "late-site"
        seed = 1
        duration_s = 70
        site_labels = false
        site = [{name = "camp", count = 4, nodes = 10}]
        link = [
          {between = ["*", "*"], rtt_ms = 80},
          {within = "*", rtt_ms = 30},
          {uplink = "*", kbit_s = 1000},
        ]
        group = [{name = "ops", size = 40, from = "*"}]
        traffic = [{groups = "*", per_s = 60, bytes = 400, from_s = 30}]
        event = [{at_s = 1, do = "degrade", within = "*", rtt_ms = 1}]
        """;
    Plan plan = Plan.of(ScenarioParser.parse(scenario), 1);
    Report report = Simulation.run(plan, Rig.ENGINE, THREADS, (_, _) -> {}).judge().report();

    assertThat(report.messages().missed()).isZero();
    assertThat(report.evictions()).isZero();
    assertThat(report.waitMs().p99()).isLessThanOrEqualTo(2000);
  }
}
