package harrow.protocol.field;

import static harrow.protocol.field.Field.GROUP;
import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.protocol.station.Promised.HEAL_US;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Event;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Members that reach some of the others only through their neighbours. */
class LineTest {
  private final Field field = new Field(1);

  @Test
  void aLeaveInACalmGroupIsConfirmed() {
    leaveAfterFades(0);
  }

  @Test
  void soItIsAfterTheLongestPromisedFade() {
    leaveAfterFades(500 * MS);
  }

  @Test
  void evenLongAfterAFade() {
    leaveAfterFades(700 * MS);
  }

  @Test
  void fourThatAllHearEachOtherHealInTime() {
    healWithReach(3);
  }

  @Test
  void soDoFourInALine() {
    healWithReach(1);
  }

  private void leaveAfterFades(long fadeUs) {
    List<Machine> all = IntStream.range(0, 5).mapToObj(i -> field.add("n" + i, "camp")).toList();
    field.broadcasts = true;
    field.cut((one, other) -> all.indexOf(one) < 2 && all.indexOf(other) > 2);
    all.forEach(each -> each.start().join(GROUP));
    Machine leaver = all.getLast();
    int harmless = 0;
    for (int faded : List.of(1, 0, 3, 1, 0, 3)) {
      field.awaitView(HEAL_US, all);
      field.run(4 * SECOND);
      int views = leaver.viewsInstalled;
      all.get(faded).freeze(true);
      field.run(fadeUs);
      all.get(faded).freeze(false);
      field.run(12 * SECOND);
      harmless += leaver.viewsInstalled == views ? 1 : 0;

      leaver.forgetEvents();
      leaver.leave(GROUP);
      field.await(HEAL_US, "it has left", () -> !leaver.all(Event.Left.class).isEmpty());

      assertThat(leaver.all(Event.Left.class))
          .as("confirmed after a fade")
          .allMatch(Event.Left::confirmed);
      leaver.join(GROUP);
    }
    // A pause beyond the promised fade may end the view, and then leaves nothing to test.
    assertThat(harmless)
        .as("fades that the view outlasts")
        .isGreaterThan(fadeUs <= 500 * MS ? 5 : 3);
  }

  /** After the heal each hears those within so many places of it. A fifth is off. */
  private void healWithReach(int places) {
    field.farUs = 300 * MS;
    List<Machine> all = IntStream.range(0, 5).mapToObj(i -> field.add("n" + i, "s" + i)).toList();
    for (int i = 0; i < all.size(); i++) {
      all.get(i).start(all.subList(0, i).toArray(Machine[]::new)).join(GROUP);
    }
    field.run(30 * SECOND);
    field.awaitView(0, all);
    all.getLast().kill();
    List<Machine> four = all.subList(0, 4);
    field.awaitView(HEAL_US, four);
    field.cut((_, _) -> true);
    field.run(15 * SECOND);

    long healedUs = field.nowUs();
    field.cut((one, other) -> Math.abs(all.indexOf(one) - all.indexOf(other)) > places);
    field.awaitView(6 * HEAL_US, four);

    assertThat((field.nowUs() - healedUs) / MS)
        .as("ms until the heal")
        .isLessThanOrEqualTo(HEAL_US / MS);
  }
}
