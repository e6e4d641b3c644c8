package harrow.protocol.session;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.Entropy;
import harrow.crypto.Noise;
import harrow.crypto.RunKey;
import harrow.protocol.api.Address;
import harrow.protocol.api.Counter;
import harrow.protocol.api.Protocol;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Eve is enrolled, and owns the network. */
class AttackTest {
  private final Devices devices = new Devices(1);
  private final Device ann = devices.enrol("ann");
  private final Device bob = devices.enrol("bob");
  private final Device eve = devices.enrol("eve");

  @Test
  void aReplayedPacketIsDeliveredOnce() {
    ann.connect(0, bob);
    byte[] first = ann.say("first");
    byte[] second = ann.say("second");
    bob.hear(1, ann, second).hear(2, ann, first).hear(3, ann, first).hear(4, ann, second);

    assertThat(bob.heard).containsExactly("second", "first");
    assertThat(bob.count(Counter.PACKETS_REPLAYED)).isEqualTo(2);
  }

  @Test
  void aWholeRecordedConversationEstablishesNothing() {
    byte[] initiation = ann.dial(0, bob);
    byte[] response = bob.hear(1, ann, initiation).take();
    byte[] packet = ann.hear(2, bob, response).say("open the gate");
    bob.hear(3, ann, packet);

    Device newBob = devices.restart(bob).hear(4, ann, initiation).hear(5, ann, packet);
    bob.hear(4, ann, initiation).hear(5, ann, packet);
    ann.dial(6, bob);
    ann.hear(7, bob, response);

    assertThat(newBob.established).isEmpty();
    assertThat(bob.established).hasSize(1);
    assertThat(bob.heard).hasSize(1);
    assertThat(ann.established).hasSize(1);
  }

  @Test
  void reflectedPacketsAreDropped() {
    // Both ends have one index, so that only the keys tell the two directions apart.
    ann.hear(0, bob, evesResponse(ann.dial(0, bob), eve));
    ann.hear(1, bob, ann.say("echo")).hear(2, bob, ann.dial(2, bob));

    assertThat(ann.heard).isEmpty();
    assertThat(ann.outbox).isEmpty();
    assertThat(ann.count(Counter.PACKETS_FORGED)).isEqualTo(1);
  }

  @Test
  void aPacketThatIsChangedIsDroppedAndDoesNotSpoilTheRealOne() {
    ann.connect(0, bob);
    byte[] packet = ann.say("real");
    for (int i = 0; i < packet.length; i++) {
      byte[] changed = packet.clone();
      changed[i] ^= 0x40;
      bob.hear(1, ann, changed).hear(1, ann, Arrays.copyOf(packet, i)).hear(1, eve, changed);
    }
    assertThat(bob.heard).isEmpty();
    assertThat(bob.hear(2, ann, packet).heard).containsExactly("real");
  }

  @Test
  void aCopyFromElsewhereIsHeardOnceAndDoesNotMoveTheSession() {
    ann.connect(0, bob);
    byte[] packet = ann.say("real");

    bob.hear(1, eve, packet).hear(2, ann, packet).hear(3, eve, packet);

    assertThat(bob.heard).containsExactly("real");
    assertThat(bob.established.getLast().address()).isEqualTo(ann.address);
  }

  @Test
  void aCopiedCredentialIsUselessToAnInitiator() {
    Hello asAnn =
        new Hello(
            0, eve.runKey.publicKey(), new byte[0], ann.identity.credential().encodeWithoutDhKey());
    byte[] message = evesNoise().initiate(asAnn.encode(200), Entropy.seeded(9)).message();
    byte[] packet = initiationOf(message);

    assertThat(bob.hear(0, eve, packet).outbox)
        .map(sent -> sent.bytes()[0])
        .containsExactly(Packets.REFUSAL);
    assertThat(bob.sessions.answersHeld()).isZero();
  }

  @Test
  void aCopiedCredentialIsUselessToAResponder() {
    byte[] initiation = ann.dial(0, bob);
    ann.hear(1, bob, evesResponse(initiation, bob));
    assertThat(ann.established).isEmpty();

    // She can answer for the address, but only under her own name.
    ann.hear(1, bob, evesResponse(initiation, eve));
    assertThat(ann.established.getFirst().credential().name()).isEqualTo("eve");
  }

  @Test
  void aCopiedDeviceKeyCannotPassForTheRunOfTheOriginal() {
    Hello asAnn =
        new Hello(
            0, ann.runKey.publicKey(), new byte[0], ann.identity.credential().encodeWithoutDhKey());
    Noise.Initiator clone =
        new Noise(ann.identity, Packets.prologue()).initiate(asAnn.encode(200), Entropy.seeded(9));
    byte[] response = bob.hear(0, eve, initiationOf(clone.message())).take();
    Noise.Keys keys =
        clone
            .complete(Arrays.copyOfRange(response, Packets.RESPONSE_NOISE, response.length))
            .orElseThrow()
            .keys();

    bob.hear(1, eve, emptyPacket(keys, eve.runKey));
    assertThat(bob.established).isEmpty();

    // The same packet is sound if it is made with the secret that only ann's memory holds.
    bob.hear(2, eve, emptyPacket(keys, ann.runKey));
    assertThat(bob.established).map(Session::run).containsExactly(ann.runKey.id());
  }

  @Test
  void aRunKeyOfLowOrderGetsNoAnswer() {
    Hello hello =
        new Hello(
            0, new byte[RunKey.BYTES], new byte[0], eve.identity.credential().encodeWithoutDhKey());
    byte[] message = evesNoise().initiate(hello.encode(200), Entropy.seeded(9)).message();

    assertThat(bob.hear(0, eve, initiationOf(message)).outbox).isEmpty();
    assertThat(bob.count(Counter.PACKETS_FORGED)).isEqualTo(1);
  }

  @Test
  void aTamperedCopyThatArrivesFirstDoesNotBlockTheHandshake() {
    byte[] initiation = ann.dial(0, bob);
    Noise.Initiation read = Dials.read(eve.identity.authority(), initiation).orElseThrow();
    read.payload()[RunKey.BYTES + 8] ^= 1; // The greeting.
    byte[] tampered = initiationOf(read.encode());

    assertThat(ann.hear(2, bob, bob.hear(1, ann, tampered).take()).established).isEmpty();
    assertThat(ann.hear(2, bob, bob.hear(1, ann, initiation).take()).established).hasSize(1);
  }

  @Test
  void anEphemeralKeyOfLowOrderGetsNoAnswer() {
    Noise.Initiation read = Dials.read(eve.identity.authority(), ann.dial(0, bob)).orElseThrow();
    Arrays.fill(read.ephemeralKey(), (byte) 0);
    byte[] initiation = initiationOf(read.encode());

    assertThat(bob.hear(1, ann, initiation).outbox).isEmpty();
    assertThat(bob.count(Counter.PACKETS_FORGED)).isEqualTo(1);
  }

  @Test
  void whoHasNotSeenADialCannotUseUpItsAnswers() {
    byte[] response = bob.hear(1, ann, ann.dial(0, bob)).take();
    byte[] guess = response.clone();
    guess[Packets.ANSWER_ECHO] ^= 1;
    guess[guess.length - 1] ^= 1;
    for (int i = 0; i < 10; i++) {
      ann.hear(2, bob, guess);
    }
    assertThat(ann.hear(3, bob, response).established).hasSize(1);
  }

  @Test
  void aForgedRefusalDoesNotEndTheDial() {
    byte[] response = bob.hear(1, ann, ann.dial(0, bob)).take();
    byte[] refusal = Arrays.copyOf(response, Packets.ANSWER_BODY + 1);
    refusal[0] = Packets.REFUSAL;
    assertThat(ann.hear(2, bob, refusal).hear(3, bob, response).established).hasSize(1);
  }

  @Test
  void mangledPacketsOfEveryKindNeverThrowDeliverOrAmplify() {
    ann.connect(0, bob);
    byte[] initiation = ann.dial(0, bob);
    byte[] response = bob.hear(0, ann, initiation).take();
    List<byte[]> samples = List.of(initiation, response, ann.say("x"), bob.say("y"));
    Random random = new Random(1);
    for (long nowUs = 0; nowUs < 200_000_000; nowUs += 10_000) {
      byte[] sample = samples.get(random.nextInt(samples.size()));
      int length =
          random.nextBoolean()
              ? sample.length
              : 1 + random.nextInt(Protocol.MAX_DATAGRAM_BYTES + 9);
      byte[] packet = Arrays.copyOf(sample, length);
      packet[random.nextInt(length)] ^= (byte) (1 + random.nextInt(255));
      if (random.nextInt(8) == 0) {
        packet[0] = (byte) (Packets.COOKIE + random.nextInt(4));
      }
      Address from = random.nextBoolean() ? ann.address : eve.address;
      bob.hear(nowUs, from, packet);
      assertThat(bob.outbox.stream().mapToInt(sent -> sent.bytes().length).sum())
          .isLessThanOrEqualTo(length);
      bob.outbox.clear();
      ann.dial(nowUs, bob);
      ann.hear(nowUs, bob, packet).outbox.clear();
    }
    assertThat(bob.heard).isEmpty();
    assertThat(ann.heard).isEmpty();
    assertThat(bob.established).hasSize(1);
  }

  private byte[] initiationOf(byte[] message) {
    return Dials.of(eve.identity.authority(), message);
  }

  /** The first packet of bob's first session. */
  private byte[] emptyPacket(Noise.Keys keys, RunKey runKey) {
    Noise.Keys copy = new Noise.Keys(keys.sending().copy(), keys.receiving().copy());
    byte[] packet = new byte[Session.OVERHEAD_BYTES];
    Packets.writeShort(packet, Packets.TRANSPORT_INDEX, firstIndexOf(bob));
    new TransportKeys(0, copy, runKey.agree(bob.runKey.publicKey()).orElseThrow())
        .seal(Packets.TRANSPORT, 0, new byte[0], 0, packet);
    return packet;
  }

  private static int firstIndexOf(Device device) {
    return new SessionTable(device.runKey.id()).reserve();
  }

  private Noise evesNoise() {
    return new Noise(eve.identity, Packets.prologue());
  }

  private byte[] evesResponse(byte[] initiation, Device claimed) {
    byte[] hello =
        new Hello(
                firstIndexOf(ann),
                eve.runKey.publicKey(),
                new byte[0],
                claimed.identity.credential().encodeWithoutDhKey())
            .encode(0);
    byte[] second =
        evesNoise()
            .respond(
                Dials.read(eve.identity.authority(), initiation).orElseThrow(),
                hello,
                Entropy.seeded(9))
            .orElseThrow()
            .message();
    return ByteBuffer.allocate(Packets.RESPONSE_NOISE + second.length)
        .put(Packets.RESPONSE)
        .put(initiation, Packets.INITIATION_NOISE, Packets.ECHO_BYTES)
        .putInt(0)
        .put(second)
        .array();
  }
}
