package harrow.protocol.ordering;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.CertificateAuthority;
import harrow.crypto.Entropy;
import harrow.protocol.Engine;
import harrow.protocol.api.Address;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Send;
import harrow.protocol.network.Network;
import harrow.protocol.network.Node;
import harrow.testing.Draw;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** O8: among eight members, each has an equal room of 512 KiB for messages without a number. */
class EarnedRoomTest {
  private static final String GROUP = "ops";

  private final Network network = new Network(1, Network.Weather.calm(MS));
  private final Entropy entropy = Entropy.seeded(Draw.seed(1));
  private final CertificateAuthority authority = CertificateAuthority.create(entropy);
  private final List<Node> nodes = new ArrayList<>();

  @Test
  void aSenderOfAQuarterEarnsAQuarterOfAMebibyteAndKeepsItInTheNextView() {
    for (int i = 0; i < 9; i++) {
      start("n" + i);
    }
    network.await(10 * SECOND, "one view", () -> Node.shareView(GROUP, nodes));
    for (int token = 0; token < 40; token++) {
      Send send = new Send(token, 1, new Payload(new byte[100], false), 30_000, 0);
      nodes.get(token % 4).engine().send(network.nowUs(), GROUP, send);
    }
    network.run(SECOND);

    nodes.removeLast().leave(GROUP);
    network.await(10 * SECOND, "the next view", () -> Node.shareView(GROUP, nodes));
    network.run(SECOND);

    assertThat(roomOf(nodes.getFirst())).isBetween(700 << 10, 840 << 10);
    assertThat(roomOf(nodes.getLast())).isBetween(512 << 10, 540 << 10);
  }

  private static int roomOf(Node node) {
    return node.internals().view(GROUP).pending().spareMemory();
  }

  private void start(String name) {
    Address address = Address.v4(10 << 24 | (nodes.size() + 1), 7400);
    Node node = new Node(network, "", address);
    List<Address> seeds = nodes.stream().map(Node::address).toList();
    node.boot(
        new Engine.Settings(
            authority.issue(name, List.of(GROUP), entropy), address, "base", seeds, List.of()),
        entropy);
    node.engine().join(network.nowUs(), GROUP);
    nodes.add(node);
  }
}
