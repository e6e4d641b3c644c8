package harrow.crypto;

import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * An X25519 key that a node draws when it starts and never writes down. A device's key can be
 * copied from its disk, but this cannot, so it tells one run of a node from every other.
 */
public final class RunKey {
  public static final int BYTES = Suite.KEY_BYTES;

  private final Secret secret;
  private final byte[] publicKey;
  private final long id;

  public RunKey(Identity identity, Entropy entropy) {
    secret = Secret.random(entropy);
    publicKey = secret.blind();
    id = idOf(identity.credential(), publicKey);
  }

  /**
   * The name of a run. The device's name and keys are hashed in so that a search for a second key
   * with a given id must be made for each device separately.
   */
  public static long idOf(Credential device, byte[] publicKey) {
    return ByteBuffer.wrap(Hash.of("run id", device.holder(), publicKey)).getLong();
  }

  public long id() {
    return id;
  }

  public byte[] publicKey() {
    return publicKey.clone();
  }

  /** A secret that only this run and that one can compute. Empty if that key has low order. */
  public Optional<Secret> agree(byte[] otherPublicKey) {
    return secret.agree(otherPublicKey);
  }
}
