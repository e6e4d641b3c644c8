package harrow.protocol.transcript;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Plays each file in src/test/transcripts to real engines, and expects it back word for word. */
class TranscriptTest {
  private static final String PROMPT = "> ";
  private static final String INDENT = "    ";
  private static final int SEEDS = 5;

  static List<Path> transcripts() throws IOException {
    try (Stream<Path> files = Files.list(Path.of("src/test/transcripts"))) {
      return files.filter(file -> file.toString().endsWith(".txt")).sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("transcripts")
  void readsAsWritten(Path file) throws IOException {
    if (Boolean.getBoolean("harrow.rewrite")) {
      Files.write(file, play(Files.readAllLines(file), 1));
    }
    List<String> written = Files.readAllLines(file);
    for (int seed = 1; seed <= SEEDS; seed++) {
      assertThat(String.join("\n", play(written, seed)))
          .as("%s with seed %d", file, seed)
          .isEqualTo(String.join("\n", written));
    }
  }

  private static List<String> play(List<String> lines, long seed) {
    Stage stage = new Stage(seed);
    List<String> played = new ArrayList<>();
    for (String line : lines) {
      if (!line.startsWith(INDENT)) {
        played.add(line);
      }
      if (line.startsWith(PROMPT)) {
        stage.play(line.substring(PROMPT.length())).forEach(told -> played.add(INDENT + told));
      }
    }
    return played;
  }
}
