package harrow.protocol.field;

import static harrow.protocol.field.Field.GROUP;
import static harrow.protocol.field.Field.MINUTE;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.protocol.station.Promised.HEAL_US;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Address;
import harrow.protocol.api.Memory;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** D9: the machines of a local network know no address, or all get new ones at once. */
class NewRouterTest {
  private final Field field = new Field(1);
  private final List<byte[]> knocks = new ArrayList<>();

  NewRouterTest() {
    field.broadcasts = true;
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 12})
  void theyMeetAgain(int count) {
    List<Machine> members = field.group(1, count);

    members.forEach(Machine::move);

    field.run(HEAL_US);
    field.awaitView(0, members);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 12, 30})
  void newNodesMeetWithinFiveSecondsWithNoPeerGiven(int count) {
    for (int i = 0; i < count; i++) {
      recordKnocks(field.add("n" + i, "site-0").start().join(GROUP));
    }

    field.awaitView(5 * SECOND, field.machines);

    assertThat(knocks).as("too short for a name or a group").allMatch(knock -> knock.length == 17);
  }

  /** What its programs sent in a view of one would be confirmed, and reach nobody. */
  @Test
  void aNewNodeLooksForTheOthersBeforeItsFirstView() {
    field.group(1, 2);
    Machine newcomer = field.add("new", "site-0").start().join(GROUP);

    field.awaitView(5 * SECOND, field.machines);

    assertThat(newcomer.viewsInstalled).isOne();
  }

  @Test
  void soDoTwoTeamsThatHaveNeverHeardOfEachOther() {
    List<Machine> all = field.machines;
    field.cut((one, other) -> all.indexOf(one) / 3 != all.indexOf(other) / 3);
    for (int i = 0; i < 6; i++) {
      field.add("n" + i, "site-0").start().join(GROUP);
    }
    field.run(MINUTE);
    field.awaitView(0, all.subList(0, 3));

    field.heal();

    field.awaitView(5 * SECOND, all);
  }

  @Test
  void evenIfTheyWereOffMeanwhile() {
    List<Machine> members = field.group(1, 3);

    members.forEach(Machine::move);
    members.forEach(node -> node.start().join(GROUP));

    field.awaitView(HEAL_US, members);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 8, 70})
  void orIfTwoGetEachOthersAddress(int offlineSeconds) {
    List<Machine> pair = field.group(1, 2);
    field.cut((_, _) -> true);
    field.run(offlineSeconds * SECOND);

    pair.getFirst().swapAddressesWith(pair.getLast());
    field.heal();

    field.run(HEAL_US);
    field.awaitView(0, pair);
  }

  /** A node that starts drops its own address from its peers, and these have no other. */
  @Test
  void orBoth() {
    List<Machine> pair = field.group(1, 2);

    pair.getFirst().swapAddressesWith(pair.getLast());
    for (Machine node : pair) {
      node.disk = new Memory(List.of(), List.of(), node.disk.names());
      node.start().join(GROUP);
    }

    field.awaitView(HEAL_US, pair);
  }

  @Test
  void knocksAreRareAndOnlyWhileSomebodyIsMissing() {
    List<Machine> members = field.group(1, 6);
    members.getFirst().engine().seek(field.nowUs(), members.get(1).address());
    members.forEach(this::recordKnocks);
    field.run(MINUTE);
    assertThat(knocks).isEmpty();

    members.getLast().kill();
    field.run(MINUTE);
    knocks.clear();
    field.run(MINUTE);

    assertThat(knocks).hasSizeBetween(1, 21).allMatch(knock -> knock.length == 17);
  }

  @Test
  void aStrangerWhoReplaysOneIsNotDialled() {
    List<Machine> pair = field.group(1, 2);
    recordKnocks(pair.getFirst());
    field.cut((_, _) -> true);
    field.run(MINUTE);
    Address stranger = field.newAddress("site-0");
    List<Address> sentTo = new ArrayList<>();
    pair.getLast().tap = (to, _) -> sentTo.add(to);

    pair.getLast().receive(stranger, knocks.getLast());

    field.run(MINUTE);
    assertThat(sentTo).doesNotContain(stranger);
  }

  private void recordKnocks(Machine node) {
    node.tap =
        (to, bytes) -> {
          if (to.equals(node.network().broadcast())) {
            knocks.add(bytes);
          }
        };
  }
}
