package harrow.lab.draws;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Each figure in the manual names the commit that it was measured at. */
class PublishedFiguresTest {
  private static final Pattern COMMIT = Pattern.compile("`[0-9a-f]{8}`");

  @Test
  void allAreOfOneVersionOrOfTheOneThatItIsComparedWith() throws IOException {
    String manual = Files.readString(Path.of("../docs/performance.md"));

    assertThat(COMMIT.matcher(manual).results().map(MatchResult::group).distinct())
        .as("commits that were measured")
        .hasSizeBetween(1, 2);
  }
}
