package harrow.protocol.field;

import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Address;
import harrow.protocol.api.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a node says of devices that are revoked. */
class StatusTest {
  private final Field field = new Field(1);

  @Test
  void whereANameOnceLedIsForgotten() {
    Field world = new Field(1);
    Machine hq = world.add("hq", "west").start();
    Machine node = world.add("ana", "east").start();
    Address former = world.newAddress("west");
    node.engine().seek(world.nowUs(), former);
    node.engine().seek(world.nowUs(), hq.address());
    node.engine().forget(former);
    world.run(Field.MINUTE);

    assertThat(node.status().peers()).as("the addresses in its status").hasSize(1);
  }

  @Test
  void aNamesOtherAddressIsMissedOnlyWhileNoneAnswers() {
    Field world = new Field(1);
    Machine hq = world.add("hq", "west").start();
    Machine node = world.add("ana", "east").start();
    node.engine().seek(world.nowUs(), world.newAddress("west"), hq.address());
    world.run(Field.MINUTE);
    assertThat(node.status().peers()).extracting(peer -> peer.name()).containsExactly("hq");

    hq.kill();
    world.run(2 * Field.MINUTE);
    assertThat(node.status().peers()).extracting(peer -> peer.name()).contains("");
  }

  @Test
  void aSecondNodeOfThatNameLooksAlikeAndIsStillListedAsGiven() {
    Machine hq = field.add("hq", "west").start();
    Machine spare = field.add("spare", "west").start();
    spare.kill();
    Machine node = field.add("ana", "east").start();
    node.engine().seek(field.nowUs(), spare.address(), hq.address());
    field.run(Field.MINUTE);

    assertThat(node.status().peers()).extracting(peer -> peer.name()).containsExactly("hq");
    assertThat(node.status().givenPeers())
        .as("what netcheck calls unknown")
        .contains(spare.address());
  }

  @Test
  void aRevokedNodeDoesNotCallItsPeerRevokedNorADeadOneAnswering() {
    Machine ana = field.add("ana", "here").start();
    Machine ben = field.add("ben", "here");
    ana.revoke(ben);
    ben.start(ana);
    field.run(SECOND);
    assertThat(reaches(ben)).containsExactly("REFUSES_US");
    assertThat(reaches(ana)).containsExactly("REVOKED");

    ben.kill();
    field.run(SECOND);
    ana.engine().probe(field.nowUs(), 1, ben.address());
    field.run(3 * SECOND);
    assertThat(reaches(ana)).containsExactly("NO_ANSWER");
  }

  @Test
  void aRefusalThatIsNotRepeatedIsForgotten() {
    Machine ana = field.add("ana", "here").start();
    Machine ben = field.add("ben", "here");
    ana.revoke(ben);
    ben.start(ana);
    field.run(SECOND);
    ben.kill();
    field.run(3 * Field.MINUTE);
    assertThat(reaches(ana)).containsExactly("NO_ANSWER");
  }

  @Test
  void aDeviceThatIsRevokedIsNoLongerMissing() {
    List<Machine> rest = field.group(1, 3);
    Machine lost = rest.removeLast();
    lost.kill();
    rest.forEach(Machine::send);
    field.awaitView(Field.MINUTE, rest);
    Machine ana = rest.getFirst();
    assertThat(ana.status().groups().getFirst().missing()).containsExactly(lost.name);

    ana.revoke(lost);
    assertThat(ana.status().groups().getFirst().missing()).isEmpty();
  }

  @Test
  void aMemberThatJoinsDuringASplitIsToldWhoIsMissing() {
    List<Machine> rest = field.group(1, 3);
    Machine lost = rest.removeLast();
    lost.kill();
    rest.forEach(Machine::send);
    field.run(10 * SECOND);
    Machine newcomer = field.add("newcomer", "here").start(rest.getFirst()).join(Field.GROUP);
    field.run(10 * SECOND);
    assertThat(newcomer.status().groups().getFirst().members()).hasSize(3);
    assertThat(newcomer.status().groups().getFirst().missing())
        .as("missing at the newcomer")
        .containsExactly(lost.name);
  }

  @Test
  void theOldAddressOfAPeerThatHasMovedIsNotListedAfterARestart() {
    assertThat(reachesAfterARestart(true)).isNotEmpty().doesNotContain("NO_ANSWER");
  }

  @Test
  void butThatOfOneThatIsGoneIs() {
    assertThat(reachesAfterARestart(false)).contains("NO_ANSWER");
  }

  @Test
  void aSilentAddressThatWasOnlyProbedIsListedOnlyWhileItIs() {
    Machine ana = field.add("ana", "here").start();
    ana.engine().probe(field.nowUs(), 1, field.newAddress("here"));
    field.run(3 * SECOND);
    assertThat(reaches(ana)).containsExactly("NO_ANSWER");
    field.run(2 * SECOND);
    assertThat(reaches(ana)).isEmpty();
  }

  @Test
  void aPeersSecondAddressAnswersAProbeForAsLongAsThePeerHasIt() {
    Machine ben = field.add("ben", "here").start();
    Address other = ben.address();
    ben.dock();
    Machine ana = field.add("ana", "here").start(ben);
    field.run(SECOND);
    assertThat(probed(ana, other))
        .filteredOn(peer -> peer.address().equals(other))
        .map(peer -> peer.name() + " " + peer.reach())
        .containsExactly("ben UP");

    ben.undock();
    assertThat(probed(ana, other))
        .filteredOn(peer -> peer.address().equals(other))
        .map(Status.Peer::reach)
        .containsExactly(Status.Reach.NO_ANSWER);
  }

  /** Whichever is the hub, so that in some case the group itself has no need of the link. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void aMemberThatHasMovedIsProbedWhereItsViewSaysItIs(int turn) {
    List<Machine> all =
        new ArrayList<>(
            Stream.of("ana", "ben", "cho").map(name -> field.add(name, "here")).toList());
    Machine hub = all.remove(turn % 3).start();
    Machine asker = all.remove(turn / 3).start(hub);
    Machine mover = all.getFirst().start(hub);
    Address old = mover.address();
    List<Machine> three = List.of(hub, asker, mover);
    three.forEach(machine -> machine.join(Field.GROUP));
    field.run(10 * SECOND);
    probed(asker, old);
    three.forEach(machine -> machine.deaf = true);
    three.forEach(Machine::move);
    field.run(6 * SECOND);
    three.forEach(machine -> machine.deaf = false);
    // Nothing else may bring the two together.
    field.cut((one, other) -> one.equals(asker) && other.equals(mover));
    probed(asker, hub.address());
    probed(mover, hub.address());
    field.run(15 * SECOND);
    // As netcheck does.
    Address known =
        asker.status().peers().stream()
            .filter(peer -> peer.name().equals(mover.name))
            .findAny()
            .orElseThrow()
            .address();
    assertThat(known).isEqualTo(old);
    field.cut((_, _) -> false);
    assertThat(probed(asker, known))
        .filteredOn(peer -> peer.name().equals(mover.name))
        .map(Status.Peer::reach)
        .containsExactly(Status.Reach.UP);
  }

  private List<Status.Peer> probed(Machine machine, Address address) {
    machine.engine().probe(field.nowUs(), 1, address);
    field.run(3 * SECOND);
    List<Status.Peer> peers = machine.status().peers();
    field.run(3 * SECOND);
    return peers;
  }

  private List<String> reachesAfterARestart(boolean comesBack) {
    Machine ben = field.add("ben", "here").start().join(Field.GROUP);
    Machine cho = field.add("cho", "here").start(ben).join(Field.GROUP);
    field.run(Field.MINUTE);
    cho.kill();
    cho.move();
    if (comesBack) {
      cho.start(ben).join(Field.GROUP);
    }
    field.run(Field.MINUTE);
    ben.start().join(Field.GROUP);
    field.run(5 * Field.MINUTE);
    return reaches(ben);
  }

  @Test
  void aPeerThatWasMetAndIsThenRefusedIsListedOnce() {
    List<Machine> both = field.group(1, 2);
    Machine ana = both.getFirst();
    Machine ben = both.getLast();
    ana.revoke(ben);
    for (int i = 0; i < 20; i++) {
      ben.engine().probe(field.nowUs(), 1, ana.address());
      field.run(SECOND);
    }
    assertThat(reaches(ben)).containsExactly("REFUSES_US");
    assertThat(ben.status().peers().getFirst().name()).isEqualTo(ana.name);
    assertThat(reaches(ana)).containsExactly("REVOKED");
  }

  private static List<String> reaches(Machine machine) {
    return machine.status().peers().stream().map(Status.Peer::reach).map(Enum::name).toList();
  }
}
