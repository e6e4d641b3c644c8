package harrow.protocol.session;

import static harrow.protocol.session.Packets.INITIATION_NOISE;
import static harrow.protocol.session.Packets.REFUSAL_VERSION;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.Entropy;
import harrow.crypto.Noise;
import harrow.protocol.api.Counter;
import harrow.protocol.api.Status.Reach;
import harrow.protocol.wire.Writer;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** S15: nodes that share a wire version meet, and others are named as such, whichever end dials. */
class VersionTest {
  private static final int PAYLOAD = INITIATION_NOISE + Noise.INITIATION_OVERHEAD_BYTES;
  private static final byte OURS = 9;
  private static final byte LATER = OURS + 1;

  private final Devices devices = new Devices(1);
  private final Device ann = devices.enrol("ann");
  private final Device bob = devices.enrol("bob");

  @Test
  void aLaterVersionThatDialsIsRefusedAndToldOurs() {
    byte[] hello = ByteBuffer.allocate(6).putShort((short) 7).putInt(LATER).array();

    byte[] refusal = bob.hear(0, ann, initiation(LATER, hello)).take();

    assertThat(bob.refusals).containsExactly(Reach.OTHER_VERSION);
    assertThat(bob.sessions.answersHeld()).isZero();
    assertThat(refusal[0]).isEqualTo(Packets.REFUSAL);
    assertThat(refusal[REFUSAL_VERSION]).isEqualTo(Packets.VERSION);
  }

  @Test
  void versionSixIsRefusedAndCanReadOurNumber() {
    byte[] refusal = bob.hear(0, ann, initiation(6, annsHello(6, 6))).take();

    assertThat(bob.refusals).containsExactly(Reach.OTHER_VERSION);
    assertThat(refusal).endsWith(Packets.REASON_OTHER_VERSION, OURS);
    assertThat(Packets.readInt(ann.dial(0, bob), PAYLOAD + Short.BYTES)).isEqualTo(OURS);
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 8})
  void soAreTheVersionsSince(int version) {
    byte[] dial =
        annsNoise()
            .initiate(Arrays.copyOf(annsHello(version, version), 400), Entropy.seeded(9))
            .message();

    assertThat(bob.hear(0, ann, packetOf(dial)).take())
        .endsWith(Packets.REASON_OTHER_VERSION, OURS);
    assertThat(bob.refusals).containsExactly(Reach.OTHER_VERSION);
  }

  @Test
  void aRangeWithoutOursIsRefused() {
    bob.hear(0, ann, initiation(OURS, annsHello(LATER, LATER + 1)));

    assertThat(bob.refusals).containsExactly(Reach.OTHER_VERSION);
  }

  @Test
  void aLaterBuildThatStillSpeaksOursIsAnswered() {
    Noise.Initiator later = annsNoise().initiate(laterHello(), Entropy.seeded(9));

    byte[] response = bob.hear(0, ann, packetOf(later.message())).take();

    assertThat(complete(later, response).flatMap(Hello::parse).map(Hello::versions))
        .contains(new Versions(OURS, OURS));
  }

  @Test
  void andItsAnswerIsTaken() {
    byte[] dial = bob.dial(0, ann);
    var initiation = Dials.read(ann.identity.authority(), dial);
    byte[] message =
        annsNoise()
            .respond(initiation.orElseThrow(), laterHello(), Entropy.seeded(9))
            .orElseThrow()
            .message();

    bob.hear(
        1,
        ann,
        ByteBuffer.allocate(Packets.RESPONSE_NOISE + message.length)
            .put(Packets.RESPONSE)
            .put(dial, INITIATION_NOISE, Packets.ECHO_BYTES)
            .put(Packets.RESPONSE_NOISE, message)
            .array());

    assertThat(bob.established).map(Session::run).containsExactly(ann.runKey.id());
  }

  @Test
  void aRangeThatIsNarrowedOnTheWayFailsTheHandshake() {
    Noise.Initiator later = annsNoise().initiate(laterHello(), Entropy.seeded(9));
    byte[] message = later.message();
    int newestAt = Noise.INITIATION_OVERHEAD_BYTES + annsHello(OURS, LATER).length - 1;
    assertThat(message[newestAt]).isEqualTo(LATER);
    message[newestAt] = OURS;
    byte[] packet = packetOf(message);

    byte[] response = bob.hear(0, ann, packet).take();

    assertThat(response[0]).isEqualTo(Packets.RESPONSE);
    assertThat(complete(later, response)).isEmpty();
  }

  @Test
  void theRangeIsFoundBehindAnUnknownExtension() {
    byte[] hello =
        new Writer(0)
            .raw(annsHello(OURS, OURS))
            .raw(new byte[] {99, 2, 0, 1, 1, 1, LATER})
            .toBytes();

    assertThat(Hello.parse(hello).map(Hello::versions)).contains(new Versions(OURS, LATER));
    assertThat(Hello.parse(Arrays.copyOf(hello, hello.length - 1))).isEmpty();
  }

  @Test
  void aRefusalOfAnotherVersionIsNamedAndEndsNoDial() {
    byte[] initiation = ann.dial(0, bob);
    byte[] ofVersionSeven =
        ByteBuffer.allocate(REFUSAL_VERSION + 1)
            .put(Packets.REFUSAL)
            .put(initiation, INITIATION_NOISE, Packets.ECHO_BYTES)
            .put(Packets.REASON_OTHER_VERSION)
            .put((byte) 7)
            .array();
    byte[] ofALaterVersion = ofVersionSeven.clone();
    ofALaterVersion[Packets.ANSWER_BODY] = Packets.REASON_OTHER_AUTHORITY;
    ofALaterVersion[REFUSAL_VERSION] = LATER;

    ann.hear(1, bob, ofVersionSeven).hear(1, bob, ofALaterVersion);
    ann.hear(2, bob, bob.hear(1, ann, initiation).take());

    assertThat(ann.refusals).containsExactly(Reach.OTHER_VERSION, Reach.OTHER_VERSION);
    assertThat(ann.established).hasSize(1);
  }

  @Test
  void junkIsNoVersion() {
    byte[] ones = new byte[200];
    Arrays.fill(ones, (byte) -1);

    bob.hear(0, ann, initiation(1, ones)).hear(0, ann, initiation(1, new byte[200]));

    assertThat(bob.refusals).isEmpty();
    assertThat(bob.outbox).isEmpty();
    assertThat(bob.count(Counter.PACKETS_MALFORMED)).isEqualTo(2);
  }

  /** Padded, so that no cookie is asked for first. */
  private byte[] initiation(int version, byte[] hello) {
    byte[] message =
        new Noise(ann.identity, ("harrow link " + version).getBytes(US_ASCII))
            .initiate(Arrays.copyOf(hello, 400), Entropy.seeded(9))
            .message();
    return version == Packets.VERSION ? packetOf(message) : Dials.unsealed(message);
  }

  private byte[] annsHello(int oldest, int newest) {
    byte[] credential = ann.identity.credential().encodeWithoutDhKey();
    return new Hello(
            0, new Versions(oldest, newest), ann.runKey.publicKey(), new byte[0], credential, false)
        .encode(0);
  }

  /** It speaks ours and the next, and has an extension that this build does not know. */
  private byte[] laterHello() {
    return Arrays.copyOf(
        new Writer(0).raw(annsHello(OURS, LATER)).raw(new byte[] {99, 2, 1, 1}).toBytes(), 300);
  }

  private Noise annsNoise() {
    return new Noise(ann.identity, Packets.prologue());
  }

  private static Optional<byte[]> complete(Noise.Initiator initiator, byte[] response) {
    return initiator
        .complete(Arrays.copyOfRange(response, Packets.RESPONSE_NOISE, response.length))
        .map(Noise.Completion::payload);
  }

  private byte[] packetOf(byte[] message) {
    return Dials.of(ann.identity.authority(), message);
  }
}
