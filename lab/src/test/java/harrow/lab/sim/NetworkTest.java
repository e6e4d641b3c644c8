package harrow.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.lab.plan.Plan;
import harrow.lab.report.Report;
import harrow.lab.scenario.ScenarioParser;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The simulated network does what a scenario asks, as measured by beacons from a.0 to b.0. */
class NetworkTest {
  private static final String CAST =
      """
      name = "beacons"
      seed = 1
      duration_s = 20
      site = [{name = "a", nodes = 20}, {name = "b", nodes = 20}]
      group = [{name = "g", size = 1, from = "a"}]
      """;

  private final List<Beacon.Heard> heard = new ArrayList<>();

  private Report run(String more, int threads) {
    heard.clear();
    Rig beacons =
        (boot, _, effects) -> {
          int node = boot.node().index();
          return new Beacon(
              boot,
              Addresses.of(node == 0 ? 20 : -1),
              effects,
              node == 20 ? heard : new ArrayList<>());
        };
    return Simulation.run(
            Plan.of(ScenarioParser.parse(CAST + more), 1), beacons, threads, (_, _) -> {})
        .judge()
        .report();
  }

  private LongSummaryStatistics took(double fromS, double untilS) {
    return heard.stream()
        .filter(each -> each.sentUs() >= fromS * 1e6 && each.sentUs() < untilS * 1e6)
        .mapToLong(Beacon.Heard::tookUs)
        .summaryStatistics();
  }

  @Test
  void eachWayTakesHalfTheRoundTripAndLosesItsShare() {
    run("link = [{between = ['*', '*'], rtt_ms = 80, jitter_ms = 20, loss_percent = 10}]", 1);
    assertThat(took(0, 20).getMin()).isBetween(40_000L, 40_500L);
    assertThat(took(0, 20).getMax()).isBetween(49_500L, 50_100L);
    assertThat(took(0, 20).getCount()).isBetween(1750L, 1850L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void anUplinkQueuesAQuarterOfASecondAndDropsTheRest(String site) {
    Report report = run("link = [{uplink = '" + site + "', kbit_s = 400}]", 1);
    assertThat(took(5, 15).getAverage()).isBetween(250_000.0, 275_000.0);
    assertThat(report.uplink().kbitSPeak()).isBetween(392.0, 408.0);
    assertThat(report.uplink().droppedPercent()).isBetween(48.0, 51.0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void anUplinkQueuesAsLongAsItIsTold(String site) {
    run("link = [{uplink = '" + site + "', kbit_s = 400, queue_ms = 2000}]", 1);
    assertThat(took(5, 15).getAverage()).isBetween(2_000_000.0, 2_025_000.0);
  }

  @Test
  void theRateForWhatLeavesDoesNotBindWhatEnters() {
    run("link = [{uplink = 'a', kbit_s = 8000, out_kbit_s = 400}]", 1);
    assertThat(took(5, 15).getCount()).isBetween(495L, 505L);
    run("link = [{uplink = 'b', kbit_s = 8000, out_kbit_s = 400}]", 1);
    assertThat(took(5, 15).getCount()).isEqualTo(1000);
  }

  @Test
  void anMtuCountsTheHeaders() {
    run("link = [{between = ['*', '*'], mtu = 1000}]", 1);
    assertThat(took(5, 15).getCount()).isEqualTo(1000);
    run("link = [{between = ['*', '*'], mtu = 999}]", 1);
    assertThat(heard).isEmpty();
  }

  @Test
  void lossesComeInBursts() {
    run("link = [{between = ['*', '*'], loss_percent = 20, loss_burst_ms = 200}]", 1);
    assertThat(took(0, 20).getCount()).isBetween(1400L, 1800L);
    assertThat(
            IntStream.range(1, heard.size())
                .mapToLong(i -> heard.get(i).sentUs() - heard.get(i - 1).sentUs())
                .filter(gapUs -> gapUs > 100_000))
        .hasSizeBetween(10, 25);
  }

  @Test
  void aCutLosesPacketsAndAPauseOnlyDelaysThem() {
    run(
        "event = [{at_s = 2, do = 'cut', from = 'a', to = 'b', one_way = true, for_s = 2}, {at_s = 10, do = 'pause', nodes = 'b.0', for_s = 3}]",
        1);
    assertThat(took(2.2, 4).getCount()).isZero();
    assertThat(took(5, 15).getCount()).isEqualTo(1000);
    assertThat(took(5, 15).getMax()).isBetween(2_980_000L, 3_010_000L);
  }

  @Test
  void onlyTheFirstPacketsToAMachineWait() {
    run("machines = {first_packet_ms = 3000}", 1);
    assertThat(took(0, 3).getMax()).isGreaterThan(10_000);
    assertThat(took(3, 20).getMax()).isLessThan(1_000);
  }

  @Test
  void aStalledProcessorHoldsPacketsUp() {
    run("machines = {stall_every_s = 2, stall_ms = 400}", 1);
    assertThat(took(0, 20).getMax()).isBetween(100_000L, 800_000L);
  }

  @Test
  void aFrozenNetworkHoldsPacketsUpAndLosesNone() {
    run("machines = {freeze_every_s = 4, freeze_ms = 1000}", 1);
    assertThat(took(0, 20).getMax()).isBetween(300_000L, 2_000_000L);
    assertThat(took(5, 15).getCount()).isEqualTo(1000);
  }

  @Test
  void packetsTakeTheirTimeOnTheCore() {
    run("machines = {packet_ms = 25}", 1);
    assertThat(took(5, 15).getCount()).isBetween(390L, 410L);
  }

  @Test
  void threadsChangeNothing() {
    String weather =
        "link = [{between = ['*', '*'], rtt_ms = 8, jitter_ms = 30, duplicate_percent = 20, reorder_percent = 20}]";
    run(weather, 1);
    List<Beacon.Heard> alone = List.copyOf(heard);
    run(weather, 4);
    assertThat(heard).isEqualTo(alone);
    assertThat(took(0, 20).getCount()).isBetween(2300L, 2500L);
  }

  @Test
  void aNodeThatThrowsIsAViolationWithItsStackTrace() {
    Report report = run("traffic = [{groups = 'g', per_s = 5, bytes = 64}]", 1);
    assertThat(report.detail().violations())
        .singleElement()
        .asString()
        .contains("node_failure", "carries no messages", "Beacon.send");
  }
}
