package harrow.crypto;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.bouncycastle.math.ec.rfc7748.X25519;
import org.bouncycastle.math.ec.rfc8032.Ed25519;

/** The suite on any JVM: the JDK's hash and cipher, and Bouncy Castle's faster curves. */
final class JavaSuite implements Suite {
  static final String NAME = "java";

  @Override
  public String name() {
    return NAME;
  }

  @Override
  public byte[] sha256(byte[] message) {
    try {
      return MessageDigest.getInstance("SHA-256").digest(message);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public byte[] hmacSha256(byte[] key, byte[] message) {
    try {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(key, "HmacSHA256"));
      return mac.doFinal(message);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public byte[] x25519Base(byte[] scalar) {
    byte[] point = new byte[KEY_BYTES];
    X25519.scalarMultBase(scalar, 0, point, 0);
    return point;
  }

  @Override
  public boolean x25519(byte[] scalar, byte[] point, byte[] shared) {
    return X25519.calculateAgreement(scalar, 0, point, 0, shared, 0);
  }

  @Override
  public byte[] ed25519Public(byte[] seed) {
    byte[] publicKey = new byte[KEY_BYTES];
    Ed25519.generatePublicKey(seed, 0, publicKey, 0);
    return publicKey;
  }

  @Override
  public byte[] ed25519Sign(byte[] seed, byte[] publicKey, byte[] message) {
    byte[] signature = new byte[SIGNATURE_BYTES];
    Ed25519.sign(seed, 0, publicKey, 0, message, 0, message.length, signature, 0);
    return signature;
  }

  @Override
  public boolean ed25519Verify(byte[] publicKey, byte[] message, byte[] signature) {
    // Bouncy Castle clears the cofactor and libsodium does not, which shows unless R has none.
    return Ed25519.verify(signature, 0, publicKey, 0, message, 0, message.length)
        && isOfPrimeOrder(signature);
  }

  /** Whether the bytes begin with an Ed25519 point that has no part of small order. */
  static boolean isOfPrimeOrder(byte[] point) {
    return Ed25519.validatePublicKeyFull(point, 0);
  }

  @Override
  public Gcm aes256Gcm(byte[] key) {
    try {
      return new JdkGcm(Cipher.getInstance("AES/GCM/NoPadding"), new SecretKeySpec(key, "AES"));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  private record JdkGcm(Cipher cipher, SecretKeySpec key) implements Gcm {
    private static final int TAG_BITS = 8 * Aead.TAG_BYTES;

    @Override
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
      try {
        cipher.init(
            Cipher.ENCRYPT_MODE, key, new GCMParameterSpec(TAG_BITS, Aead.nonce(lane, counter)));
        cipher.updateAAD(ad, adOff, adLen);
        cipher.doFinal(in, inOff, len, out, outOff);
      } catch (GeneralSecurityException e) {
        throw new IllegalStateException(e);
      }
    }

    @Override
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
      try {
        cipher.init(
            Cipher.DECRYPT_MODE, key, new GCMParameterSpec(TAG_BITS, Aead.nonce(lane, counter)));
        cipher.updateAAD(ad, adOff, adLen);
        cipher.doFinal(in, inOff, len, out, outOff);
        return true;
      } catch (AEADBadTagException e) {
        return false;
      } catch (GeneralSecurityException e) {
        throw new IllegalStateException(e);
      }
    }

    @Override
    public void erase() {
      // The JDK cannot wipe its copies of the key. Aead drops this object, which makes them
      // garbage.
    }
  }
}
