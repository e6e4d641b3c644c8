package harrow.protocol.ordering;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.CertificateAuthority;
import harrow.crypto.Entropy;
import harrow.protocol.Engine;
import harrow.protocol.api.Address;
import harrow.protocol.api.Event;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Priority;
import harrow.protocol.api.Processors;
import harrow.protocol.api.Send;
import harrow.protocol.network.Network;
import harrow.protocol.network.Node;
import harrow.protocol.station.Agenda;
import harrow.testing.Draw;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** O20, in a group of two sites whose round trip is 120 ms. */
class RoundsTest {
  private static final String GROUP = "ops";
  private static final long STEP_US = 10 * MS;

  private final Network network = new Network(1, Network.Weather.calm(60 * MS));
  private final List<Member> members = new ArrayList<>();

  /** When each message was first delivered anywhere, which is when it was numbered. */
  private final Map<Long, Long> numberedUs = new HashMap<>();

  private Member sequencer;
  private long sent;

  @BeforeEach
  void form() {
    Entropy entropy = Entropy.seeded(Draw.seed(1));
    CertificateAuthority authority = CertificateAuthority.create(entropy);
    for (int i = 0; i < 2; i++) {
      Member member = new Member(Address.v4(10 << 24 | (i + 1), 7400));
      member.boot(
          new Engine.Settings(
              authority.issue("n" + i, List.of(GROUP), entropy),
              member.address(),
              "site" + i,
              members.stream().map(Member::address).toList(),
              List.of()),
          Entropy.seeded(entropy.nextLong()));
      member.engine().join(0, GROUP);
      members.add(member);
    }
    network.run(15 * SECOND);
    sequencer = members.getFirst();
    send(Priority.NORMAL, 8);
    network.run(SECOND);
    sequencer = members.stream().min(Comparator.comparingLong(each -> each.heardUs)).orElseThrow();
  }

  @Test
  void withRoomEverywhereEachMessageIsNumberedAtOnce() {
    talk(5 * SECOND);

    assertThat(roundsIn(2 * SECOND)).isEqualTo(200);
  }

  @Test
  void aChildUnderPressureIsSentTenBatchesASecond() {
    pressChild();

    assertThat(roundsIn(2 * SECOND)).isBetween(19L, 21L);
  }

  @Test
  void soIsAnyChildOfASequencerWhoseMachineIsHalfBusy() {
    sequencer.machineBusy = 0.5;
    talk(5 * SECOND);

    assertThat(roundsIn(2 * SECOND)).isBetween(19L, 21L);
  }

  @Test
  void butNotIfThatLeavesWholeCoresIdle() {
    sequencer.machineBusy = 0.5;
    sequencer.cores = 8;
    talk(5 * SECOND);

    assertThat(roundsIn(2 * SECOND)).isEqualTo(200);
  }

  @Test
  void urgentAndLongMessagesDoNotWaitForTheRound() {
    pressChild();

    for (int i = 0; i < 10; i++) {
      talk(3 * STEP_US);
      assertThat(waitOf(Priority.URGENT, 8)).isLessThanOrEqualTo(STEP_US);
      talk(3 * STEP_US);
      assertThat(waitOf(Priority.NORMAL, Envelopes.PIECE_BYTES)).isLessThanOrEqualTo(STEP_US);
      talk(SECOND);
    }
  }

  @Test
  void norDoesAMessageThatComesAlone() {
    pressChild();
    network.run(220 * MS);

    assertThat(waitOf(Priority.NORMAL, 8)).isLessThanOrEqualTo(STEP_US);
  }

  private void pressChild() {
    members.forEach(member -> member.isPressed = member != sequencer);
    talk(10 * SECOND);
  }

  private long roundsIn(long forUs) {
    long first = sent + 1;
    talk(forUs);
    network.run(SECOND);
    return LongStream.rangeClosed(first, sent).map(numberedUs::get).distinct().count();
  }

  private long waitOf(Priority priority, int bytes) {
    long sentUs = network.nowUs();
    send(priority, bytes);
    network.run(2 * STEP_US);
    return numberedUs.getOrDefault(sent, Agenda.NEVER) - sentUs;
  }

  private void talk(long forUs) {
    for (long leftUs = forUs; leftUs > 0; leftUs -= STEP_US) {
      send(Priority.NORMAL, 8);
      network.run(STEP_US);
      members.stream()
          .filter(member -> member.isPressed)
          .forEach(member -> member.engine().heldUp(network.nowUs(), MS));
    }
  }

  private void send(Priority priority, int bytes) {
    Payload payload = new Payload(ByteBuffer.allocate(bytes).putLong(++sent).array(), false);
    sequencer
        .engine()
        .send(network.nowUs(), GROUP, new Send(sent, 1, payload, 10_000, 0, priority, ""));
  }

  private final class Member extends Node {
    boolean isPressed;
    double machineBusy;
    int cores = 1;
    long heardUs;

    Member(Address address) {
      super(RoundsTest.this.network, "", address);
    }

    @Override
    public Processors processors() {
      return new Processors(0, true, cores, 1, isPressed ? 1 : machineBusy);
    }

    @Override
    public void emit(Event event) {
      super.emit(event);
      if (event instanceof Event.Message message) {
        heardUs = network.nowUs();
        numberedUs.putIfAbsent(ByteBuffer.wrap(message.payload().bytes()).getLong(), heardUs);
      }
    }
  }
}
