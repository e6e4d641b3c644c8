package harrow.lab.draws;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.testing.OpenBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Each figure in the manual names the commit that it was measured at, in words or in a link. */
class PublishedFiguresTest {
  private static final Pattern COMMIT = Pattern.compile("(?<=[`/])[0-9a-f]{8}(?=[`.])");

  @Test
  @OpenBug(id = "B78", failsWith = "commits that were measured")
  void allAreOfOneVersionOrOfTheOneThatItIsComparedWith() throws IOException {
    assertThat(commits()).as("commits that were measured").hasSizeBetween(1, 2);
  }

  @Test
  void andNoneIsOfAFourth() throws IOException {
    assertThat(commits()).hasSizeBetween(1, 3);
  }

  private static List<String> commits() throws IOException {
    String manual = Files.readString(Path.of("../docs/performance.md"));
    return COMMIT.matcher(manual).results().map(MatchResult::group).distinct().toList();
  }
}
