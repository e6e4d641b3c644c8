package harrow.lab.hosts;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.lab.plan.Demand;
import harrow.lab.plan.Plan;
import harrow.lab.scenario.ScenarioParser;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.assertj.core.data.Percentage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How nodes are placed on machines, and that the smaller networks load a node alike. */
class HostsTest {
  private static Plan plan(String name) throws IOException {
    return Plan.of(ScenarioParser.read(Path.of("../scenarios", name + ".toml")), 1);
  }

  private static Hosts hosts(Plan plan, int count) {
    List<InetAddress> addresses =
        IntStream.range(0, count)
            .mapToObj(i -> InetAddress.ofLiteral("10.9." + i / 250 + "." + (1 + i % 250)))
            .toList();
    return new Hosts(plan, addresses, 7400);
  }

  private static double deliveriesPerNode(Plan plan) {
    return Demand.of(plan).stream()
            .mapToDouble(each -> each.perS() * plan.groups().get(each.group()).members().size())
            .sum()
        / plan.nodes().size();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5, 7, 12})
  void everyNodeHasOneMachineAndAnEndpointOfItsOwn(int machines) throws IOException {
    Hosts hosts = hosts(plan("first-split"), machines);
    for (int node = 0; node < 12; node++) {
      assertThat(hosts.nodesOf(hosts.machineOf(node))).contains(node);
    }
    assertThat(IntStream.range(0, machines).flatMap(hosts::nodesOf)).hasSize(12);
    assertThat(hosts.endpoints())
        .doesNotHaveDuplicates()
        .allSatisfy(each -> assertThat(each.port()).isBetween(7401, hosts.lastPort()));
  }

  @ParameterizedTest
  @CsvSource({"relief-40, 10", "relief-300-wide, 75", "relief-1200, 300", "relief-4000, 1000"})
  void eachSizeFitsItsMachinesAndKeepsANodesLoad(String name, int machines) throws IOException {
    Plan plan = plan(name);
    assertThat(plan.nodes()).hasSize(4 * machines);
    assertThat(Supply.LAB.notApplied(hosts(plan, machines))).isEmpty();
    assertThat(deliveriesPerNode(plan))
        .isCloseTo(deliveriesPerNode(plan("relief-4000")), Percentage.withPercentage(2));
  }

  @Test
  void whatTheMachinesCannotApplyIsNamed() throws IOException {
    Hosts hosts = hosts(plan("narrow-radio"), 8);
    assertThat(Supply.LAB.notApplied(hosts)).singleElement().asString().startsWith("uplink caps");
    assertThat(Supply.GIVEN.notApplied(hosts))
        .map(gap -> gap.split(":", 2)[0])
        .containsExactly("uplink caps", "mtu", "loss_burst_ms");
  }
}
