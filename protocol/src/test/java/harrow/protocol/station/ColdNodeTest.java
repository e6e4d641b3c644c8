package harrow.protocol.station;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.CertificateAuthority;
import harrow.crypto.Entropy;
import harrow.protocol.Engine;
import harrow.protocol.api.Address;
import harrow.protocol.api.Processors;
import harrow.protocol.network.Network;
import harrow.protocol.network.Node;
import harrow.protocol.ordering.View;
import harrow.protocol.roster.Member;
import harrow.testing.Draw;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** L20: a node that starts on an empty disk first does the work that its groups wait for. */
class ColdNodeTest {
  private static final int OTHERS = 10;
  private static final List<String> GROUPS = IntStream.range(0, 20).mapToObj(i -> "g" + i).toList();

  private final Network network = new Network(1, Network.Weather.calm(MS));
  private final Entropy entropy = Entropy.seeded(Draw.seed(1));
  private final CertificateAuthority authority = CertificateAuthority.create(entropy);
  private final List<Node> nodes = new ArrayList<>();

  @Test
  void onAFullMachineItChecksTheRegistrationsOfThosePresentSlowly() {
    Node cold = joinCold(1);

    network.run(3 * SECOND);
    assertThat(registrationsAt(cold)).isLessThan(OTHERS * GROUPS.size() * 3 / 4);

    network.run(10 * SECOND);
    assertThat(registrationsAt(cold)).isEqualTo((OTHERS + 1) * GROUPS.size());
  }

  @Test
  void onAnIdleOneItChecksThemAtOnce() {
    Node cold = joinCold(0);

    network.run(3 * SECOND);

    assertThat(registrationsAt(cold)).isEqualTo((OTHERS + 1) * GROUPS.size());
  }

  @Test
  void pairKeysDoNotWaitForSignatures() {
    Node cold = joinCold(1);
    network.run(3 * SECOND);
    View view = nodes.getFirst().internals().view("g0");
    Member other = view.roster().get(view.me());
    Station station = cold.internals().station();
    PairKeys keys = new PairKeys(station);

    while (!station.checks.isSpent()) {
      station.checks.spend();
    }

    assertThat(keys.find(other.name(), other.generation(), other.credentialId())).isNotNull();
  }

  private Node joinCold(double busy) {
    IntStream.range(0, OTHERS).forEach(_ -> start(0));
    network.run(8 * SECOND);
    return start(busy);
  }

  private Node start(double busy) {
    Node node =
        new Node(network, "", Address.v4(10 << 24 | (nodes.size() + 1), 7400)) {
          @Override
          public Processors processors() {
            return new Processors(0, true, 1, 1, busy);
          }
        };
    node.boot(
        new Engine.Settings(
            authority.issue("n" + nodes.size(), GROUPS, entropy),
            node.address(),
            "site",
            nodes.stream().map(Node::address).toList(),
            List.of()),
        Entropy.seeded(entropy.nextLong()));
    GROUPS.forEach(group -> node.engine().join(node.clockUs(), group));
    nodes.add(node);
    return node;
  }

  private static long registrationsAt(Node node) {
    return node.disk.tables().entrySet().stream()
        .filter(table -> table.getKey().startsWith("signed/"))
        .mapToLong(table -> table.getValue().size())
        .sum();
  }
}
