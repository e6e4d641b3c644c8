package harrow.protocol.frame;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import harrow.protocol.wire.MalformedException;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class CodecTest {
  private final Specimens specimens = new Specimens(1);

  static Stream<Class<?>> kinds() {
    return Specimens.kindsOf(Frame.class);
  }

  @ParameterizedTest
  @MethodSource("kinds")
  void everyFieldComesBack(Class<?> kind) {
    for (int i = 0; i < 10; i++) {
      Frame frame = specimens.frame(kind);
      Reader in = new Reader(Codec.encode(frame));
      assertThat(Codec.decode(in))
          .isExactlyInstanceOf(kind)
          .usingRecursiveComparison()
          .isEqualTo(frame);
      assertThat(in.remaining()).isZero();
    }
  }

  @ParameterizedTest
  @MethodSource("kinds")
  void aFrameCutShortIsMalformed(Class<?> kind) {
    byte[] bytes = Codec.encode(specimens.frame(kind));
    for (int length = 0; length < bytes.length; length++) {
      Reader in = new Reader(bytes, 0, length);
      assertThatThrownBy(() -> Codec.decode(in)).isInstanceOf(MalformedException.class);
    }
  }

  @ParameterizedTest
  @MethodSource("kinds")
  void aDamagedFrameIsAnotherFrameOrMalformed(Class<?> kind) {
    Random random = new Random(2);
    for (int i = 0; i < 500; i++) {
      byte[] bytes = Codec.encode(specimens.frame(kind));
      int length = bytes.length;
      bytes[random.nextInt(length)] = (byte) random.nextInt();
      Throwable thrown = catchThrowable(() -> Codec.decode(new Reader(bytes, 0, length)));
      if (thrown != null) {
        assertThat(thrown).isInstanceOf(MalformedException.class);
      }
    }
  }

  @Test
  void anUnknownKindIsMalformed() {
    assertThatThrownBy(() -> Codec.decode(new Reader(new byte[] {(byte) 255, 0, 0, 0})))
        .isInstanceOf(MalformedException.class);
  }

  /** No kind may read to the end of its bytes, or a later build could never add to it. */
  @ParameterizedTest
  @MethodSource("kinds")
  void appendedFieldsChangeNothing(Class<?> kind) {
    byte[] bytes = Codec.encode(specimens.frame(kind));
    for (int first = 0; first < 256; first++) {
      Reader in = new Reader(new Writer(0).raw(bytes).u8(first).u8(1).toBytes());
      assertThat(Codec.encode(Codec.decode(in))).isEqualTo(bytes);
      assertThat(in.remaining()).isEqualTo(2);
    }
  }
}
