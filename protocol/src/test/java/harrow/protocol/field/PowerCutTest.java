package harrow.protocol.field;

import static harrow.protocol.field.Field.GROUP;
import static harrow.protocol.field.Field.MINUTE;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.protocol.station.Promised.HEAL_US;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Whereabouts;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** D13: routed sites all lose power, and only some machines return. */
class PowerCutTest {
  private final Field field = new Field(1);

  @ParameterizedTest
  @ValueSource(ints = {9, 40})
  void twoThatWereNeverNeighboursMeet(int sites) {
    List<Machine> members = field.group(sites, 1);
    members.forEach(Machine::kill);
    List<Machine> pair = strangersAmong(members);

    pair.forEach(each -> each.start(members.getFirst()).join(GROUP));

    field.awaitView(2 * HEAL_US, pair);
  }

  @Test
  void theyAlsoMeetWhenTheirRoutersReturnLater() {
    List<Machine> members = field.group(9, 1);
    members.forEach(Machine::kill);
    List<Machine> pair = strangersAmong(members);
    field.cut((_, _) -> true);
    pair.forEach(each -> each.start(members.getFirst()).join(GROUP));
    field.run(2 * MINUTE);

    field.cut((_, _) -> false);

    field.awaitView(HEAL_US, pair);
  }

  @Test
  void aRunAloneForgetsNobody() {
    List<Machine> members = field.group(4, 1);
    members.forEach(Machine::kill);

    Machine alone = members.getLast().start().join(GROUP);
    field.run(MINUTE);

    assertThat(alone.disk.members())
        .extracting(Whereabouts::name)
        .containsExactlyInAnyOrder("n0", "n1", "n2");
  }

  @Test
  void aMemberThatHasMovedIsKeptAtItsNewAddress() {
    List<Machine> members = field.group(4, 1);
    Machine mover = members.getLast();
    mover.move();

    mover.start(members.getFirst()).join(GROUP);
    field.run(30 * SECOND);

    assertThat(members.get(1).disk.members())
        .filteredOn(each -> each.name().equals(mover.name))
        .extracting(Whereabouts::address)
        .containsExactly(mover.address());
  }

  private static List<Machine> strangersAmong(List<Machine> members) {
    List<Machine> unseeded = members.subList(1, members.size());
    return unseeded.stream()
        .flatMap(one ->
            unseeded.stream()
                .filter(other -> other != one && !knows(one, other) && !knows(other, one))
                .map(other -> List.of(one, other)))
        .findFirst()
        .orElseThrow();
  }

  private static boolean knows(Machine one, Machine other) {
    return one.disk.peers().contains(other.address());
  }
}
