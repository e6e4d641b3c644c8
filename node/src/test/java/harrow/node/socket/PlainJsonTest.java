package harrow.node.socket;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The short cuts past Jackson must give what Jackson would. */
class PlainJsonTest {
  @Test
  void theSearchesFindEveryByteAtEveryPlaceInAWord() {
    for (int value = 0; value < 256; value++) {
      boolean special = value < 32 || value > 127 || value == '"' || value == '\\';
      for (int at = 0; at < 22; at++) {
        byte[] bytes = " !#[]~\177abcdefghijklmno".getBytes(ISO_8859_1);
        bytes[at] = (byte) value;
        boolean inside = at >= 1 && at < 20;
        assertThat(Scan.pastPlain(bytes, 1, 20)).isEqualTo(special && inside ? at : 20);
        assertThat(Scan.toNewline(bytes, 1, 20)).isEqualTo(value == '\n' && inside ? at : 20);
      }
    }
  }

  @Test
  void anOrdinarySendIsReadWithoutJackson() {
    Map<String, Object> fields = new HashMap<>();
    assertThat(read("{'op': 'send', 'text':'a b', 'hold_ms':30000,'min_members':0}\r", fields))
        .isTrue();
    assertThat(fields)
        .isEqualTo(
            Map.of(
                "op",
                new PlainFields.Ascii("send"),
                "text",
                new PlainFields.Ascii("a b"),
                "hold_ms",
                30_000,
                "min_members",
                0));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "{'op",
        "{'op':'send",
        "{'op':'send'",
        "{'op':'send',}",
        "{'op':'send'}x",
        "{'op':'send','op':'send'}",
        "{'text':'a\\n'}",
        "{'text':'é'}",
        "{'text':'\t'}",
        "{'hold_ms':}",
        "{'hold_ms':01}",
        "{'hold_ms':1.5}",
        "{'hold_ms':1 2}",
        "{'hold_ms':4294967297}",
        "{'op':'send','keep_s':5}"
      })
  void anyOtherLineIsDeclined(String line) {
    assertThat(read(line, new HashMap<>())).isFalse();
  }

  @Test
  void valuesAreWrittenAsJacksonWritesThem() throws IOException {
    ByteArrayOutputStream theirs = new ByteArrayOutputStream();
    LineWriter line = new LineWriter();
    JsonGenerator json = RequestParser.JSON.createGenerator(theirs);
    long[] numbers = {
      0, 9, 10, 999, 1000, -1, Integer.MAX_VALUE, 1L << 31, Long.MAX_VALUE, Long.MIN_VALUE
    };
    for (int length = 0; length < 1100; length++) {
      for (String last : new String[] {"", "\"", "\\", "\n", "é", "\ud800"}) {
        String text = "x".repeat(length) + last;
        line.string(text);
        json.writeString(text);
        for (long number : numbers) {
          line.number(number);
          json.writeNumber(number);
        }
        byte[] bytes = Arrays.copyOf(text.getBytes(UTF_8), text.length());
        line.text(bytes);
        json.writeString(new String(bytes, UTF_8));
        line.data(bytes);
        json.writeBinary(bytes);
      }
    }
    json.flush();
    byte[] ours = Arrays.copyOf(line.array(), line.size());
    assertThat(Arrays.mismatch(ours, theirs.toByteArray())).isEqualTo(-1);
  }

  /** The bytes around the line must not be taken for part of it. */
  private static boolean read(String line, Map<String, Object> fields) {
    byte[] bytes = ("{" + line + "'}").replace('\'', '"').getBytes(UTF_8);
    return new PlainFields(bytes, 1, bytes.length - 3).readInto(fields);
  }
}
