package harrow.protocol.overlay;

import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Result;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** T16, in three sites of three that keep talking. */
class FlapsTest {
  private final Camp camp = new Camp(3, 3);
  private final Camp.Node root = camp.nodes.getFirst();

  @BeforeEach
  void form() {
    camp.formOnLocalNetwork();
    camp.chat(SECOND);
  }

  @Test
  void aRootThatWasCutOffOnceLeadsAgain() {
    flap(List.of(root));

    assertThat(isSequencer(root)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void afterTwoCutsTheNextCostTheOthersNoOutcomeAndNoFurtherView(int cutOff) {
    List<Camp.Node> side = camp.nodes.subList(0, cutOff);
    List<Camp.Node> others = camp.nodes.subList(cutOff, 9);
    flap(side);
    flap(side);
    others.forEach(Camp.Node::forgetEvents);
    int views = others.getFirst().views;

    flap(side);
    flap(side);

    assertThat(others).anyMatch(FlapsTest::isSequencer);
    assertThat(others.getFirst().views).isEqualTo(views + 4);
    assertThat(others)
        .flatMap(Camp.Node::results)
        .isNotEmpty()
        .noneMatch(Result.Unknown.class::isInstance);
  }

  @Test
  void aHeadThatFlapsForwardsNoMoreUntilItHasLongBeenWell() {
    Camp.Node head = camp.nodes.get(3);
    flap(List.of(head));
    assertThat(head.children()).hasSize(2);

    flap(List.of(head));
    assertThat(head.children()).isEmpty();

    camp.network.run(120 * SECOND);
    flap(List.of(camp.nodes.getLast()));
    assertThat(head.children()).hasSize(2);
  }

  @Test
  void aRootThatHasRecoveredDoesNotTakeItsPlaceBack() {
    flap(List.of(root));
    flap(List.of(root));
    camp.network.run(120 * SECOND);
    int views = root.views;

    flap(List.of(camp.nodes.getLast()));

    assertThat(isSequencer(root)).isFalse();
    assertThat(root.views).isEqualTo(views + 2);
  }

  /** It answered the early call at its old rank, and so displaced the root of its side. */
  @Test
  void norDoesAHeadWhenItsSiteIsCutOff() {
    Camp.Node head = camp.nodes.get(3);
    flap(List.of(head));
    flap(List.of(head));
    camp.network.run(120 * SECOND);
    camp.chat(5 * SECOND);
    int views = head.views;

    flap(camp.nodes.subList(3, 6));

    assertThat(head.views).isEqualTo(views + 2);
  }

  private void flap(List<Camp.Node> side) {
    for (Camp.Node other : camp.nodes) {
      if (!side.contains(other)) {
        side.forEach(each -> camp.cut(each, other));
      }
    }
    camp.chat(4 * SECOND);
    camp.network.heal();
    camp.chat(5 * SECOND);
    assertThat(camp.nodes).allMatch(node -> node.viewSize == 9);
  }

  private static boolean isSequencer(Camp.Node node) {
    return node.internals().view(Camp.GROUP).isSequencer();
  }
}
