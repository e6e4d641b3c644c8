package harrow.node.store;

import harrow.crypto.Aead;
import harrow.crypto.Entropy;
import harrow.crypto.Secret;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Encrypts what goes into the database, under keys that are derived from the device's own. */
final class Sealer {
  private static final int NONCE_BYTES = Integer.BYTES + Long.BYTES;

  static final int OVERHEAD_BYTES = NONCE_BYTES + Aead.TAG_BYTES;

  private final Secret secret;
  private final Aead aead;

  /** It opens the rows that the {@link Resealer} has yet to reach. */
  private final @Nullable Aead earlier;

  private final Entropy entropy;

  Sealer(StoreFile file, Entropy entropy) {
    this.entropy = entropy;
    secret = file.secrets().numbering();
    earlier = file.secrets().earlierCipher().orElse(null);
    aead = file.isConverted() || earlier == null ? file.secrets().cipher() : earlier;
  }

  long random() {
    return entropy.nextLong();
  }

  /** A number that stands for the bytes on this disk, and does not show them. */
  long idOf(String label, byte[] bytes) {
    return ByteBuffer.wrap(secret.authenticate(label, bytes)).getLong();
  }

  /**
   * The nonce is random, since a counter would repeat on a disk that was restored from a copy.
   *
   * @param place the columns that say where the result belongs; it opens nowhere else
   */
  byte[] seal(byte[] plain, long... place) {
    byte[] nonce = new byte[NONCE_BYTES];
    entropy.fill(nonce);
    byte[] sealed = Arrays.copyOf(nonce, NONCE_BYTES + plain.length + Aead.TAG_BYTES);
    ByteBuffer parts = ByteBuffer.wrap(nonce);
    byte[] ad = bytesOf(place);
    aead.seal(
        parts.getInt(),
        parts.getLong(),
        ad,
        0,
        ad.length,
        plain,
        0,
        plain.length,
        sealed,
        NONCE_BYTES);
    return sealed;
  }

  /** Returns null if the bytes or their place are damaged. */
  byte @Nullable [] open(byte @Nullable [] sealed, long... place) {
    return open(aead, sealed, place) instanceof byte[] plain ? plain : openEarlier(sealed, place);
  }

  byte @Nullable [] openEarlier(byte @Nullable [] sealed, long... place) {
    return earlier == null ? null : open(earlier, sealed, place);
  }

  private static byte @Nullable [] open(Aead aead, byte @Nullable [] sealed, long[] place) {
    if (sealed == null || sealed.length < NONCE_BYTES + Aead.TAG_BYTES) {
      return null;
    }
    int length = sealed.length - NONCE_BYTES;
    byte[] plain = new byte[length - Aead.TAG_BYTES];
    ByteBuffer parts = ByteBuffer.wrap(sealed);
    byte[] ad = bytesOf(place);
    return aead.open(
            parts.getInt(),
            parts.getLong(),
            ad,
            0,
            ad.length,
            sealed,
            NONCE_BYTES,
            length,
            plain,
            0)
        ? plain
        : null;
  }

  private static byte[] bytesOf(long[] place) {
    ByteBuffer bytes = ByteBuffer.allocate(place.length * Long.BYTES);
    bytes.asLongBuffer().put(place);
    return bytes.array();
  }
}
