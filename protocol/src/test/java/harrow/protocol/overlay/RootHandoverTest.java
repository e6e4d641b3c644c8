package harrow.protocol.overlay;

import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Payload;
import harrow.protocol.api.Send;
import java.util.List;
import org.junit.jupiter.api.Test;

/** T1: five sites have uplinks of 128 kbit/s, which nobody has declared. */
class RootHandoverTest {
  private final Camp camp = new Camp(5, 1);

  @Test
  void theRootMovesStraightToTheOneThatIsAmpleAfterAll() {
    assertThat(rootsAfterAJoin(3)).containsExactly(camp.nodes.get(3));
  }

  @Test
  void whereAllAreThinItStays() {
    assertThat(rootsAfterAJoin(-1)).containsExactly(camp.nodes.getFirst());
  }

  private List<Camp.Node> rootsAfterAJoin(int ample) {
    for (Camp.Node node : camp.nodes) {
      node.uplinkRate = camp.nodes.indexOf(node) == ample ? 5_000_000 : 16_000;
    }
    camp.nodes.subList(0, 4).forEach(Camp.Node::join);
    camp.network.run(20 * SECOND);
    for (int i = 0; i < 100; i++) {
      Send send = new Send(i, 1, new Payload(new byte[1000], false), 30_000, 0);
      camp.nodes.getFirst().engine().send(camp.network.nowUs(), Camp.GROUP, send);
    }
    camp.network.run(20 * SECOND);

    camp.nodes.getLast().join();
    camp.network.run(10 * SECOND);

    assertThat(camp.nodes).allMatch(node -> node.viewSize == 5);
    return camp.nodes.stream().filter(node -> node.parent == null).toList();
  }
}
