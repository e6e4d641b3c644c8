package harrow.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.lab.network.Placement;
import harrow.lab.plan.Plan;
import harrow.lab.scenario.ScenarioParser;
import harrow.protocol.api.Address;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Simulated NATs, new addresses and moves. Nodes 0 and 1 are public, and 2 to 5 are in camps. */
class SubnetsTest {
  private static final String CAST =
      """
      name = "subnets"
      seed = 1
      duration_s = 100
      site = [{name = "hq", nodes = 2}, {name = "camp", count = 2, nodes = 2, nat = true}]
      link = [{between = ["*", "*"], rtt_ms = 200}]
      group = [{name = "g", size = 1, from = "hq"}]
      """;

  private final List<Instrument> nodes = Stream.generate(Instrument::new).limit(6).toList();

  private void run(String events) {
    Simulation.run(
        Plan.of(ScenarioParser.parse(CAST + "event = [" + events + "]"), 1),
        (boot, _, effects) -> nodes.get(boot.node().index()).start(boot, effects));
  }

  private void send(double atS, int from, Supplier<Address> to) {
    nodes.get(from).at(atS, effects -> effects.transmit(to.get(), new byte[8], 8));
  }

  private static Supplier<Address> host(int site, int host) {
    return () -> Address.v4(new Placement.Place(site, host).ip(), Placement.PORT);
  }

  private Supplier<Address> firstHeardBy(int node) {
    return () -> nodes.get(node).heard.getFirst().from();
  }

  /** The millisecond and the source host of each datagram. */
  private List<String> heard(int node) {
    return nodes.get(node).heard.stream()
        .map(each -> each.atUs() / 1000 + " " + each.from().toString().replaceAll(":.*", ""))
        .toList();
  }

  @Test
  void onlyTheAddressThatWasCalledGetsThroughANat() {
    send(1, 2, host(0, 1));
    List.of(0, 1, 3, 4).forEach(node -> send(2, node, firstHeardBy(0)));
    List.of(0, 3, 4).forEach(node -> send(3, node, host(1, 1)));
    send(4, 2, host(0, 2));
    run("");
    assertThat(heard(0)).containsExactly("1100 198.18.0.2");
    assertThat(heard(2)).containsExactly("2100 10.0.0.1", "3000 10.0.16.2");
    assertThat(firstHeardBy(1).get().port()).isNotEqualTo(firstHeardBy(0).get().port());
  }

  @Test
  void aMappingLastsThirtySecondsUnused() {
    send(1, 2, host(0, 1));
    List.of(30.9, 60.8, 90.9).forEach(atS -> send(atS, 0, firstHeardBy(0)));
    send(95, 2, host(0, 1));
    run("");
    assertThat(heard(2)).containsExactly("31000 10.0.0.1", "60900 10.0.0.1");
    assertThat(nodes.get(0).heard)
        .extracting(Instrument.Heard::from)
        .hasSize(2)
        .doesNotHaveDuplicates();
  }

  @Test
  void aNatsOldAddressIsDead() {
    send(1, 2, host(0, 1));
    send(6, 2, host(0, 1));
    send(7, 0, firstHeardBy(0));
    run("{at_s = 5, do = 'readdress', sites = 'camp-0'}");
    assertThat(heard(0)).containsExactly("1100 198.18.0.2", "6100 198.18.0.4");
    assertThat(heard(2)).isEmpty();
  }

  @Test
  void soIsANodesEvenForWhatIsOnItsWay() {
    send(5.05, 2, host(0, 2));
    send(6, 0, host(0, 2));
    send(7, 0, host(0, 3));
    run("{at_s = 5, do = 'readdress', nodes = 'hq.1'}");
    assertThat(heard(1)).containsExactly("7000 10.0.0.1");
  }

  @Test
  void aMovedNodeHasItsNewSitesBroadcastsNatAndCutsUntilItGoesBack() {
    for (double atS : List.of(1.0, 6.0, 16.0)) {
      nodes
          .get(4)
          .at(
              atS,
              effects ->
                  effects.transmit(effects.localNetworks().getFirst().broadcast(), new byte[8], 8));
    }
    List.of(7, 9, 17).forEach(atS -> send(atS, 4, host(0, 1)));
    run(
        "{at_s = 5, do = 'move', nodes = 'camp-1.0', to = 'camp-0', for_s = 10}, {at_s = 8, do = 'isolate', sites = 'camp-0'}");
    assertThat(heard(5)).containsExactly("1000 10.0.32.1", "16000 10.0.32.1");
    assertThat(heard(2)).containsExactly("6000 10.0.16.3");
    assertThat(heard(0)).containsExactly("7100 198.18.0.2", "17100 198.18.0.3");
  }

  @Test
  void aSitesFirstNodesAreStartedAsItsRelays() {
    Plan plan =
        Plan.of(ScenarioParser.parse(CAST.replace("nodes = 2}", "nodes = 2, relays = 1}")), 1);
    List<String> relays = new ArrayList<>();
    Simulation.run(
        plan,
        (boot, _, effects) -> {
          if (boot.node().relay()) {
            relays.add(boot.node().name());
          }
          return nodes.get(boot.node().index()).start(boot, effects);
        });
    assertThat(relays).containsExactly("hq.0");
  }
}
