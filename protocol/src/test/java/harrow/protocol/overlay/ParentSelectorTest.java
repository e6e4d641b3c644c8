package harrow.protocol.overlay;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.overlay.Camp.Node;
import harrow.protocol.station.Promised;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * T2, T5 and T6 among two sites of four. Ranks 0 to 3 are the root's site, and 4 to 7 the other.
 */
class ParentSelectorTest {
  private static final int NONE = -1;
  private static final List<Integer> IDEAL = List.of(NONE, 0, 0, 0, 0, 4, 4, 4);

  private final Camp camp = new Camp(2, 4);

  @Test
  void membersThatJoinWorstFirstStillFormTheIdealTree() {
    for (Node node : camp.nodes.reversed()) {
      node.join();
      camp.chat(3 * SECOND);
    }
    camp.chat(Promised.HEAL_US);

    assertThat(parents()).isEqualTo(IDEAL);
  }

  @Test
  void nobodyMovesWhileAllIsWell() {
    form();
    camp.chat(60 * SECOND);

    assertThat(camp.nodes).allMatch(node -> node.asked.isEmpty());
  }

  @Test
  void aBackupIsSoughtWhileAFadeIsStillBeingRiddenOut() {
    form();
    camp.cut(rank(7), rank(4));
    camp.chat(Promised.FADE_US);
    assertThat(rank(7).asked).isNotEmpty();

    camp.network.heal();
    camp.chat(Promised.HEAL_US);
    assertThat(parents()).isEqualTo(IDEAL);
    assertThat(camp.nodes).allMatch(node -> node.views == 1);
  }

  @Test
  void aMemberCutOffFromItsParentTakesANeighbourAndReturnsWithoutAViewChange() {
    form();
    camp.cut(rank(7), rank(4));
    camp.chat(Promised.SPLIT_US);
    assertThat(rank(7).parent).isIn(rank(5), rank(6));

    camp.network.heal();
    camp.chat(60 * SECOND);
    assertThat(parents()).isEqualTo(IDEAL);
    assertThat(camp.nodes).allMatch(node -> node.views == 1);
  }

  @Test
  void aHeadCutOffFromTheRootDoesNotHangFromItsOwnChildren() {
    form();
    camp.cut(rank(4), rank(0));
    camp.chat(Promised.SPLIT_US);

    assertThat(camp.nodes).allMatch(node -> node.views == 1);
    assertThat(rank(4).parent).isIn(rank(1), rank(2), rank(3));
    assertThat(parents().subList(5, 8)).containsOnly(4);
  }

  @Test
  void aSiteThatLosesItsHeadHasOneFarLinkByTheTimeOfTheNextView() {
    form();
    rank(4).kill();
    for (int step = 0; step < 100 && rank(7).views == 1; step++) {
      camp.chat(50 * MS);
    }
    camp.chat(100 * MS);

    assertThat(rank(7).viewSize).isEqualTo(7);
    assertThat(parents().subList(5, 8)).containsExactly(0, 5, 5);
  }

  @Test
  void afterASplitTheWorseRootMovesItsWholeTreeUnderTheBetter() {
    form();
    separateSitesBut(NONE, NONE);
    camp.chat(Promised.SPLIT_US);
    assertThat(camp.nodes).allMatch(node -> node.viewSize == 4);

    camp.network.heal();
    camp.chat(Promised.HEAL_US);
    assertThat(camp.nodes).allMatch(node -> node.viewSize == 8);
    assertThat(parents()).isEqualTo(IDEAL);
    assertThat(camp.nodes.subList(5, 8)).allMatch(node -> node.asked.isEmpty());
  }

  @Test
  void twoTreesMergeUnderTheBetterRootThoughOnlyTheirLeavesCanMeet() {
    form();
    separateSitesBut(NONE, NONE);
    camp.chat(Promised.SPLIT_US);
    assertThat(camp.nodes).allMatch(node -> node.viewSize == 4);

    camp.network.heal();
    separateSitesBut(3, 7);
    camp.chat(Promised.HEAL_US);
    assertThat(camp.nodes).allMatch(node -> node.viewSize == 8);
    assertThat(rank(7).parent).isEqualTo(rank(3));
    assertThat(rank(4).parent).isEqualTo(rank(7));
  }

  /** Views are counted from the one that lists everybody. */
  private void form() {
    camp.nodes.forEach(Node::join);
    camp.chat(Promised.HEAL_US);
    assertThat(parents()).isEqualTo(IDEAL);
    for (Node node : camp.nodes) {
      node.views = 1;
      node.asked.clear();
    }
  }

  private void separateSitesBut(int keptOne, int keptOther) {
    for (int one = 0; one < 4; one++) {
      for (int other = 4; other < 8; other++) {
        if (one != keptOne || other != keptOther) {
          camp.cut(rank(one), rank(other));
        }
      }
    }
  }

  private Node rank(int place) {
    return camp.nodes.get(place);
  }

  private List<Integer> parents() {
    return camp.nodes.stream().map(node -> camp.nodes.indexOf(node.parent)).toList();
  }
}
