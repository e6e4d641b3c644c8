package harrow.protocol.session;

import static harrow.protocol.session.Packets.INITIATION_NOISE;
import static harrow.protocol.session.Packets.REFUSAL_VERSION;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.Entropy;
import harrow.crypto.Noise;
import harrow.crypto.RunKey;
import harrow.protocol.api.Counter;
import harrow.protocol.api.Status.Reach;
import harrow.testing.OpenBug;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** S15: a node of another wire version is named as such, whichever end dials. */
class VersionTest {
  private static final int PAYLOAD = INITIATION_NOISE + Noise.INITIATION_OVERHEAD_BYTES;
  private static final byte LATER = Packets.VERSION + 1;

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
  void versionOneIsKnownByItsInitiation() {
    byte[] greeting = "I am ann".getBytes(US_ASCII);
    byte[] credential = ann.identity.credential().encode();
    ByteBuffer hello = ByteBuffer.allocate(400).putShort((short) 7);
    hello.put((byte) greeting.length).put(greeting);
    hello.putShort((short) credential.length).put(credential);

    bob.hear(0, ann, initiation(1, hello.array()));

    assertThat(bob.refusals).containsExactly(Reach.OTHER_VERSION);
  }

  /** The builds between versions 1 and 2 had a run key where the number is now. */
  @Test
  void soAreItsLastBuilds() {
    byte[] credential = ann.identity.credential().encodeWithoutDhKey();
    for (int seed = 1; seed <= 50; seed++) {
      byte[] runKey = new byte[RunKey.BYTES];
      new Random(seed).nextBytes(runKey);
      ByteBuffer hello = ByteBuffer.allocate(400).putShort((short) 7).put(runKey);
      hello.put((byte) 0).putShort((short) credential.length).put(credential);

      bob.hear(0, ann, initiation(2, hello.array()));
    }

    assertThat(bob.refusals).hasSize(50).containsOnly(Reach.OTHER_VERSION);
  }

  /** They drop what they cannot read, so they are named only once they dial. */
  @Test
  @OpenBug(id = "B219", failsWith = "dials that they can read")
  void andTheyCanReadOurInitiation() {
    long readable =
        IntStream.range(0, 20)
            .mapToObj(i -> ByteBuffer.wrap(devices.enrol("n" + i).dial(0, bob)))
            .filter(hello -> {
              int greeting = Byte.toUnsignedInt(hello.get(PAYLOAD + Short.BYTES + RunKey.BYTES));
              int lengthAt = PAYLOAD + Short.BYTES + RunKey.BYTES + 1 + greeting;
              return greeting <= Sessions.MAX_GREETING_BYTES
                  && lengthAt + Short.BYTES + hello.getChar(lengthAt) <= hello.limit();
            })
            .count();

    assertThat(readable).as("dials that they can read").isEqualTo(20);
  }

  @Test
  void versionOneCanReadOurInitiationFarEnoughToRefuseIt() {
    ByteBuffer hello = ByteBuffer.wrap(ann.dial(0, bob)).position(PAYLOAD + Short.BYTES);

    assertThat(hello.get()).as("the greeting's length").isZero();
    assertThat(hello.getShort()).as("the credential's length").isZero();
  }

  @Test
  void aRefusalOfAnotherVersionIsNamedAndEndsNoDial() {
    byte[] initiation = ann.dial(0, bob);
    byte[] ofVersionOne =
        ByteBuffer.allocate(REFUSAL_VERSION)
            .put(Packets.REFUSAL)
            .put(initiation, INITIATION_NOISE, Packets.ECHO_BYTES)
            .put(Packets.REASON_OTHER_AUTHORITY)
            .array();
    byte[] ofALaterVersion = Arrays.copyOf(ofVersionOne, REFUSAL_VERSION + 1);
    ofALaterVersion[REFUSAL_VERSION] = LATER;

    ann.hear(1, bob, ofVersionOne).hear(1, bob, ofALaterVersion);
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
    return ByteBuffer.allocate(INITIATION_NOISE + message.length)
        .put(Packets.INITIATION)
        .put(INITIATION_NOISE, message)
        .array();
  }
}
