package harrow.crypto;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.southernstorm.noise.protocol.CipherStatePair;
import com.southernstorm.noise.protocol.HandshakeState;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The handshake is standard Noise: an independent library completes it, in either role. */
class NoiseTest {
  private static final byte[] PROLOGUE = "prologue".getBytes(UTF_8);
  private static final byte[] FIRST = "first payload".getBytes(UTF_8);
  private static final byte[] SECOND = "the second payload".getBytes(UTF_8);

  private final Entropy entropy = Entropy.seeded(1);
  private final CertificateAuthority ca = CertificateAuthority.create(entropy);
  private final Identity ann = ca.issue("ann", List.of(), entropy);
  private final Identity bob = ca.issue("bob", List.of(), entropy);
  private final Noise annNoise = new Noise(ann, PROLOGUE);
  private final Noise bobNoise = new Noise(bob, PROLOGUE);
  private final byte[] buffer = new byte[512];

  @Test
  void noiseJavaAnswersOurInitiation() throws Exception {
    HandshakeState theirs = noiseJava(bob, HandshakeState.RESPONDER);
    Noise.Initiator ours = annNoise.initiate(FIRST, entropy);

    assertThat(read(theirs, ours.message())).isEqualTo(FIRST);
    Noise.Completion completion = ours.complete(write(theirs, SECOND)).orElseThrow();

    assertThat(completion.payload()).isEqualTo(SECOND);
    assertThat(completion.staticKey()).isEqualTo(bob.credential().dhKey());
    assertSameKeys(completion.keys(), theirs.split());
  }

  @Test
  void weAnswerNoiseJavasInitiation() throws Exception {
    HandshakeState theirs = noiseJava(ann, HandshakeState.INITIATOR);
    Noise.Initiation initiation = Noise.Initiation.parse(write(theirs, FIRST)).orElseThrow();
    Noise.Response response = bobNoise.respond(initiation, SECOND, entropy).orElseThrow();

    assertThat(initiation.payload()).isEqualTo(FIRST);
    assertThat(initiation.staticKey()).isEqualTo(ann.credential().dhKey());
    assertThat(read(theirs, response.message())).isEqualTo(SECOND);
    assertSameKeys(response.keys(), theirs.split());
  }

  @Test
  void changingAnyByteOfEitherMessageFailsAndLeavesTheInitiatorReady() {
    Noise.Initiator initiator = annNoise.initiate(FIRST, entropy);
    byte[] response = respond(initiator.message());
    for (int i = 0; i < initiator.message().length; i++) {
      assertThat(initiator.complete(respond(flip(initiator.message(), i)))).isEmpty();
    }
    for (int i = 0; i < response.length; i++) {
      assertThat(initiator.complete(flip(response, i))).isEmpty();
      assertThat(initiator.complete(Arrays.copyOf(response, i))).isEmpty();
    }
    assertThat(initiator.complete(response)).isPresent();
  }

  @Test
  void keysOfLowOrderAreRejected() {
    byte[] good = ann.credential().dhKey();
    for (byte[] bad : SuiteTest.LOW_ORDER_POINTS) {
      assertThat(bobNoise.respond(new Noise.Initiation(bad, good, FIRST), SECOND, entropy))
          .isEmpty();
      assertThat(bobNoise.respond(new Noise.Initiation(good, bad, FIRST), SECOND, entropy))
          .isEmpty();
    }
  }

  private byte[] respond(byte[] initiation) {
    return bobNoise
        .respond(Noise.Initiation.parse(initiation).orElseThrow(), SECOND, entropy)
        .orElseThrow()
        .message();
  }

  private static byte[] flip(byte[] message, int at) {
    byte[] changed = message.clone();
    changed[at] ^= (byte) 0x80;
    return changed;
  }

  private static HandshakeState noiseJava(Identity identity, int role) throws Exception {
    HandshakeState state = new HandshakeState("Noise_IX_25519_AESGCM_SHA256", role);
    state.getLocalKeyPair().setPrivateKey(identity.dhSecret().bytes(), 0);
    state.setPrologue(PROLOGUE, 0, PROLOGUE.length);
    state.start();
    return state;
  }

  private byte[] write(HandshakeState state, byte[] payload) throws Exception {
    return Arrays.copyOf(buffer, state.writeMessage(buffer, 0, payload, 0, payload.length));
  }

  private byte[] read(HandshakeState state, byte[] message) throws Exception {
    return Arrays.copyOf(buffer, state.readMessage(message, 0, message.length, buffer, 0));
  }

  private void assertSameKeys(Noise.Keys ours, CipherStatePair theirs) throws Exception {
    byte[] ad = {5, 0, 1};
    byte[] sealed = new byte[FIRST.length + Aead.TAG_BYTES];
    byte[] opened = new byte[FIRST.length];
    for (long counter = 0; counter < 3; counter++) {
      new Aead(ours.sending())
          .seal(0, counter, ad, 0, ad.length, FIRST, 0, FIRST.length, sealed, 0);
      int length = theirs.getReceiver().decryptWithAd(ad, sealed, 0, buffer, 0, sealed.length);
      assertThat(Arrays.copyOf(buffer, length)).isEqualTo(FIRST);

      theirs.getSender().encryptWithAd(ad, FIRST, 0, sealed, 0, FIRST.length);
      assertThat(
              new Aead(ours.receiving())
                  .open(0, counter, ad, 0, ad.length, sealed, 0, sealed.length, opened, 0))
          .isTrue();
      assertThat(opened).isEqualTo(FIRST);
    }
  }
}
