package harrow.crypto;

import org.bouncycastle.util.Arrays;

/** The primitives of Harrow's one cipher suite. Implementations give identical bytes. */
interface Suite {
  int KEY_BYTES = 32;
  int SIGNATURE_BYTES = 64;

  /** The implementation that this process uses. */
  Suite ACTIVE = Suites.choose();

  /** For people. */
  String name();

  byte[] sha256(byte[] message);

  /** Of the one followed by the other. Neither is secret, so their copies need not be wiped. */
  default byte[] sha256(byte[] head, byte[] body) {
    return sha256(Arrays.concatenate(head, body));
  }

  byte[] hmacSha256(byte[] key, byte[] message);

  byte[] x25519Base(byte[] scalar);

  /** Returns false if the point has low order. */
  boolean x25519(byte[] scalar, byte[] point, byte[] shared);

  byte[] ed25519Public(byte[] seed);

  byte[] ed25519Sign(byte[] seed, byte[] publicKey, byte[] message);

  boolean ed25519Verify(byte[] publicKey, byte[] message, byte[] signature);

  /** Keeps no reference to the key's array. */
  Gcm aes256Gcm(byte[] key);

  /** One key's cipher, whose nonce is {@link Aead#nonce}. The caller has checked every range. */
  interface Gcm {
    void seal(
        int lane,
        long counter,
        byte[] ad,
        int adOff,
        int adLen,
        byte[] in,
        int inOff,
        int len,
        byte[] out,
        int outOff);

    boolean open(
        int lane,
        long counter,
        byte[] ad,
        int adOff,
        int adLen,
        byte[] in,
        int inOff,
        int len,
        byte[] out,
        int outOff);

    void erase();
  }
}
