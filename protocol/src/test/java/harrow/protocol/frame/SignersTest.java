package harrow.protocol.frame;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.BitSet;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SignersTest {
  private final Random random = new Random(1);

  @Test
  void countsAddUp() {
    int[] counts = new int[100];
    Signers sum = Signers.NOBODY;
    for (int i = 0; i < 100; i++) {
      BitSet places = BitSet.valueOf(new long[] {random.nextLong(), random.nextLong()}).get(0, 100);
      places.stream().forEach(place -> counts[place] += 2);
      sum = sum.plus(Signers.of(places).plus(Signers.of(places)));
    }
    for (int place = 0; place < counts.length; place++) {
      assertThat(sum.countOf(place)).isEqualTo(counts[place]);
    }
  }

  @Test
  void tagsAddModuloThePrime() {
    BigInteger prime = BigInteger.TWO.pow(61).subtract(BigInteger.ONE);
    BigInteger exact = BigInteger.ZERO;
    long sum = 0;
    for (int i = 0; i < 1000; i++) {
      long bits = i == 0 ? -1 : i == 1 ? prime.longValue() : random.nextLong();
      exact = exact.add(new BigInteger(Long.toUnsignedString(bits))).mod(prime);
      sum = TagSum.plus(sum, TagSum.reduce(bits));
      assertThat(sum).isEqualTo(exact.longValue());
    }
  }
}
