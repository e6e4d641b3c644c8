package harrow.node.socket;

import static java.nio.file.StandardWatchEventKinds.ENTRY_CREATE;
import static java.nio.file.StandardWatchEventKinds.ENTRY_MODIFY;
import static java.nio.file.attribute.PosixFilePermission.OTHERS_WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.UnixDomainSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.WatchKey;
import java.nio.file.WatchService;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class SocketFileTest {
  @TempDir Path directory;

  @Test
  void aFifoIsNotTakenForAStaleSocket() throws Exception {
    Path fifo = directory.resolve("fifo");
    assertThat(new ProcessBuilder("mkfifo", fifo.toString()).start().waitFor()).isZero();
    assertThatThrownBy(() -> SocketFile.bind(fifo).close()).hasMessageContaining("not a socket");
    assertThat(fifo).exists();
  }

  /** A cleaner of /tmp spares only the paths that the kernel lists as bound. */
  @Test
  void theKernelKnowsTheSocketByItsOwnName() throws Exception {
    Path path = directory.resolve("sock");
    try (var server = SocketFile.bind(path)) {
      assertThat(server.getLocalAddress()).isEqualTo(UnixDomainSocketAddress.of(path));
    }
  }

  @Test
  void theSocketHasItsModeBeforeItHasItsName() throws Exception {
    List<String> changes = new ArrayList<>();
    try (WatchService watcher = directory.getFileSystem().newWatchService()) {
      directory.register(watcher, ENTRY_CREATE, ENTRY_MODIFY);
      SocketFile.bind(directory.resolve("sock")).close();
      Files.createFile(directory.resolve("end"));
      while (!changes.contains("ENTRY_CREATE end")) {
        WatchKey key = watcher.take();
        key.pollEvents().forEach(event -> changes.add(event.kind() + " " + event.context()));
        key.reset();
      }
    }
    assertThat(changes).contains("ENTRY_CREATE sock").doesNotContain("ENTRY_MODIFY sock");
    assertThat(Files.getPosixFilePermissions(directory.resolve("sock")))
        .doesNotContain(OTHERS_WRITE);
    assertThat(directory.toFile().list()).containsExactlyInAnyOrder("sock", "end");
  }
}
