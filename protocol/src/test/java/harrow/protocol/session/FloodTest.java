package harrow.protocol.session;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Address;
import harrow.protocol.api.Counter;
import harrow.testing.OpenBug;
import java.util.Arrays;
import java.util.Collections;
import java.util.Random;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** Work is counted in responses, each of which stands for one round of public-key operations. */
class FloodTest {
  private final Devices devices = new Devices(1);
  private final Device ann = devices.enrol("ann");
  private final Device bob = devices.enrol("bob");
  private final Device eve = devices.enrol("eve");
  private int stamps;

  @Test
  void aStarvedNodeAnswersOnlyAFewDialsAtOnce() {
    bob.starved = true;
    for (int i = 0; i < 100; i++) {
      Device member = devices.enrol("member-" + i);
      bob.hear(0, member, member.dial(0, bob));
    }
    assertThat(bob.count(Counter.HANDSHAKES_SHED)).isEqualTo(100 - 32);

    bob.outbox.clear();
    ann.connect(100_000, bob);
    assertThat(bob.established).hasSize(1);
  }

  @Test
  void threeHundredHonestDialsAtOneInstantNeedNoCookie() {
    for (int i = 0; i < 300; i++) {
      devices.enrol("member-" + i).connect(0, bob);
    }
    assertThat(bob.established).hasSize(300);
    assertThat(bob.count(Counter.HANDSHAKES_SHED)).isZero();
  }

  @Test
  void fiftyThousandForgedInitiationsASecondCostBoundedWorkAndStopNobody() {
    Device old = devices.enrol("old");
    old.connect(0, bob);
    byte[] initiation = eve.dial(0, bob);
    Random random = new Random(1);
    int seconds = 20;
    int responses = 0;
    long dialUs = 2_000_000;
    long connectedUs = 0;
    for (long nowUs = 0; nowUs < seconds * 1_000_000L; nowUs += 20) {
      initiation[Packets.INITIATION_COOKIE] = (byte) random.nextInt(3);
      bob.hear(nowUs, Address.v4(random.nextInt(), 1 + random.nextInt(65_535)), tagged(initiation));
      if (!bob.outbox.isEmpty()) {
        byte[] reply = bob.take();
        assertThat(reply.length).isLessThanOrEqualTo(initiation.length);
        responses += reply[0] == Packets.RESPONSE ? 1 : 0;
      }
      if (ann.established.isEmpty() && nowUs >= dialUs) {
        dialUs += 30_000 + random.nextInt(1_000);
        ann.sessions.dial(nowUs, bob.address);
        exchange(nowUs + random.nextInt(20), ann, bob);
        connectedUs = nowUs;
      }
    }
    bob.hear(seconds * 1_000_000L, old, old.say("old"));

    assertThat(responses).isLessThanOrEqualTo(Gate.BURST + seconds * Gate.UNPROVEN_PER_SECOND);
    assertThat(bob.sessions.answersHeld()).isEqualTo(Responder.MAX_ANSWERS);
    assertThat(connectedUs).isLessThan(3_000_000);
    assertThat(bob.established).hasSize(2);
    assertThat(bob.heard).containsExactly("proof", "old");
  }

  @Test
  void aMachineThatProvesItsAddressGetsOnlyItsShare() {
    int responses = 0;
    for (int port = 1; port <= 2_000; port++) {
      Address from = new Address(eve.address.high(), eve.address.low(), port);
      byte[] reply = bob.hear(port * 200L, from, eve.dial(port, ann)).take();
      if (reply[0] == Packets.COOKIE) {
        bob.hear(port * 200L, from, eve.hear(port, ann, reply).take());
        reply = bob.outbox.isEmpty() ? reply : bob.take();
      }
      responses += reply[0] == Packets.RESPONSE ? 1 : 0;
    }
    ann.sessions.dial(400_000, bob.address);
    exchange(400_000, ann, bob);

    assertThat(responses)
        .isLessThan(Gate.BURST + Gate.UNPROVEN_PER_SECOND + 2 * Gate.EACH_HOST_PER_SECOND);
    assertThat(bob.heard).containsExactly("proof");
  }

  /** The stranger has the other ports of Ann's address, and Ann dials for ten seconds. */
  @Test
  void aStrangerDoesNotUseUpTheShareOfItsNeighbours() {
    dialAmidAFloodFromTheSameMachine(recorded -> recorded);
  }

  /** It has the authority's public key, so only public-key work tells its dials from the others. */
  @Test
  @OpenBug(id = "B117", failsWith = "behind the same NAT")
  void norDoesARevokedDevice() {
    dialAmidAFloodFromTheSameMachine(this::tagged);
  }

  @Test
  void itDoesNotKeepOutANeighbourThatTheNodeKnows() {
    bob.peers.add(ann.address);
    dialAmidAFloodFromTheSameMachine(this::tagged);
  }

  private void dialAmidAFloodFromTheSameMachine(UnaryOperator<byte[]> sign) {
    byte[] initiation = eve.dial(0, bob);
    for (int ms = 0; ms < 12_000 && ann.established.isEmpty(); ms++) {
      long nowUs = ms * 1000L;
      Address from = new Address(ann.address.high(), ann.address.low(), 10_000 + ms);
      Device.Sent reply = bob.hear(nowUs, from, sign.apply(initiation)).outbox.poll();
      if (reply != null && reply.bytes()[0] == Packets.COOKIE) {
        byte[] proved = initiation.clone();
        System.arraycopy(
            reply.bytes(),
            Packets.ANSWER_BODY,
            proved,
            Packets.INITIATION_COOKIE,
            Packets.COOKIE_BYTES);
        bob.hear(nowUs, from, sign.apply(proved)).outbox.clear();
      }
      if (ms >= 2000 && ms % 1000 == 0) {
        ann.sessions.dial(nowUs, bob.address);
        exchange(nowUs, ann, bob);
      }
    }

    assertThat(ann.established).as("sessions of a dialler behind the same NAT").isNotEmpty();
  }

  /** S16: whoever saw the initiation can echo it, from any address. */
  @Test
  void aForgedAnswerFromElsewhereDrawsOnlyABareHeader() {
    byte[] forged = bob.hear(0, ann, ann.dial(0, bob)).take();

    assertThat(ann.hear(0, eve, forged).take()).hasSize(Pieces.Kind.INITIATION.headerBytes);
  }

  @Test
  void oneThatIsShorterThanTheHeaderDrawsNothing() {
    int repeat = 0;
    for (byte type = Packets.RESPONSE; type <= Packets.RESPONSE_PIECE; type++) {
      for (int length = 1; length < Pieces.Kind.INITIATION.headerBytes; length++) {
        byte[] forged = Arrays.copyOf(bob.hear(0, ann, ann.dial(repeat++, bob)).take(), length);
        forged[0] = type;

        assertThat(ann.hear(0, eve, forged).outbox).as("type %d of %d", type, length).isEmpty();
      }
    }
  }

  /** Here eve's address is the machine's other one. */
  @Test
  void aMachineThatAsksForACookieFromItsOtherAddressIsReachedAtTheNextRepeat() {
    Device big =
        devices.enrol("big", Collections.nCopies(10, "a-long-group").toArray(String[]::new));
    for (int repeat = 0; repeat < 2; repeat++) {
      big.hear(repeat, ann, ann.dial(repeat, big));
      while (!big.outbox.isEmpty() && ann.established.isEmpty()) {
        ann.hear(repeat, eve, big.take());
        while (!ann.outbox.isEmpty()) {
          big.hear(repeat, ann, ann.take());
        }
      }
    }

    assertThat(ann.established).hasSize(1);
    assertThat(ann.established.getFirst().dialled()).isEqualTo(big.address);
  }

  @Test
  void aResponseLongerThanItsInitiationWaitsForACookieFromThatAddressAndTime() {
    Device big =
        devices.enrol("big", Collections.nCopies(60, "a-long-group").toArray(String[]::new));
    byte[] cookie = big.hear(0, ann, ann.dial(0, big)).take();
    byte[] withCookie = ann.hear(0, big, cookie).take();

    assertThat(cookie[0]).isEqualTo(Packets.COOKIE);
    assertThat(big.hear(0, eve, withCookie).take()[0]).isEqualTo(Packets.COOKIE);
    assertThat(devices.restart(big).hear(0, ann, withCookie).take()[0]).isEqualTo(Packets.COOKIE);
    big.hear(61_000_000, ann, withCookie);
    while (!big.outbox.isEmpty()) {
      ann.hear(61_000_000, big, big.take());
    }
    assertThat(ann.established).hasSize(1);

    big.sessions.expire(121_000_000);
    assertThat(big.hear(121_000_000, ann, withCookie).take()[0]).isEqualTo(Packets.COOKIE);
  }

  @Test
  void forgedAnswersCostADiallerLittle() {
    byte[] response = bob.hear(0, ann, ann.dial(0, bob)).take();
    response[response.length - 1] ^= 1;
    byte[] cookie = new byte[Packets.ANSWER_BODY + Packets.COOKIE_BYTES];
    System.arraycopy(response, 0, cookie, 0, cookie.length);
    cookie[0] = Packets.COOKIE;
    for (int i = 0; i < 100; i++) {
      ann.hear(i, bob, response).hear(i, bob, cookie);
    }
    assertThat(ann.count(Counter.PACKETS_FORGED)).isEqualTo(4);
    assertThat(ann.outbox).hasSize(1);
  }

  private byte[] tagged(byte[] packet) {
    return Dials.repeat(eve.identity.authority(), packet, ++stamps);
  }

  /** Carries packets both ways until they stop, and proves the session if there is one. */
  private static void exchange(long nowUs, Device dialler, Device other) {
    while (!dialler.outbox.isEmpty()) {
      other.hear(nowUs, dialler, dialler.take());
      if (!other.outbox.isEmpty()) {
        dialler.hear(nowUs, other, other.take());
      }
    }
    if (!dialler.established.isEmpty()) {
      other.hear(nowUs, dialler, dialler.say("proof"));
    }
  }
}
