package harrow.cli.talk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.client.Payload;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InputLinesTest {
  @ParameterizedTest
  @ValueSource(ints = {7, 4096, Integer.MAX_VALUE})
  void linesComeWholeHoweverTheInputIsCut(int bytesARead) throws IOException {
    List<String> sent = List.of("a", "", "\u00ff\r", "x".repeat(Payload.MAX_BYTES), "unended");
    InputLines lines = lines(String.join("\n", sent), bytesARead);
    for (String line : sent) {
      assertThat(lines.next()).isEqualTo(line.getBytes(ISO_8859_1));
    }
    assertThat(lines.next()).isNull();
  }

  @Test
  void aLineThatIsTooLongIsNotReadToItsEnd() throws IOException {
    assertThat(lines("x".repeat(3 * Payload.MAX_BYTES), 4096).next())
        .hasSize(Payload.MAX_BYTES + 1);
  }

  private static InputLines lines(String text, int bytesARead) {
    return new InputLines(
        new ByteArrayInputStream(text.getBytes(ISO_8859_1)) {
          @Override
          public synchronized int read(byte[] bytes, int offset, int length) {
            return super.read(bytes, offset, Math.min(length, bytesARead));
          }
        });
  }
}
