package harrow.crypto;

import static java.math.BigInteger.ONE;
import static java.math.BigInteger.TWO;
import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * A signer adds the point of order two to its R, or to its key. Every member must come to one
 * verdict (O7).
 */
class SuitesAgreeTest {
  private static final BigInteger P = TWO.pow(255).subtract(BigInteger.valueOf(19));
  private static final BigInteger L =
      TWO.pow(252).add(new BigInteger("27742317777372353535851937790883648493"));

  private final Suite java = new JavaSuite();
  private final Suite sodium = Suite.ACTIVE;

  @Test
  void onSignaturesWithASmallPartInR() throws Exception {
    byte[] seed = new byte[32];
    byte[] key = java.ed25519Public(seed);
    for (int i = 1; i <= 100; i++) {
      byte[] message = {(byte) i};
      byte[] nonce = new byte[32];
      nonce[0] = (byte) i;
      byte[] signature = sign(seed, key, nonce, tainted(java.ed25519Public(nonce)), message);

      assertThat(java.ed25519Verify(key, message, signature)).isFalse();
      assertThat(sodium.ed25519Verify(key, message, signature)).isFalse();
    }
  }

  /** A device chooses its own key. Libsodium would take half of these signatures, and Java all. */
  @Test
  void onAKeyWithASmallPart() throws Exception {
    byte[] seed = new byte[32];
    byte[] key = java.ed25519Public(seed);
    byte[] message = {1};
    for (int i = 1; i <= 20; i++) {
      byte[] nonce = new byte[32];
      nonce[0] = (byte) i;
      for (byte[] stated : List.of(key, tainted(key))) {
        byte[] r = java.ed25519Public(nonce);
        byte[] signature = sign(seed, stated, nonce, r, Hash.frame("test", message));

        assertThat(credentialFor(stated).verify("test", message, signature))
            .isEqualTo(Arrays.equals(stated, key));
        assertThat(preloaded(credentialFor(stated)).verify("test", message, signature))
            .isEqualTo(Arrays.equals(stated, key));
      }
    }
  }

  private static Credential preloaded(Credential credential) {
    SigningKey authority = new SigningKey(Secret.of(new byte[Secret.BYTES]));
    return Bundle.sign(authority, List.of(credential)).credentials().getFirst();
  }

  private static Credential credentialFor(byte[] key) {
    Entropy entropy = Entropy.seeded(1);
    byte[] encoded =
        CertificateAuthority.create(entropy).issue("a", List.of(), entropy).credential().encode();
    System.arraycopy(key, 0, encoded, encoded.length - Suite.SIGNATURE_BYTES - 32, 32);
    return Credential.parse(encoded).orElseThrow();
  }

  /** (x, y) + (0, -1) = (-x, -y) */
  private static byte[] tainted(byte[] point) {
    byte[] sum = bytes(P.subtract(number(point).clearBit(255)));
    sum[31] |= (byte) (~point[31] & 0x80);
    return sum;
  }

  private static byte[] sign(byte[] seed, byte[] key, byte[] nonce, byte[] r, byte[] message)
      throws Exception {
    MessageDigest hash = MessageDigest.getInstance("SHA-512");
    hash.update(r);
    hash.update(key);
    BigInteger s = number(hash.digest(message)).multiply(scalar(seed)).add(scalar(nonce)).mod(L);
    byte[] signature = Arrays.copyOf(r, 64);
    System.arraycopy(bytes(s), 0, signature, 32, 32);
    return signature;
  }

  private static BigInteger scalar(byte[] seed) throws Exception {
    byte[] half = Arrays.copyOf(MessageDigest.getInstance("SHA-512").digest(seed), 32);
    return number(half).shiftRight(3).shiftLeft(3).and(TWO.pow(254).subtract(ONE)).setBit(254);
  }

  private static BigInteger number(byte[] littleEndian) {
    BigInteger value = BigInteger.ZERO;
    for (int i = littleEndian.length - 1; i >= 0; i--) {
      value = value.shiftLeft(8).or(BigInteger.valueOf(littleEndian[i] & 0xff));
    }
    return value;
  }

  private static byte[] bytes(BigInteger value) {
    byte[] littleEndian = new byte[32];
    for (int i = 0; i < 32; i++) {
      littleEndian[i] = value.shiftRight(8 * i).byteValue();
    }
    return littleEndian;
  }
}
