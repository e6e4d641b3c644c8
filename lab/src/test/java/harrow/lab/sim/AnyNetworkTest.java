package harrow.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.lab.plan.Plan;
import harrow.lab.report.Report;
import harrow.lab.scenario.Scenario;
import harrow.lab.scenario.ScenarioParser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Networks that nothing was tuned for, with the default settings. */
class AnyNetworkTest {
  static List<Path> drawnAtRandom() throws IOException {
    try (Stream<Path> files = Files.list(Path.of("../scenarios/survey"))) {
      return files.sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("drawnAtRandom")
  void aNetworkThatNobodyChoseKeepsEveryPromise(Path file) throws IOException {
    run(ScenarioParser.read(file));
  }

  /** Five seconds at this rate are a queue of 6 kB. No deadline is promised on such a link. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void threeNodesAt9600BitsASecondFormAGroupAndChat(int seed) {
    String scenario =
        """
        name = "slow-radio"
        seed = %d
        duration_s = 120
        site_labels = false
        site = [{name = "post", count = 3, nodes = 1}]
        link = [
          {between = ["*", "*"], rtt_ms = 300, jitter_ms = 50, loss_percent = 2},
          {uplink = "*", kbit_s = 9.6, queue_ms = 5000}]
        group = [{name = "chat", size = 3, from = "*"}]
        traffic = [{groups = "*", per_s = 0.5, bytes = [24, 200]}]
        """;
    Report report = run(ScenarioParser.parse(scenario.formatted(seed)));

    // The judge excuses much on such links, so every message must be held by all three.
    assertThat(report.messages().stable()).isEqualTo(report.messages().offered());
    assertThat(report.deliveries()).isEqualTo(3 * report.messages().offered());
    assertThat(report.waitMs().max()).isLessThan(10_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void twoHundredJoinAtOnceAndTheTwentyWhoAreTalkingWaitBriefly(int seed) {
    String scenario =
        """
        name = "crowd"
        seed = %d
        duration_s = 22
        site_labels = false
        site = [{name = "hq", nodes = 20}, {name = "valley", count = 10, nodes = 20}]
        link = [
          {between = ["*", "*"], rtt_ms = 80, jitter_ms = 20, loss_percent = 0.5},
          {uplink = "*", kbit_s = 2000}]
        group = [{name = "all", size = 20, from = "*"}]
        traffic = [{groups = "*", per_s = 20, bytes = [64, 512]}]
        event = [{at_s = 10, do = "join", groups = "all", members = 200}]
        """;
    Report report = run(ScenarioParser.parse(scenario.formatted(seed)));

    assertThat(report.healMs().judged()).isOne();
    assertThat(report.waitMs().max()).isLessThan(2000);
  }

  /** Also demands what every scenario must show. */
  private static Report run(Scenario scenario) {
    Report report = Simulation.run(Plan.of(scenario, 1), Rig.ENGINE).judge().report();
    assertThat(report.detail().violations()).isEmpty();
    assertThat(report.messages().offered()).isPositive();
    assertThat(report.messages().missed()).isZero();
    assertThat(report.needlessViews()).isZero();
    assertThat(report.notApplied()).isEmpty();
    return report;
  }
}
