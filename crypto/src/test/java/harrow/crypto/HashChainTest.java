package harrow.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Random;
import org.junit.jupiter.api.Test;

class HashChainTest {
  @Test
  void aLinkIsTheHashOfTheLabelTheLastLinkTheNonceAndTheBytes() throws NoSuchAlgorithmException {
    Random random = new Random(1);
    byte[] link = Hash.of("origin");
    HashChain chain = new HashChain("test", link);
    for (int length : new int[] {0, 1, 63, 64, 300, 4096, 70_000, 0}) {
      int lane = random.nextInt();
      long counter = random.nextLong();
      byte[] sealed = new byte[length];
      random.nextBytes(sealed);
      MessageDigest expected = MessageDigest.getInstance("SHA-256");
      expected.update(Hash.frame("test", link));
      expected.update(ByteBuffer.allocate(12).putInt(lane).putLong(counter).array());
      link = expected.digest(sealed);
      assertThat(chain.append(lane, counter, sealed)).isEqualTo(link);
    }
  }
}
