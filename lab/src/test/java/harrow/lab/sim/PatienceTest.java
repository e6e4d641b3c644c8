package harrow.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.lab.plan.Plan;
import harrow.lab.report.Report;
import harrow.lab.scenario.ScenarioParser;
import org.junit.jupiter.api.Test;

/** D5 and L13: one small group, on machines that freeze for up to a second. */
class PatienceTest {
  private static final int THREADS = 4;

  @Test
  void aSmallNetworkTakesAFreezeForACrash() {
    assertThat(among(2).evictions()).isPositive();
  }

  @Test
  void aLargeOneWaitsAndStillSplitsInTime() {
    Report report = among(20);

    assertThat(report.evictions()).isZero();
    assertThat(report.detail().violations()).isEmpty();
    assertThat(report.splitMs().judged()).isEqualTo(1);
  }

  private static Report among(int sites) {
    String scenario =
        """
        name = "patience"
        seed = 1
        duration_s = 20
        site = [{name = "valley", count = %d, nodes = 60}]
        link = [{between = ["*", "*"], rtt_ms = 20}]
        machines = {nodes = 4, lead_s = 25, freeze_every_s = 30, freeze_ms = 1000}
        group = [{name = "ops", size = 40, from = "valley-0"}]
        traffic = [{groups = "*", per_s = 50, bytes = 64}]
        event = [{at_s = 18, do = "crash", nodes = "busiest:ops"}]
        """;
    Plan plan = Plan.of(ScenarioParser.parse(scenario.formatted(sites)), 1);
    return Simulation.run(plan, Rig.ENGINE, THREADS, (_, _) -> {}).judge().report();
  }
}
