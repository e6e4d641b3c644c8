package harrow.crypto;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;

/**
 * A secret that all of an authority's devices with grants share, and its relays lack. It hides the
 * names of groups from relays, and nothing else rests on it.
 *
 * <p>It is the authority's signature of a fixed text. So a device that is given it by another can
 * check it, and an authority of any age has one.
 */
public final class FleetKey {
  static final int SEALED_BYTES = Suite.KEY_BYTES + Suite.SIGNATURE_BYTES + Aead.TAG_BYTES;

  private static final String LABEL = "harrow fleet key 1";

  private final byte[] signature;

  private FleetKey(byte[] signature) {
    this.signature = signature;
  }

  static FleetKey of(SigningKey authority) {
    return new FleetKey(authority.sign(LABEL, new byte[0]));
  }

  /** Empty unless the bytes are that authority's fleet key. */
  public static Optional<FleetKey> check(Authority authority, byte[] encoded) {
    return SigningKey.verify(authority.encode(), LABEL, new byte[0], encoded)
        ? Optional.of(new FleetKey(encoded.clone()))
        : Optional.empty();
  }

  public byte[] encode() {
    return signature.clone();
  }

  /** Like {@link Authority#tag}, but no relay can make it. */
  public byte[] tag(String label, byte[] message) {
    return Hash.of(label, signature, message);
  }

  /** Encrypts it to an X25519 key. Empty if that has low order. */
  Optional<byte[]> sealFor(byte[] publicKey) {
    Secret ephemeral = new Secret(tag("fleet key ephemeral", publicKey));
    return ephemeral
        .agree(publicKey)
        .map(shared -> OneTimeKey.seal(shared.derive(LABEL), new byte[0], signature))
        .map(
            sealed -> ByteBuffer.allocate(SEALED_BYTES).put(ephemeral.blind()).put(sealed).array());
  }

  static Optional<FleetKey> open(Authority authority, Secret secret, byte[] sealed) {
    if (sealed.length != SEALED_BYTES) {
      return Optional.empty();
    }
    byte[] body = Arrays.copyOfRange(sealed, Suite.KEY_BYTES, SEALED_BYTES);
    return secret
        .agree(Arrays.copyOf(sealed, Suite.KEY_BYTES))
        .flatMap(shared -> OneTimeKey.open(shared.derive(LABEL), new byte[0], body))
        .flatMap(encoded -> check(authority, encoded));
  }

  @Override
  public String toString() {
    return "FleetKey";
  }
}
