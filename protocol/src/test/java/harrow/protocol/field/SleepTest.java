package harrow.protocol.field;

import static harrow.protocol.field.Field.MINUTE;
import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Promised.HEAL_US;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Result;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A machine's clock stands still while it sleeps, and its peers' clocks do not. */
class SleepTest {
  private final Field field = new Field(1);

  /** Headers' stamps wrap in 36 minutes, so after half of that every new one looks old. */
  @ParameterizedTest
  @ValueSource(ints = {15, 19, 35, 60})
  void aSleepOfSoManyMinutesCostsOneMerge(int minutes) {
    List<Machine> members = field.group(1, 3);
    members.getLast().sleep();
    field.run(minutes * MINUTE);
    members.getLast().wake();
    field.awaitView(HEAL_US, members);
    int views = members.getFirst().viewsInstalled;

    field.run(MINUTE);

    assertThat(members.getFirst().viewsInstalled).isEqualTo(views);
  }

  /** B544: here the nodes know how long they were suspended. */
  @Test
  void nothingGoesOutUnderTheKeyOfTheNightBefore() {
    List<Machine> members = field.group(1, 3);
    String old = members.getFirst().view().view();
    members.forEach(member -> member.freeze(true));
    field.run(600 * MINUTE);

    members.forEach(member -> member.freeze(false));
    members.forEach(Machine::send);
    field.run(HEAL_US);

    assertThat(members)
        .flatMap(Machine::results)
        .hasSize(3)
        .allMatch(result -> result instanceof Result.Stable stable && !stable.view().equals(old));
    assertThat(members).allMatch(member -> member.heard().size() == 3);
  }

  /** The two clocks then differ by more than they did, which looks like a delay on one way. */
  @Test
  void aSleepIsNotTakenForAQueue() {
    List<Machine> pair = field.group(2, 1);
    pair.getLast().sleep();
    field.run(MINUTE);
    pair.getLast().wake();
    field.awaitView(HEAL_US, pair);

    for (int i = 0; i < 200; i++) {
      pair.forEach(Machine::send);
      field.run(100 * MS);
      assertThat(pair).as("stable within a second").allMatch(node -> node.sendsNotStable <= 10);
    }

    assertThat(pair).noneMatch(node -> node.status().site().congested());
  }
}
