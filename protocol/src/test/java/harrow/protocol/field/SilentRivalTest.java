package harrow.protocol.field;

import static harrow.protocol.field.Field.GROUP;
import static harrow.protocol.field.Field.MINUTE;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.protocol.station.Promised.HEAL_US;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** T11: all name a hub that is not in the group, and two roots cannot reach each other (B158). */
class SilentRivalTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void aNewcomerThatReachesOnlyOneMemberJoins(int seed) {
    Field field = new Field(seed);
    Machine hub = field.add("hub", "hub").start();
    List<Machine> members = new ArrayList<>();
    for (int i = 0; i < 6; i++) {
      members.add(field.add("n" + i, "site-" + i / 2).start(hub).join(GROUP));
    }
    field.run(2 * MINUTE + 3 * seed * SECOND);
    field.awaitView(0, members);
    Machine inRange = members.stream().max(Comparator.comparingLong(Machine::rank)).orElseThrow();
    Machine laptop = field.add("laptop", "road-" + seed);
    field.cut((one, other) -> one == laptop && other != hub && other != inRange);

    members.add(laptop.start(hub).join(GROUP));

    field.awaitView(HEAL_US, members);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 6, 9, 12, 15, 18})
  void theyMeetSoonAfterAHeal(int laterS) {
    Field field = new Field(1);
    Machine hub = field.add("hub", "hub").start();
    List<Machine> two = List.of(field.add("ana", "site-0"), field.add("ben", "site-1"));
    two.forEach(member -> member.start(hub).join(GROUP));
    field.awaitView(HEAL_US, two);
    two.getLast().leave(GROUP);
    field.run(HEAL_US);
    field.cut((one, other) -> two.contains(one) && two.contains(other));
    two.getLast().join(GROUP);
    field.run(MINUTE + laterS * SECOND);

    field.heal();

    field.awaitView(HEAL_US, two);
  }
}
