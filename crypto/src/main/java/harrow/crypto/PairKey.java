package harrow.crypto;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.bouncycastle.crypto.macs.SipHash;

/**
 * A key for SipHash tags that two devices share without ever having spoken. It comes from their
 * long-term keys, so it hides nothing that those would not give away, and is never erased.
 */
public final class PairKey {
  /** Takes its key as words, so that a tag reads one object that has gone cold, and not three. */
  private static final class KeyedSipHash extends SipHash {
    KeyedSipHash(long low, long high) {
      k0 = low;
      k1 = high;
      reset();
    }
  }

  private final long outwardLow;
  private final long outwardHigh;
  private final long inwardLow;
  private final long inwardHigh;

  public PairKey(Identity me, Credential other) {
    // A device that enrols a key of low order only lets anybody speak for it.
    Secret shared =
        me.key().dhSecret().agree(other.dhKey()).orElseGet(() -> Secret.of(new byte[Secret.BYTES]));
    ByteBuffer outward = derive(shared, me.credential(), other);
    outwardLow = outward.getLong();
    outwardHigh = outward.getLong();
    ByteBuffer inward = derive(shared, other, me.credential());
    inwardLow = inward.getLong();
    inwardHigh = inward.getLong();
    shared.erase();
  }

  /**
   * Both names go in, since a device can enrol another's public key. Their order does too, so that
   * a tag cannot be reflected to its maker.
   */
  private static ByteBuffer derive(Secret shared, Credential from, Credential to) {
    return ByteBuffer.wrap(shared.authenticate("harrow pair key", from.holder(), to.holder()))
        .order(ByteOrder.LITTLE_ENDIAN);
  }

  /** This device's tag for the other. */
  public long tag(byte[] statement) {
    return sipHash(outwardLow, outwardHigh, statement);
  }

  /** The tag that the other device would make for this one. */
  public long expectedTag(byte[] statement) {
    return sipHash(inwardLow, inwardHigh, statement);
  }

  private static long sipHash(long low, long high, byte[] statement) {
    CryptoMeter.noteIfRunning(CryptoMeter.Operation.TAG);
    SipHash mac = new KeyedSipHash(low, high);
    mac.update(statement, 0, statement.length);
    return mac.doFinal();
  }
}
