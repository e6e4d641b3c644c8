package harrow.protocol.field;

import static harrow.protocol.field.Field.GROUP;
import static harrow.protocol.field.Field.MINUTE;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.protocol.station.Promised.HEAL_US;
import static harrow.protocol.station.Promised.LEAST_UPLINK_RATE;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Address;
import harrow.protocol.session.Dials;
import harrow.testing.OpenBug;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** S10: a stranger's packets come down a fat link, and the replies would go up a thin one. */
class RepliesTest {
  private static final int IP_AND_UDP_BYTES = 28;

  private final Field field = new Field(1);
  private final List<Machine> members = field.group(2, 1);
  private final Machine thin = members.getLast();

  RepliesTest() {
    thin.uplinkRate = (int) LEAST_UPLINK_RATE;
    thin.uplinkQueueUs = SECOND;
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 100})
  void cookiesLeaveRoomForTheGroup(int machines) {
    assertThatThereIsRoomAmid(bareHeader(), machines);
  }

  @Test
  void soDoTheResponsesToARecordedDialOnceTheLimitIsKnown() {
    flood(bareHeader(), 1, 30 * SECOND);
    talk(30);

    assertThatThereIsRoomAmid(recordedDial(), 1);
  }

  @Test
  void evenIfItComesFromManyMachines() {
    assertThatThereIsRoomAmid(recordedDial(), 100);
  }

  @Test
  void norDoesTheStartOfAFloodEndAView() {
    int views = thin.viewsInstalled;
    flood(recordedDial(), 1, MINUTE);
    talk(30);

    assertThat(thin.viewsInstalled - views).as("views since the flood began").isZero();
  }

  @Test
  void aNewcomerIsAnsweredMeanwhile() {
    flood(bareHeader(), 1, 2 * MINUTE);
    field.run(MINUTE);

    field.add("newcomer", "elsewhere").start(thin).join(GROUP);

    field.awaitView(HEAL_US, field.machines);
  }

  @Test
  void soAreMostRequestsForACookie() {
    assertThatMostAreAnsweredAmidAFloodFrom(1);
  }

  @Test
  void evenIfTwoMachinesFlood() {
    assertThatMostAreAnsweredAmidAFloodFrom(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 50})
  void orSomeDozens(int machines) {
    assertThatMostAreAnsweredAmidAFloodFrom(machines);
  }

  @Test
  void allAreAnsweredAmidAStrangersFloodFromAThousand() {
    flood(_ -> junk(), 1000, 2 * MINUTE);
    flood(recordedDial(), 1000, 2 * MINUTE);

    assertThat(answeredOfForty()).isEqualTo(40);
  }

  /** Each of those asks as seldom as an honest machine does. */
  @Test
  @OpenBug(id = "B117", failsWith = "honest requests that were answered")
  void andMostAmidThatOfARevokedDevice() {
    assertThatMostAreAnsweredAmidAFloodFrom(1000);
  }

  private void assertThatMostAreAnsweredAmidAFloodFrom(int machines) {
    flood(bareHeader(), machines, 2 * MINUTE);

    assertThat(answeredOfForty()).as("honest requests that were answered, of 40").isGreaterThan(20);
  }

  private long answeredOfForty() {
    talk(60);
    List<Address> answered = new ArrayList<>();
    thin.tap = (to, _) -> answered.add(to);
    for (int i = 0; i < 40; i++) {
      thin.receive(Address.v4(0x0c000001 + i, 7401), bareHeader().apply(-1 - i));
      talk(1);
      field.run(137);
    }

    return answered.stream().filter(to -> to.port() == 7401).count();
  }

  /** For longer than congestion is remembered. */
  private void assertThatThereIsRoomAmid(IntFunction<byte[]> packet, int machines) {
    flood(packet, machines, 4 * MINUTE);
    talk(30);
    long[] bytes = {0};
    thin.tap =
        (to, datagram) ->
            bytes[0] +=
                to.equals(members.getFirst().address()) ? 0 : datagram.length + IP_AND_UDP_BYTES;
    int views = thin.viewsInstalled;
    int unstable = thin.sendsNotStable;
    talk(180);
    field.run(SECOND);

    assertThat(bytes[0] / 180)
        .as("bytes a second to the stranger")
        .isLessThan((long) LEAST_UPLINK_RATE / 2);
    assertThat(thin.viewsInstalled).isEqualTo(views);
    assertThat(thin.sendsNotStable).isLessThanOrEqualTo(unstable);
  }

  private void talk(int seconds) {
    for (int i = 0; i < seconds; i++) {
      thin.send();
      field.run(SECOND);
    }
  }

  private void flood(IntFunction<byte[]> packets, int machines, long forUs) {
    for (int i = 0; i * 2500L < forUs; i++) {
      Address from = Address.v4(0x0b000001 + i % machines, 7400);
      byte[] packet = packets.apply(i);
      field.at(field.nowUs() + i * 2500L, () -> thin.receive(from, packet));
    }
  }

  /** Each has a new tag, which takes the files of a device, if only a revoked one. */
  private IntFunction<byte[]> bareHeader() {
    return stamp -> Dials.repeat(field.authority.authority(), junk(), stamp);
  }

  private static byte[] junk() {
    byte[] junk = new byte[29];
    junk[0] = 5;
    return junk;
  }

  private IntFunction<byte[]> recordedDial() {
    List<byte[]> sent = new ArrayList<>();
    Machine dialler = field.add("dialler", "elsewhere");
    dialler.tap = (_, datagram) -> sent.add(datagram);
    dialler.start(field.add("nobody", "elsewhere"));
    field.run(SECOND);
    dialler.kill();
    return _ -> sent.getFirst();
  }
}
