package harrow.protocol.ordering;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.CertificateAuthority;
import harrow.crypto.Entropy;
import harrow.protocol.Engine;
import harrow.protocol.api.Address;
import harrow.protocol.api.Event;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Result;
import harrow.protocol.api.Send;
import harrow.protocol.network.Computer;
import harrow.protocol.network.Network;
import harrow.protocol.network.Node;
import harrow.testing.Draw;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A member whose link carries 100 kB/s joins a pair that sends two and a half times as much. */
class ThinJoinerTest {
  private static final String GROUP = "ops";
  private static final int RATE = 100_000;
  private static final int BYTES = 1000;

  private final Network network = new ThinWayIn();
  private final Entropy entropy = Entropy.seeded(Draw.seed(1));
  private final CertificateAuthority authority = CertificateAuthority.create(entropy);
  private final List<Node> nodes = new ArrayList<>();
  private final List<Node> pair = List.of(start("ana", "base"), start("bo", "base"));
  private int offered;

  /** What goes to the third node queues for up to a quarter of a second, and is otherwise lost. */
  private final class ThinWayIn extends Network {
    private long freeUs;

    ThinWayIn() {
      super(1, Weather.calm(MS));
    }

    @Override
    public void carry(Computer from, Address to, byte[] datagram) {
      if (nodes.size() < 3 || !to.equals(nodes.getLast().address())) {
        super.carry(from, to, datagram);
      } else if (freeUs - nowUs() < 250 * MS) {
        freeUs = Math.max(freeUs, nowUs()) + datagram.length * SECOND / RATE;
        at(freeUs + 20 * MS, () -> super.carry(from, to, datagram));
      }
    }
  }

  @Test
  void itsLeaveMakesNoSendUnknown() {
    Node joiner = join();
    offerFor(15);
    assertThat(joiner.internals().view(GROUP).isSequencer()).isFalse();

    joiner.leave(GROUP);
    offerFor(5);
    network.run(5 * SECOND);

    assertThat(results()).hasSize(offered).doesNotHaveAnyElementsOfTypes(Result.Unknown.class);
    long confirmed = results().stream().filter(each -> !(each instanceof Result.Refused)).count();
    for (Node node : pair) {
      assertThat(node.all(Event.Message.class))
          .extracting(message -> ByteBuffer.wrap(message.payload().bytes()).getInt())
          .doesNotHaveDuplicates()
          .hasSize((int) confirmed);
    }
  }

  @Test
  void whatItsLinkCannotCarryIsRefusedAtOnce() {
    join();
    offerFor(70);

    assertThat(results().stream().filter(Result.Stable.class::isInstance).count())
        .isGreaterThan(50L * RATE / BYTES);
    assertThat(results())
        .filteredOn(Result.Refused.class::isInstance)
        .isNotEmpty()
        .noneMatch(result -> ((Result.Refused) result).reason().contains("ran out"));
  }

  private Node join() {
    network.run(10 * SECOND);
    offerFor(3);
    Node joiner = start("cy", "field");
    joiner.uplinkRate = RATE;
    joiner.uplinkQueueUs = 250 * MS;
    return joiner;
  }

  private Node start(String name, String site) {
    Address address = Address.v4(10 << 24 | (nodes.size() + 1), 7400);
    Node node = new Node(network, "", address);
    List<Address> seeds = nodes.stream().map(Node::address).toList();
    node.boot(
        new Engine.Settings(
            authority.issue(name, List.of(GROUP), entropy), address, site, seeds, List.of()),
        entropy);
    node.engine().join(network.nowUs(), GROUP);
    nodes.add(node);
    return node;
  }

  private void offerFor(int seconds) {
    for (int step = 0; step < 250 * seconds; step++) {
      Payload payload = new Payload(ByteBuffer.allocate(BYTES).putInt(++offered).array(), false);
      Send send = new Send(offered, 1, payload, 30_000, 0);
      pair.get(offered % 2).engine().send(network.nowUs(), GROUP, send);
      network.run(4 * MS);
    }
  }

  private List<Result> results() {
    return pair.stream().flatMap(node -> node.results().stream()).toList();
  }
}
