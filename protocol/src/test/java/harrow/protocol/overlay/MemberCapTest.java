package harrow.protocol.overlay;

import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Event;
import harrow.protocol.api.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** T14, among six nodes whose views have room for five. */
class MemberCapTest {
  private static final int CAP = 5;

  private final Camp camp = new Camp(2, 3);
  private final List<Camp.Node> members = new ArrayList<>(camp.nodes);

  /** The joiner would be the root, a child of the root, a head, and a child of a head. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2, 3, 4})
  void aJoinerOfAFullGroupEndsNoViewAndGetsInWhenThereIsRoom(int rank) {
    Camp.Node joiner = members.remove(rank);
    form();

    joiner.join();
    camp.chat(12 * SECOND);
    camp.network.run(SECOND);
    assertThat(joiner.foundGroupFull).isTrue();
    for (Camp.Node node : members) {
      assertThat(node.all(Event.Rekeying.class)).isEmpty();
      assertThat(node.results().stream().filter(Result.Stable.class::isInstance).count())
          .isEqualTo(120);
    }

    members.getLast().leave(Camp.GROUP);
    camp.network.await(10 * SECOND, "the joiner is in", () -> joiner.viewSize == CAP);
  }

  /** Rarely the second comes just after the root has counted, which costs another roll call. */
  @Test
  void ofTwoThatComeTogetherForTheLastPlaceOneGetsIt() {
    assertThat(
            IntStream.range(0, 3).map(i -> new MemberCapTest().rollCallsForTwo(i * SECOND)).sum())
        .as("roll calls in three such races")
        .isBetween(3, 4);
  }

  private int rollCallsForTwo(long afterUs) {
    List<Camp.Node> joiners = List.of(members.remove(5), members.remove(2));
    form();
    camp.network.run(afterUs);

    joiners.forEach(Camp.Node::join);
    camp.network.run(60 * SECOND);
    assertThat(joiners).extracting(joiner -> joiner.viewSize).containsOnlyOnce(CAP);
    for (Camp.Node node : members) {
      assertThat(node.all(Event.View.class))
          .hasSizeBetween(1, 2)
          .allMatch(view -> view.movedWith().size() == members.size());
      assertThat(node.viewSize).isEqualTo(CAP);
    }
    return members.stream()
        .mapToInt(node -> node.all(Event.Rekeying.class).size())
        .max()
        .orElseThrow();
  }

  private void form() {
    camp.nodes.forEach(node -> node.internals().station().maxMembers = CAP);
    members.forEach(Camp.Node::join);
    camp.network.run(12 * SECOND);
    assertThat(members).allMatch(node -> node.viewSize == members.size());
    members.forEach(Camp.Node::forgetEvents);
  }
}
