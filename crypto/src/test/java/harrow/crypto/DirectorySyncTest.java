package harrow.crypto;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectorySyncTest {
  @Test
  void aFileSystemThatCannotSyncDirectoriesIsNoFailure() {
    assertThatCode(() -> DirectorySync.force(Path.of("/proc"))).doesNotThrowAnyException();
  }

  @Test
  void anyOtherErrorIsOne(@TempDir Path directory) {
    assertThatIOException().isThrownBy(() -> DirectorySync.force(directory.resolve("gone")));
  }
}
