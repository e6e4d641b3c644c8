package harrow.crypto;

import org.bouncycastle.crypto.macs.SipHash;
import org.bouncycastle.crypto.params.KeyParameter;

/**
 * A key for SipHash tags that two devices share without ever having spoken. It comes from their
 * long-term keys, so it hides nothing that those would not give away, and is never erased.
 */
public final class PairKey {
  private static final int BYTES = 16;

  private final KeyParameter outward;
  private final KeyParameter inward;

  public PairKey(Identity me, Credential other) {
    // A device that enrols a key of low order only lets anybody speak for it.
    Secret shared =
        me.key().dhSecret().agree(other.dhKey()).orElseGet(() -> Secret.of(new byte[Secret.BYTES]));
    outward = derive(shared, me.credential(), other);
    inward = derive(shared, other, me.credential());
    shared.erase();
  }

  /**
   * Both names go in, since a device can enrol another's public key. Their order does too, so that
   * a tag cannot be reflected to its maker.
   */
  private static KeyParameter derive(Secret shared, Credential from, Credential to) {
    return new KeyParameter(
        shared.authenticate("harrow pair key", from.holder(), to.holder()), 0, BYTES);
  }

  /** This device's tag for the other. */
  public long tag(byte[] statement) {
    return sipHash(outward, statement);
  }

  /** The tag that the other device would make for this one. */
  public long expectedTag(byte[] statement) {
    return sipHash(inward, statement);
  }

  private static long sipHash(KeyParameter key, byte[] statement) {
    CryptoMeter.noteIfRunning(CryptoMeter.Operation.TAG);
    SipHash mac = new SipHash();
    mac.init(key);
    mac.update(statement, 0, statement.length);
    return mac.doFinal();
  }
}
