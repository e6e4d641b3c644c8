package harrow.protocol.overlay;

import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Processors;
import harrow.protocol.api.Result;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** T13, in one site of three machines with four members each. */
class SharedMachinesTest {
  private final Camp camp = new Camp(1, 12);
  private final Camp.Node root = camp.nodes.getFirst();
  private final List<Camp.Node> last = camp.nodes.subList(8, 12);
  private final Camp.Node leader = last.getFirst();
  private final List<Camp.Node> mates = last.subList(1, 4);

  @BeforeEach
  void form() {
    setLastMachineBusy(0);
    camp.network.run(2 * SECOND);
    camp.formOnLocalNetwork();
    assertThat(leader.children()).isEqualTo(mates);
  }

  @Test
  void aFullMachineIsFedFromOutsideUntilItHasRoomAgain() {
    int views = root.views;

    setLastMachineBusy(1);
    camp.chat(10 * SECOND);
    assertThat(leader.children()).isEmpty();

    setLastMachineBusy(0.4);
    camp.chat(10 * SECOND);
    assertThat(leader.children()).isEqualTo(mates);
    assertThat(root.views).isEqualTo(views);
    assertThat(camp.nodes).flatMap(Camp.Node::results).allMatch(Result.Stable.class::isInstance);
  }

  @Test
  void theLossOfALeaderCostsOneViewAndAMateTakesOver() {
    int views = root.views;

    leader.kill();
    camp.chat(5 * SECOND);

    assertThat(root.views).isEqualTo(views + 1);
    assertThat(root.viewSize).isEqualTo(11);
    assertThat(mates.getFirst().children()).isEqualTo(mates.subList(1, 3));
  }

  @Test
  void soDoesTheLossOfTheRootsWholeMachine() {
    int views = leader.views;

    camp.nodes.subList(0, 4).forEach(Camp.Node::kill);
    camp.chat(3 * SECOND);

    assertThat(leader.views).isEqualTo(views + 1);
    assertThat(leader.viewSize).isEqualTo(8);
  }

  private void setLastMachineBusy(double share) {
    for (int i = 0; i < 12; i++) {
      camp.nodes.get(i).processors = new Processors(1 + i / 4, i % 4 == 0, 1, 1, i < 8 ? 0 : share);
    }
  }
}
