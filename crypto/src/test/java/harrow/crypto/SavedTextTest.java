package harrow.crypto;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SavedTextTest {
  @TempDir Path root;

  @ParameterizedTest
  @ValueSource(strings = {"río\nb\n", "\uFEFFrío\r\nb\r\n", "río\rb\r", "\uFEFFrío\n\uFEFFb\n"})
  void everyEditorsFileReadsTheSame(String saved) throws IOException {
    assertThat(SavedText.read(Files.writeString(root.resolve("f"), saved))).isEqualTo("río\nb\n");
  }

  @Test
  void anotherEncodingIsRefusedWithItsFileAndLine() throws IOException {
    Path file = Files.writeString(root.resolve("f"), "a\n\n# río\n", ISO_8859_1);
    assertThatThrownBy(() -> SavedText.read(file))
        .hasMessage(file + " is not UTF-8 text at line 3: save it as UTF-8");
    Files.writeString(file, "a\n", UTF_16);
    assertThatThrownBy(() -> SavedText.read(file))
        .hasMessage(file + " is not UTF-8 text at line 1: save it as UTF-8");
  }

  @Test
  void aFilePastTheLimitIsRefused() throws IOException {
    Path file = Files.write(root.resolve("f"), new byte[1025]);
    assertThatThrownBy(() -> SavedText.read(file, 1024))
        .hasMessage(file + " is too large: the limit is 1 KiB");
  }

  @Test
  void aQuotedLineShowsWhatAWordProcessorPutIn() {
    assertThat(SavedText.quote("a\nsite\u00a0= \u201cx\n", 2))
        .isEqualTo("'site<NO-BREAK SPACE>= <LEFT DOUBLE QUOTATION MARK>x'");
  }
}
