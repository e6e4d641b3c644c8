package harrow.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harrow.crypto.CertificateAuthority;
import harrow.crypto.Entropy;
import harrow.crypto.Identity;
import harrow.crypto.PairKey;
import harrow.crypto.Secret;
import harrow.lab.draws.Trial;
import harrow.lab.plan.Plan;
import harrow.lab.report.Report;
import harrow.lab.scenario.ScenarioParser;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Work takes what {@code [machines.core]} says, and the node is told how late that makes it. */
class CoreCostsTest {
  private static final String CAST =
      """
      name = "costs"
      seed = 1
      duration_s = 3
      site = [{name = "a", count = 3, nodes = 14}]
      """;

  private final List<Instrument> nodes = Stream.generate(Instrument::new).limit(42).toList();

  private Report run(String machines) {
    String more = "group = [{name = 'g', size = 1, from = '*'}]\nmachines = {" + machines + "}";
    Rig rig = (boot, _, effects) -> nodes.get(boot.node().index()).start(boot, effects);
    return Simulation.run(Plan.of(ScenarioParser.parse(CAST + more), 1), rig).judge().report();
  }

  private void send(int from, double atS, int packets) {
    nodes
        .get(from)
        .at(
            atS,
            effects ->
                IntStream.range(0, packets)
                    .forEach(_ -> effects.transmit(Addresses.of(41), new byte[500], 500)));
  }

  private long longestCycleUs(int node) {
    return nodes.get(node).heldUpUs.stream().mapToLong(us -> us).max().orElseThrow();
  }

  /** B848: its cycles are so long that one is under way at time 0. */
  @Test
  void aColdNodeDoesNotStandStillWhenTheScenarioBegins() {
    String scenario =
        """
        name = "cold-at-zero"
        seed = 1
        duration_s = 3
        site = [{name = "a", nodes = 4}]
        group = [{name = "g", size = 4, from = "*"}]
        traffic = [{groups = "g", per_s = 20, bytes = 64}]
        machines = {nodes = 2, jvm_compile_ms = 20000, core = {wake_us = 6000, send_us = 300}}
        """;

    Report report = Trial.simulate(Plan.of(ScenarioParser.parse(scenario), 1), 0);

    assertThat(report.waitMs().max()).isLessThan(2000);
  }

  @Test
  void eachPacketLeavesWhenItHasBeenPaidFor() {
    send(0, 1, 100);
    run("core = {send_us = 300, kilobyte_us = 400}");
    List<Instrument.Heard> heard = nodes.get(41).heard;
    assertThat(heard).hasSize(100);
    assertThat(heard.getLast().atUs() - heard.getFirst().atUs()).isBetween(49_500L, 49_600L);
    assertThat(longestCycleUs(0)).isBetween(50_000L, 50_100L);
  }

  @Test
  void onAColdCoreANodeKnowsHowLateEachPacketLeaves() {
    List<Long> lagsUs = new ArrayList<>();
    nodes
        .getFirst()
        .at(
            1,
            effects -> {
              for (int i = 0; i < 20; i++) {
                effects.transmit(Addresses.of(41), new byte[500], 500);
                lagsUs.add(effects.lagUs(1_000_000));
              }
            });
    run(
        "nodes = 4, jvm_compile_ms = 2000, jvm_cold_factor = 3, jvm_cold_ms = 100, core = {send_us = 1000}");

    List<Instrument.Heard> heard = nodes.get(41).heard;
    // Each costs three times the price, and the node has a fifth of the core.
    assertThat(lagsUs.getLast() - lagsUs.getFirst()).isBetween(285_000L, 290_000L);
    assertThat(heard.getLast().atUs() - heard.getFirst().atUs()).isBetween(284_000L, 291_000L);
  }

  @Test
  void aDatagramThatComesDuringACycleIsSaidToHaveWaited() {
    send(0, 1, 1);
    send(1, 1.01, 1);
    run("core = {wake_us = 1000, receive_us = 30000}");
    assertThat(longestCycleUs(41)).isBetween(31_000L, 31_100L);
    assertThat(nodes.get(41).waitedUs.getLast()).isBetween(20_000L, 22_100L);
  }

  @Test
  void theNodesOfAMachineTakeTurns() {
    send(0, 1, 1000);
    send(1, 1.1, 100);
    Report report = run("nodes = 2, core = {send_us = 1000}");
    assertThat(longestCycleUs(1)).isBetween(196_000L, 202_000L);
    assertThat(longestCycleUs(0)).isBetween(1_100_000L, 1_101_000L);
    assertThat(report.node().cpuCoresMax()).isBetween(0.24, 0.26);
    assertThat(report.notes()).anyMatch(note -> note.contains("the busiest 28%, most for a-0.0"));
  }

  @Test
  void onlyWhatLeavesAMachineCountsAsCrossing() {
    send(0, 1, 100);
    send(40, 1, 30);

    assertThat(run("nodes = 2, core = {send_us = 10}").notes())
        .contains("100 packets and 52 kB went from one machine to another");
  }

  @Test
  void cryptographyIsChargedEvenWhereTheCacheHasTheAnswer() {
    Entropy entropy = Entropy.seeded(1);
    Secret secret = Secret.random(entropy);
    CertificateAuthority authority = CertificateAuthority.create(entropy);
    Identity ana = authority.issue("ana", List.of("*"), entropy);
    for (int node = 0; node < 2; node++) {
      nodes
          .get(node)
          .at(
              1,
              _ -> {
                secret.agree(secret.blind());
                ana.authority().check(ana.credential().encode());
              });
    }
    nodes.get(2).at(1, _ -> authority.revoke("ana"));
    PairKey pair = new PairKey(ana, ana.credential());
    nodes.get(3).at(1, _ -> pair.tag(new byte[8]));
    run("core = {tag_us = 5, exchange_us = 300, verification_us = 70, signature_us = 20}");
    assertThat(IntStream.range(0, 4).mapToLong(this::longestCycleUs))
        .containsExactly(671L, 671L, 21L, 6L);
  }

  @Test
  void machinesDifferByTheSpreadAndTheNamedOneIsSlowest() {
    IntStream.range(0, 40).forEach(node -> send(node, 1, 1));
    run("core = {send_us = 1000, speed_spread = 4, slowest = 'a-0.7'}");
    assertThat(longestCycleUs(7)).isEqualTo(2001);
    assertThat(IntStream.range(0, 40).mapToLong(this::longestCycleUs))
        .allMatch(us -> us >= 500 && us <= 2001)
        .anyMatch(us -> us < 700);
  }

  @Test
  void otherProgramsTakeTheirShare() {
    send(0, 1, 1000);
    run("core = {send_us = 1000, background_percent = 50, background_ms = 1}");
    assertThat(longestCycleUs(0)).isBetween(1_850_000L, 2_150_000L);
  }

  @Test
  void realNodesPayForDeliveriesAlikeOnAnyNumberOfThreads() {
    String more =
        """
        link = [{between = ['*', '*'], rtt_ms = 20}]
        group = [{name = 'g', size = 6, from = '*'}]
        traffic = [{groups = 'g', per_s = 100, bytes = 64}]
        machines = {nodes = 4, core = {delivery_us = 1000}}
        """;
    Plan plan = Plan.of(ScenarioParser.parse(CAST + more), 1);
    assertThat(Sharding.of(plan).shards()).isEqualTo(2);
    Report report = Simulation.run(plan, Rig.ENGINE).judge().report();
    assertThat(report.node().cpuCoresMax()).isBetween(0.06, 0.12);
    assertThat(Simulation.run(plan, Rig.ENGINE, 2, (_, _) -> {}).judge().report())
        .isEqualTo(report);
  }

  @Test
  void packetsHaveOnePrice() {
    assertThatThrownBy(() -> run("packet_ms = 1, core = {}"))
        .hasMessageStartingWith("machines.packet_ms");
  }
}
