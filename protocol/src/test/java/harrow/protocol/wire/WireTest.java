package harrow.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harrow.protocol.api.Address;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WireTest {
  private static final Address V6 = new Address(0x20010db8L << 32, 7, 65535);

  private final Writer out = new Writer(0);

  @Test
  void fieldsComeBackInOrder() {
    writeFields();
    Reader in = new Reader(out.toBytes());
    readFields(in);
    assertThat(in.remaining()).isZero();
  }

  @Test
  void everyShorterPrefixIsMalformed() {
    writeFields();
    for (int length = 0; length < out.size(); length++) {
      // The rest of the array is there to be read by mistake.
      Reader in = new Reader(out.array(), 0, length);
      assertThatThrownBy(() -> readFields(in)).isInstanceOf(MalformedException.class);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 127, 128, 16_383, 16_384, 1L << 32, (1L << 56) - 1})
  void numbersComeBack(long number) {
    assertThat(new Reader(out.number(number).toBytes()).number()).isEqualTo(number);
  }

  @ParameterizedTest
  @ValueSource(longs = {-1, Long.MIN_VALUE, Long.MAX_VALUE})
  void noNumberIsNegativeOrNearOverflow(long number) {
    assertMalformed(out.number(number), Reader::number);
  }

  @Test
  void setsOfAnyDensityComeBack() {
    Random random = new Random(1);
    for (int percent = 0; percent <= 100; percent++) {
      BitSet set = new BitSet();
      for (int i = 0; i < 300; i++) {
        set.set(i, random.nextInt(100) < percent);
      }
      assertThat(new Reader(out.clear().bits(set).toBytes()).bits(300)).isEqualTo(set);
    }
  }

  @Test
  void aSetOfEveryoneTakesAFewBytes() {
    BitSet everyone = new BitSet();
    everyone.set(0, 4096);
    assertThat(out.bits(everyone).size()).isLessThan(8);
    assertMalformed(out, in -> in.bits(4095));
  }

  @Test
  void aClaimedLengthIsNotBelieved() {
    out.number(Integer.MAX_VALUE).u8(0);
    assertMalformed(out, Reader::blob);
    assertMalformed(out, Reader::text);
    assertMalformed(out, in -> in.list(Integer.MAX_VALUE, Reader::u8));
  }

  @Test
  void whatIsNotOfItsKindIsMalformed() {
    assertMalformed(out.clear().blob(new byte[] {(byte) 0xc3, 0x28}), Reader::text);
    for (String unprintable : List.of("médecins", "\033[2J", "\n", "\177")) {
      assertMalformed(out.clear().text(unprintable), Reader::text);
    }
    assertMalformed(out.clear().blob(new byte[5]).fixed(7400, 2), Reader::address);
    assertMalformed(out.clear().number(2), in -> in.oneOf(new String[] {"a", "b"}));
    assertMalformed(out.clear().number(3).raw(new byte[3]), in -> in.list(2, Reader::u8));
  }

  private void writeFields() {
    out.u8(200).flag(true).id(-2).number(300).blob(new byte[] {1, 2}).text("~ medics!");
    out.address(Address.v4(0x0a000307, 7400)).address(V6);
    out.list(List.of("a", ""), (text, w) -> w.text(text));
  }

  private static void readFields(Reader in) {
    assertThat(Arrays.<Object>asList(in.u8(), in.flag(), in.id(), in.number()))
        .containsExactly(200, true, -2L, 300L);
    assertThat(in.blob()).containsExactly(1, 2);
    assertThat(in.text()).isEqualTo("~ medics!");
    assertThat(in.address()).hasToString("10.0.3.7:7400");
    assertThat(in.address()).isEqualTo(V6);
    assertThat(in.list(2, Reader::text)).containsExactly("a", "");
  }

  private static void assertMalformed(Writer bytes, Consumer<Reader> read) {
    assertThatThrownBy(() -> read.accept(new Reader(bytes.toBytes())))
        .isInstanceOf(MalformedException.class);
  }
}
