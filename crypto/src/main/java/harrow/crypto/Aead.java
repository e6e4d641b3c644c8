package harrow.crypto;

import java.nio.ByteBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * AES-256-GCM under one key, for one thread at a time.
 *
 * <p>The nonce is a lane and a counter. Each sealer owns a lane and never repeats a counter in it.
 * Input and output may be the very same range, but must not otherwise overlap.
 */
public final class Aead {
  public static final int TAG_BYTES = 16;

  static final int NONCE_BYTES = Integer.BYTES + Long.BYTES;

  private final long origin;
  private Suite.@Nullable Gcm gcm;

  /** Copies the key; the caller still erases its own. */
  public Aead(Secret key) {
    gcm = key.lend(Suite.ACTIVE::aes256Gcm);
    origin = key.origin();
  }

  /** The {@link Secret#mark} that the key inherited, or 0 if none. */
  public long origin() {
    return origin;
  }

  /** Writes {@code len + TAG_BYTES} bytes. */
  public void seal(
      int lane,
      long counter,
      byte[] ad,
      int adOff,
      int adLen,
      byte[] in,
      int inOff,
      int len,
      byte[] out,
      int outOff) {
    Objects.checkFromIndexSize(adOff, adLen, ad.length);
    Objects.checkFromIndexSize(inOff, len, in.length);
    Objects.checkFromIndexSize(outOff, len + TAG_BYTES, out.length);
    gcm().seal(lane, counter, ad, adOff, adLen, in, inOff, len, out, outOff);
  }

  /**
   * Writes {@code len - TAG_BYTES} bytes.
   *
   * @return false if the input is not authentic; the output range then holds nothing of use
   */
  public boolean open(
      int lane,
      long counter,
      byte[] ad,
      int adOff,
      int adLen,
      byte[] in,
      int inOff,
      int len,
      byte[] out,
      int outOff) {
    if (len < TAG_BYTES) {
      return false;
    }
    Objects.checkFromIndexSize(adOff, adLen, ad.length);
    Objects.checkFromIndexSize(inOff, len, in.length);
    Objects.checkFromIndexSize(outOff, len - TAG_BYTES, out.length);
    return gcm().open(lane, counter, ad, adOff, adLen, in, inOff, len, out, outOff);
  }

  /** Forgets the key. Any later use throws. */
  public void erase() {
    if (gcm != null) {
      gcm.erase();
      gcm = null;
    }
  }

  private Suite.Gcm gcm() {
    if (gcm == null) {
      throw new IllegalStateException("key used after it was erased");
    }
    return gcm;
  }

  /** Most significant byte first. */
  static byte[] nonce(int lane, long counter) {
    return ByteBuffer.allocate(NONCE_BYTES).putInt(lane).putLong(counter).array();
  }
}
