package harrow.crypto;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node with libsodium and one without must not be able to tell each other apart. */
class SuiteTest {
  static final List<byte[]> LOW_ORDER_POINTS =
      List.of(
          hex("0000000000000000000000000000000000000000000000000000000000000000"),
          hex("0100000000000000000000000000000000000000000000000000000000000000"),
          hex("e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800"),
          hex("5f9c95bca3508c24b1d0b1559c83ef5b04445cc4581c8e86d8224eddd09f1157"),
          hex("ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f"),
          hex("edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f"),
          hex("eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f"),
          hex("0100000000000000000000000000000000000000000000000000000000000080"));

  private final Suite java = new JavaSuite();
  private final Suite sodium = Suite.ACTIVE;

  @BeforeEach
  void libsodiumIsInUseWhereverItIsBundled() {
    assumeTrue(
        System.getProperty("os.name").equals("Linux")
            && System.getProperty("os.arch").equals("amd64"));
    assertThat(Suites.active()).startsWith("libsodium");
  }

  @Test
  void bothGiveTheSameBytesOnManyThreadsAtOnce() {
    IntStream.range(0, 600).parallel().forEach(this::compare);
  }

  @Test
  void bothGiveTheSameBytesForMessagesThatOutgrowTheScratchMemory() {
    IntStream.of(3_800, 3_840, 3_841, 4_096, 65_536, 300_001, 10).forEach(this::compare);
  }

  @Test
  void bothRejectEveryPointOfLowOrder() {
    byte[] scalar = bytes(Entropy.seeded(1), 32);
    for (Suite suite : List.of(java, sodium)) {
      assertThat(LOW_ORDER_POINTS).noneMatch(point -> suite.x25519(scalar, point, new byte[32]));
    }
  }

  @Test
  void bothRejectTheSignatureThatFitsEveryMessageUnderTheIdentityPoint() {
    byte[] identity = LOW_ORDER_POINTS.get(1);
    for (Suite suite : List.of(java, sodium)) {
      assertThat(suite.ed25519Verify(identity, new byte[3], Arrays.copyOf(identity, 64))).isFalse();
    }
  }

  private void compare(int length) {
    Entropy entropy = Entropy.seeded(length);
    byte[] key = bytes(entropy, 32);
    byte[] message = bytes(entropy, length);
    assertThat(sodium.sha256(message)).isEqualTo(java.sha256(message));
    assertThat(sodium.hmacSha256(key, message)).isEqualTo(java.hmacSha256(key, message));
    assertThat(sodium.x25519Base(key)).isEqualTo(java.x25519Base(key));

    byte[] point = bytes(entropy, 32);
    byte[][] shared = new byte[2][32];
    assertThat(sodium.x25519(key, point, shared[0]) && java.x25519(key, point, shared[1])).isTrue();
    assertThat(shared[0]).isEqualTo(shared[1]);

    byte[] publicKey = java.ed25519Public(key);
    byte[] signature = java.ed25519Sign(key, publicKey, message);
    byte[] forged = signature.clone();
    forged[length % 64] ^= 4;
    assertThat(sodium.ed25519Public(key)).isEqualTo(publicKey);
    assertThat(sodium.ed25519Sign(key, publicKey, message)).isEqualTo(signature);

    int lane = (int) entropy.nextLong();
    long counter = entropy.nextLong();
    int adLen = length % 40;
    byte[] ad = bytes(entropy, 2 + adLen);
    byte[] sealed = new byte[3 + length + Aead.TAG_BYTES];
    java.aes256Gcm(key).seal(lane, counter, ad, 2, adLen, message, 0, length, sealed, 3);
    for (Suite suite : List.of(java, sodium)) {
      assertThat(suite.ed25519Verify(publicKey, message, signature)).isTrue();
      assertThat(suite.ed25519Verify(publicKey, message, forged)).isFalse();

      Suite.Gcm gcm = suite.aes256Gcm(key);
      byte[] inPlace = new byte[sealed.length];
      System.arraycopy(message, 0, inPlace, 3, length);
      gcm.seal(lane, counter, ad, 2, adLen, inPlace, 3, length, inPlace, 3);
      assertThat(inPlace).isEqualTo(sealed);

      byte[] opened = new byte[length];
      inPlace[3 + length / 2] ^= 1;
      assertThat(gcm.open(lane, counter, ad, 2, adLen, inPlace, 3, sealed.length - 3, opened, 0))
          .isFalse();
      assertThat(gcm.open(lane, counter, ad, 2, adLen, sealed, 3, sealed.length - 3, opened, 0))
          .isTrue();
      assertThat(opened).isEqualTo(message);
    }
  }

  private static byte[] bytes(Entropy entropy, int length) {
    byte[] bytes = new byte[length];
    entropy.fill(bytes);
    return bytes;
  }

  private static byte[] hex(String digits) {
    return HexFormat.of().parseHex(digits);
  }
}
