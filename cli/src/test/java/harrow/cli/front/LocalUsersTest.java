package harrow.cli.front;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.testing.OpenBug;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardProtocolFamily;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LocalUsersTest {
  private static final int NOBODY = 65534;

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void ourOwnUserGetsInUntilItsSocketIsClosedAndSeemsToBeRoots(boolean plainV4) throws IOException {
    LocalUsers users = new LocalUsers(directory.resolve("gone"));
    SocketChannel client =
        plainV4 ? SocketChannel.open(StandardProtocolFamily.INET) : SocketChannel.open();
    try (var port = ServerSocketChannel.open().bind(new InetSocketAddress("127.0.0.1", 0))) {
      client.connect(port.getLocalAddress());
      try (SocketChannel served = port.accept()) {
        served.configureBlocking(false);
        try (client) {
          assertThat(users.admit(served)).isTrue();
        }
        assertThat(users.admit(served)).isFalse();
      }
    }
  }

  /**
   * The kernel keeps no owner for a closed socket, so a mend must learn it sooner. To admit every
   * closed socket is none.
   */
  @Test
  @OpenBug(id = "B700", failsWith = "closed before it was accepted")
  void ourOwnUserGetsInThoughItDidNotWaitForAnAnswer() throws IOException {
    LocalUsers users = new LocalUsers(directory.resolve("gone"));
    try (var port = ServerSocketChannel.open().bind(new InetSocketAddress("127.0.0.1", 0))) {
      SocketChannel.open(port.getLocalAddress()).close();
      try (SocketChannel served = port.accept()) {
        served.configureBlocking(false);
        assertThat(users.admit(served)).as("a client that closed before it was accepted").isTrue();
      }
    }
  }

  @Test
  void whileItsNodeIsAwayTheSocketsLastRightsHold() throws IOException {
    Path open = Files.createSymbolicLink(directory.resolve("open"), Path.of("/dev/null"));
    Path shut = Files.createSymbolicLink(directory.resolve("shut"), Path.of("/etc/passwd"));
    LocalUsers anybody = new LocalUsers(open);
    LocalUsers root = new LocalUsers(shut);
    Files.delete(open);
    Files.delete(shut);

    assertThat(anybody.mayOpenSocket(NOBODY)).isTrue();
    assertThat(root.mayOpenSocket(NOBODY)).isFalse();
  }

  @Test
  void anotherUserNeedsTheRightToTheFileAndToTheWayThere() throws IOException {
    assertThat(new LocalUsers(Path.of("/dev/null")).mayOpenSocket(NOBODY)).isTrue();
    assertThat(new LocalUsers(Path.of("/etc/passwd")).mayOpenSocket(NOBODY)).isFalse();

    Path hidden = Files.createFile(directory.resolve("socket"));
    Files.setPosixFilePermissions(hidden, PosixFilePermissions.fromString("rw-rw-rw-"));
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
    assertThat(new LocalUsers(hidden).mayOpenSocket(NOBODY)).isFalse();
  }
}
