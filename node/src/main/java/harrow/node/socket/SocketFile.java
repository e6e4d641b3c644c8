package harrow.node.socket;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.net.ConnectException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;

/** Claims the socket's path: from a node that crashed, but never from one that runs. */
final class SocketFile {
  private static final int BACKLOG = 256;

  // From stat(2). Java's own attributes do not tell a socket from a FIFO or a device.
  private static final int S_IFMT = 0xf000;
  private static final int S_IFSOCK = 0xc000;

  private SocketFile() {}

  static ServerSocketChannel bind(Path path) throws IOException {
    ServerSocketChannel server = ServerSocketChannel.open(StandardProtocolFamily.UNIX);
    try {
      Path directory = path.toAbsolutePath().getParent();
      if (directory != null) {
        // Whoever may write there can pose as the node, so clients would refuse it.
        Files.createDirectories(
            directory,
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwxr-xr-x")));
      }
      if (Files.exists(path, NOFOLLOW_LINKS)) {
        removeIfStale(path);
      }
      bindPrivately(server, path);
      return server;
    } catch (IOException e) {
      server.close();
      String why = e instanceof AccessDeniedException ? "permission denied" : e.getMessage();
      throw new IOException("cannot use the socket " + path + ": " + why, e);
    }
  }

  /**
   * Whoever can connect reads the groups. The umask may let our Unix group in, but no others. Java
   * listens as it binds, so the mode must be right from the start.
   */
  private static void bindPrivately(ServerSocketChannel server, Path path) throws IOException {
    try {
      // Linux gives the file the mode of the unbound socket, less the umask.
      Object descriptor =
          Class.forName("sun.nio.ch.SelChImpl").getMethod("getFDVal").invoke(server);
      Files.setPosixFilePermissions(
          Path.of("/proc/self/fd/" + descriptor), PosixFilePermissions.fromString("rwxrwxr-x"));
    } catch (ReflectiveOperationException | IOException _) {
      // Then it is up to the umask, which is checked below.
    }
    server.bind(UnixDomainSocketAddress.of(path), BACKLOG);
    if (Files.getPosixFilePermissions(path).contains(PosixFilePermission.OTHERS_WRITE)) {
      Files.delete(path);
      throw new IOException("other users could open it; set the umask to 007");
    }
  }

  private static void removeIfStale(Path path) throws IOException {
    if (((int) Files.getAttribute(path, "unix:mode", NOFOLLOW_LINKS) & S_IFMT) != S_IFSOCK) {
      throw new IOException("something that is not a socket is there");
    }
    try (SocketChannel probe = SocketChannel.open(StandardProtocolFamily.UNIX)) {
      probe.configureBlocking(false);
      probe.connect(UnixDomainSocketAddress.of(path));
    } catch (ConnectException _) {
      Files.delete(path);
      return;
    }
    throw new IOException("it is in use by another node; give this one its own --socket");
  }
}
