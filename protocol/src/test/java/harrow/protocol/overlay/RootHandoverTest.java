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
  private int ampleRate = 5_000_000;

  @Test
  void theRootMovesStraightToTheOneThatIsAmpleAfterAll() {
    assertThat(rootsAfterAJoin(3)).containsExactly(camp.nodes.get(3));
  }

  /** B1052: a site that had met no limit was believed for a quarter of what it had measured. */
  @Test
  void soItDoesIfThatHasFourMegabits() {
    ampleRate = 500_000;
    assertThat(rootsAfterAJoin(3)).containsExactly(camp.nodes.get(3));
  }

  @Test
  void whereAllAreThinItStays() {
    assertThat(rootsAfterAJoin(-1)).containsExactly(camp.nodes.getFirst());
  }

  @Test
  void inAGroupThatHasCarriedNothingAJoinCostsOneViewAndTheRootStays() {
    assertThat(rootsAfterAJoin(3, Camp.OTHER_GROUP)).containsExactly(camp.nodes.getFirst());
    assertThat(camp.nodes.getLast().views).isOne();
  }

  private List<Camp.Node> rootsAfterAJoin(int ample) {
    return rootsAfterAJoin(ample, Camp.GROUP);
  }

  /** The root's uplink proves thin by what it sends to the busy group. */
  private List<Camp.Node> rootsAfterAJoin(int ample, String busy) {
    for (Camp.Node node : camp.nodes) {
      node.uplinkRate = camp.nodes.indexOf(node) == ample ? ampleRate : 16_000;
    }
    for (Camp.Node node : camp.nodes.subList(0, 4)) {
      node.join();
      if (!busy.equals(Camp.GROUP)) {
        node.engine().join(camp.network.nowUs(), busy);
      }
    }
    camp.network.run(20 * SECOND);
    for (int i = 0; i < 100; i++) {
      Send send = new Send(i, 1, new Payload(new byte[1000], false), 30_000, 0);
      camp.nodes.getFirst().engine().send(camp.network.nowUs(), busy, send);
    }
    camp.network.run(20 * SECOND);

    camp.nodes.getLast().join();
    camp.network.run(10 * SECOND);

    assertThat(camp.nodes).allMatch(node -> node.viewSize == 5);
    return camp.nodes.stream().filter(node -> node.parent == null).toList();
  }
}
