package harrow.crypto;

import static harrow.crypto.Aead.NONCE_BYTES;

import java.util.Arrays;

/**
 * A SHA-256 chain over ciphertexts, each with the lane and the counter that are its nonce. A link
 * covers all before it. Every delivered message passes through one, so a link allocates only its
 * hash.
 */
public final class HashChain {
  /** The label, the latest link and a nonce. Their widths are fixed, so no length need follow. */
  private final byte[] head;

  /** The label keeps its links apart from every other {@link Hash}. */
  public HashChain(String label, byte[] origin) {
    if (origin.length != Hash.BYTES) {
      throw new IllegalArgumentException("a chain starts from a hash");
    }
    byte[] framed = Hash.frame(label, origin);
    head = Arrays.copyOf(framed, framed.length + NONCE_BYTES);
  }

  /** Returns the new link. */
  public byte[] append(int lane, long counter, byte[] sealed) {
    int at = head.length - NONCE_BYTES;
    Hash.putInt(head, at, lane);
    Hash.putInt(head, at + Integer.BYTES, (int) (counter >>> Integer.SIZE));
    Hash.putInt(head, at + 2 * Integer.BYTES, (int) counter);
    byte[] link = Suite.ACTIVE.sha256(head, sealed);
    System.arraycopy(link, 0, head, at - Hash.BYTES, Hash.BYTES);
    return link;
  }
}
