package harrow.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import harrow.lab.plan.Plan;
import harrow.lab.report.Report;
import harrow.lab.scenario.ScenarioParser;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class SimulationTest {
  private static final String SEVERAL_SHARDS =
      """
      name = "repeat"
      seed = 1
      duration_s = 12
      site = [{name = "camp", count = 4, nodes = 10}]
      link = [{between = ["*", "*"], rtt_ms = 40, jitter_ms = 10, loss_percent = 1}, {uplink = "*", kbit_s = 4000}]
      group = [{name = "ops", count = 3, size = [10, 40], from = "*"}]
      traffic = [{groups = "*", per_s = 50, bytes = [64, 4096]}]
      event = [
        {at_s = 1, do = "isolate", sites = "*", pick = 2, for_s = 4},
        {at_s = 2, do = "crash", nodes = "busiest:ops-0", disk = "stale", for_s = 2},
      ]
      """;

  /** Every view, key, delivery and outcome, with its time. */
  private static String history(long seed, int threads) throws IOException {
    Plan plan = Plan.of(ScenarioParser.parse(SEVERAL_SHARDS).withSeed(seed), 1);
    return new ObjectMapper()
        .writeValueAsString(
            Simulation.run(plan, Rig.ENGINE, threads, (_, _) -> {}).recording().seats());
  }

  @Test
  void aSeedGivesOneHistoryOnAnyNumberOfThreads() throws IOException {
    String alone = history(1, 1);
    assertThat(history(1, 4).equals(alone)).as("the same seed repeats itself").isTrue();
    assertThat(history(2, 4).equals(alone)).as("another seed repeats it").isFalse();
  }

  @Test
  void firstSplitKeepsEveryPromise() throws IOException {
    Plan plan = Plan.of(ScenarioParser.read(Path.of("..", "scenarios", "first-split.toml")), 1);
    Report report = Simulation.run(plan, Rig.ENGINE).judge().report();

    assertThat(report.detail().violations()).isEmpty();
    assertThat(report.messages().missed()).isZero();
    assertThat(report.needlessViews()).isZero();
    assertThat(report.splitMs().judged()).isPositive();
    assertThat(report.deliveries()).isGreaterThan(report.messages().offered());
  }
}
