package harrow.protocol.session;

import harrow.crypto.Aead;
import harrow.crypto.Noise;
import harrow.crypto.OneTimeKey;
import harrow.crypto.Secret;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;

/**
 * The first Noise message, which Noise itself leaves in the clear, encrypted under a key that a
 * whole fleet shares (S18).
 *
 * <pre>
 * ephemeral key 32, ciphertext 32, the hello's index and oldest version 6, the rest of the ciphertext
 * </pre>
 *
 * The ciphertext is that of the static key and the rest of the hello. The version stays where every
 * other version looks for it (S15).
 */
final class SealedDial {
  /** What it adds to a hello. */
  static final int OVERHEAD_BYTES = Noise.INITIATION_OVERHEAD_BYTES + Aead.TAG_BYTES;

  private static final int KEY = Noise.INITIATION_OVERHEAD_BYTES / 2;
  private static final int CLEAR = Short.BYTES + Integer.BYTES;

  /** The length up to the end of what is in the clear. */
  static final int LEAST_BYTES = 2 * KEY + CLEAR;

  /** The fleet key, or the authority's public key. */
  interface SharedKey {
    byte[] tag(String label, byte[] message);
  }

  private SealedDial() {}

  static byte[] seal(SharedKey shared, Noise.Initiation initiation) {
    byte[] hello = initiation.payload();
    byte[] clear = Arrays.copyOf(hello, CLEAR);
    byte[] plain =
        ByteBuffer.allocate(KEY + hello.length - CLEAR)
            .put(initiation.staticKey())
            .put(hello, CLEAR, hello.length - CLEAR)
            .array();
    byte[] sealed = OneTimeKey.seal(keyFor(shared, initiation.ephemeralKey()), clear, plain);
    return ByteBuffer.allocate(hello.length + OVERHEAD_BYTES)
        .put(initiation.ephemeralKey())
        .put(sealed, 0, KEY)
        .put(clear)
        .put(sealed, KEY, sealed.length - KEY)
        .array();
  }

  /** Empty unless it was sealed under that key. */
  static Optional<Noise.Initiation> open(SharedKey shared, byte[] message) {
    byte[] ephemeral = Arrays.copyOf(message, KEY);
    byte[] sealed =
        ByteBuffer.allocate(message.length - KEY - CLEAR)
            .put(message, KEY, KEY)
            .put(message, LEAST_BYTES, message.length - LEAST_BYTES)
            .array();
    byte[] clear = clearPartOf(message);
    return OneTimeKey.open(keyFor(shared, ephemeral), clear, sealed)
        .filter(plain -> plain.length >= KEY)
        .map(plain -> {
          ByteBuffer hello = ByteBuffer.allocate(CLEAR + plain.length - KEY);
          hello.put(clear).put(plain, KEY, plain.length - KEY);
          return new Noise.Initiation(ephemeral, Arrays.copyOf(plain, KEY), hello.array());
        });
  }

  /** The start of the hello. */
  static byte[] clearPartOf(byte[] message) {
    return Arrays.copyOfRange(message, 2 * KEY, LEAST_BYTES);
  }

  private static Secret keyFor(SharedKey shared, byte[] ephemeralKey) {
    return Secret.of(shared.tag("harrow dial key", ephemeralKey));
  }
}
