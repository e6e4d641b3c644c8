package harrow.crypto;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;

/** The public half of a {@link DeviceKey}. Credentials that share it are one device's. */
public final class PublicKeys implements Comparable<PublicKeys> {
  static final int BYTES = 2 * Suite.KEY_BYTES;

  /** To match another's digest takes as much work as to break its curve. */
  static final int DIGEST_BYTES = 16;

  private final byte[] encoded;

  PublicKeys(byte[] encoded) {
    this.encoded = encoded;
  }

  PublicKeys(byte[] dhKey, byte[] verifyingKey) {
    this(ByteBuffer.allocate(BYTES).put(dhKey).put(verifyingKey).array());
  }

  byte[] encode() {
    return encoded.clone();
  }

  byte[] digest() {
    return Arrays.copyOf(Hash.of("device key id", encoded), DIGEST_BYTES);
  }

  /** Tells this key from any other, in 32 hexadecimal digits. */
  public String fingerprint() {
    return HexFormat.of().formatHex(digest());
  }

  @Override
  public int compareTo(PublicKeys other) {
    return Arrays.compareUnsigned(encoded, other.encoded);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof PublicKeys that && Arrays.equals(encoded, that.encoded);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(encoded);
  }
}
