package harrow.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.lab.plan.Plan;
import harrow.lab.report.Report;
import harrow.lab.scenario.ScenarioParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One small group within a site, on machines whose network freezes now and then. */
class PatienceTest {
  private static final int THREADS = 4;

  @Test
  void aLongFreezeIsTakenForACrash() {
    assertThat(among(2, 4000).evictions()).isPositive();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 20})
  void aNetworkOfAnySizeWaitsForASecondAndStillSplitsInTime(int sites) {
    Report report = among(sites, 1000);

    assertThat(report.evictions()).isZero();
    assertThat(report.detail().violations()).isEmpty();
    assertThat(report.splitMs().judged()).isEqualTo(1);
  }

  private static Report among(int sites, int freezeMs) {
    String scenario =
        """
        name = "patience"
        seed = 1
        duration_s = 20
        site = [{name = "valley", count = %d, nodes = 60}]
        link = [{between = ["*", "*"], rtt_ms = 20}]
        machines = {nodes = 4, lead_s = 25, freeze_every_s = 30, freeze_ms = %d}
        group = [{name = "ops", size = 40, from = "valley-0"}]
        traffic = [{groups = "*", per_s = 50, bytes = 64}]
        event = [{at_s = 18, do = "crash", nodes = "busiest:ops"}]
        """;
    Plan plan = Plan.of(ScenarioParser.parse(scenario.formatted(sites, freezeMs)), 1);
    return Simulation.run(plan, Rig.ENGINE, THREADS, (_, _) -> {}).judge().report();
  }
}
