package harrow.crypto;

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
    return OneTimeKey.sealFor(publicKey, ephemeral, LABEL, signature);
  }

  static Optional<FleetKey> open(Authority authority, Secret secret, byte[] sealed) {
    return OneTimeKey.openWith(secret, LABEL, sealed).flatMap(encoded -> check(authority, encoded));
  }

  @Override
  public String toString() {
    return "FleetKey";
  }
}
