package harrow.node.settings;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DefaultPathsTest {
  @TempDir Path dir;

  @Test
  void aStoreThatTwoPlacesLeadToIsOneStore() throws IOException {
    Path beside = dir.resolve("keys/node-state");
    Files.createFile(
        Files.createDirectories(beside.resolve("store")).resolve("0123456789abcdef.db"));
    Path usual = Files.createSymbolicLink(dir.resolve("usual"), beside);
    List<String> warnings = new ArrayList<>();

    Path chosen = DefaultPaths.state(usual, "linked-twice", dir.resolve("keys"), warnings::add);

    assertThat(chosen).isEqualTo(usual);
    assertThat(warnings).isEmpty();
  }
}
