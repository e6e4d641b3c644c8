package harrow.node.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SeniorityTest {
  @TempDir private Path folder;

  @Test
  void oneNodeIsTheFirstOnEachSetOfProcessors() throws IOException {
    Path file = Files.createFile(folder.resolve("shared"));
    Seniority early = new Seniority(file);

    assertThat(early.isFirstOn(-7)).isTrue();
    assertThat(new Seniority(file).isFirstOn(-7)).isFalse();
    assertThat(new Seniority(file).isFirstOn(8)).isTrue();
    assertThat(early.isFirstOn(-7)).isTrue();
  }

  @Test
  void aNodeThatCannotTakeALockCountsAsAlone() {
    assertThat(new Seniority(folder.resolve("missing")).isFirstOn(1)).isTrue();
  }
}
