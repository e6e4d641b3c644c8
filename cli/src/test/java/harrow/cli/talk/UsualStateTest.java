package harrow.cli.talk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UsualStateTest {
  private static final Path SYSTEMS = Path.of("/run/harrow/harrow.sock");
  private static final Path USERS = Path.of("/run/user/1000/harrow.sock");

  @Test
  void sessionsAreFoundThoughTheSocketWasGuessedWrongly(@TempDir Path home) throws IOException {
    Path first = Files.createDirectory(UsualState.in(home, 1883, List.of(SYSTEMS, USERS)));

    assertThat(UsualState.in(home, 1883, List.of(USERS, SYSTEMS))).isEqualTo(first);
    assertThat(UsualState.in(home, 1883, List.of(USERS))).isNotEqualTo(first);
    assertThat(UsualState.in(home, 1884, List.of(SYSTEMS))).isNotEqualTo(first);
  }
}
