package harrow.protocol.field;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Address;
import harrow.protocol.api.Protocol;
import harrow.protocol.api.Status;
import harrow.protocol.api.Status.Reach;
import harrow.protocol.station.Promised;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a node sends and says while netcheck asks it to probe. */
class NetcheckTest {
  private final Field field = new Field(1);

  @Test
  void aCheckOfManyFarPeersDoesNotFillAThinUplink() {
    Machine[] far =
        Stream.iterate(0, i -> i + 1)
            .limit(24)
            .map(i -> field.add("hq" + i, "hq").start())
            .toArray(Machine[]::new);
    Machine ana = behindAThinUplink(far);

    check(ana, Stream.of(far).map(Machine::address).toList());
    assertThat(ana.status().peers()).hasSize(24).allMatch(peer -> peer.reach() == Reach.UP);

    field.run(4 * SECOND);
    assertThat(ana.longestQueueUs).isLessThan(SECOND);
  }

  @Test
  void deadAddressesNeitherFillTheUplinkNorKeepOthersFromBeingMeasured() {
    Machine ben = field.add("ben", "hq").start();
    Machine cho = field.add("cho", "hq").start();
    Machine ana = behindAThinUplink(ben, cho);
    List<Address> addresses = new ArrayList<>(List.of(ben.address(), cho.address()));
    Stream.generate(() -> field.newAddress("hq")).limit(8).forEach(addresses::add);

    check(ana, addresses);
    assertThat(ana.longestQueueUs).isLessThan(SECOND);
    assertThat(ana.status().peers())
        .filteredOn(peer -> peer.reach() == Reach.UP)
        .extracting(Status.Peer::packetBytes)
        .containsExactly(Protocol.MAX_DATAGRAM_BYTES, Protocol.MAX_DATAGRAM_BYTES);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPeerThatIsDeafFromItsStartIsOneWayUntilItHearsOrStops(boolean metBefore) {
    Machine ana = field.add("ana", "here").start();
    Machine eve = field.add("eve", "here");
    if (metBefore) {
      eve.start(ana);
      field.run(SECOND);
    }
    eve.deaf = true;
    eve.start(ana);
    field.run(Field.MINUTE);
    assertThat(check(ana, List.of(eve.address()))).contains(Reach.ONE_WAY).doesNotContain(Reach.UP);

    eve.kill();
    field.run(5 * SECOND);
    assertThat(check(ana, List.of(eve.address()))).containsOnly(Reach.NO_ANSWER);

    eve.deaf = false;
    eve.start(ana);
    assertThat(check(ana, List.of(eve.address()))).containsOnly(Reach.UP);
  }

  /** B1780: a quick second check was taken for the first, and repeated its size. */
  @Test
  void aCheckSoonAfterAnotherMeasuresThePathAgain() {
    Machine ben = field.add("ben", "hq").start();
    Machine ana = field.add("ana", "hq").start(ben);
    check(ana, List.of(ben.address()));
    assertThat(ana.status().peers().getFirst().packetBytes()).isEqualTo(1452);

    field.setMtu(1280);
    field.run(SECOND);
    check(ana, List.of(ben.address()));

    assertThat(ana.status().peers().getFirst().packetBytes()).isEqualTo(1232);
  }

  /** B2620: it was taken for the first. */
  @Test
  void aCheckThatFollowsAnotherAtOnceMeasuresThePathAgain() {
    Machine ben = field.add("ben", "hq").start();
    Machine ana = field.add("ana", "hq").start(ben);
    check(1, ana, List.of(ben.address()));
    assertThat(ana.status().peers().getFirst().packetBytes()).isEqualTo(1452);

    field.setMtu(1280);
    check(2, ana, List.of(ben.address()));

    assertThat(ana.status().peers().getFirst().packetBytes()).isEqualTo(1232);
  }

  @Test
  void twoChecksAtOnceDoNotKeepEachOtherFromMeasuring() {
    Machine ben = field.add("ben", "hq").start();
    Machine ana = field.add("ana", "hq").start(ben);
    field.setMtu(1280);

    for (int request = 0; request < 20; request++) {
      ana.engine().probe(field.nowUs(), request % 2, ben.address());
      field.run(100 * MS);
    }

    assertThat(ana.status().peers().getFirst().packetBytes()).isEqualTo(1232);
  }

  private Machine behindAThinUplink(Machine... peers) {
    Machine ana = field.add("ana", "valley");
    ana.uplinkRate = Promised.LEAST_UPLINK_RATE;
    ana.start(peers);
    field.run(5 * Field.MINUTE);
    ana.longestQueueUs = 0;
    return ana;
  }

  private List<Reach> check(Machine checker, List<Address> addresses) {
    return check(1, checker, addresses);
  }

  /** As the command does: probes for six seconds, and returns what was said in the last four. */
  private List<Reach> check(long asker, Machine checker, List<Address> addresses) {
    List<Reach> said = new ArrayList<>();
    for (int poll = 1; poll <= 30; poll++) {
      addresses.forEach(address -> checker.engine().probe(field.nowUs(), asker, address));
      field.run(200 * MS);
      if (poll > 10) {
        checker.status().peers().forEach(peer -> said.add(peer.reach()));
      }
    }
    return said;
  }
}
