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
public final class SocketFile {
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
        requireStale(path);
        Files.delete(path);
      }
      bindPrivately(server, path);
      return server;
    } catch (IOException e) {
      server.close();
      throw refusal(path, e);
    }
  }

  /**
   * Throws if {@link #bind} would, and changes nothing.
   *
   * @param above the closest directory above the path that is there
   * @param mayBeInUse whether a node that listens there will have stopped by then
   */
  public static void check(Path path, Path above, boolean mayBeInUse) throws IOException {
    try {
      if (!Files.isDirectory(above) || !Files.isWritable(above)) {
        throw new IOException(above + " is not a directory that this account may write to");
      }
      if (Files.exists(path, NOFOLLOW_LINKS) && !(mayBeInUse && isSocket(path))) {
        requireStale(path);
      }
    } catch (IOException e) {
      throw refusal(path, e);
    }
  }

  private static IOException refusal(Path path, IOException cause) {
    String why = cause instanceof AccessDeniedException ? "permission denied" : cause.getMessage();
    return new IOException("cannot use the socket " + path + ": " + why, cause);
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

  private static boolean isSocket(Path path) throws IOException {
    return ((int) Files.getAttribute(path, "unix:mode", NOFOLLOW_LINKS) & S_IFMT) == S_IFSOCK;
  }

  private static void requireStale(Path path) throws IOException {
    if (!isSocket(path)) {
      throw new IOException("something that is not a socket is there");
    }
    try (SocketChannel probe = SocketChannel.open(StandardProtocolFamily.UNIX)) {
      probe.configureBlocking(false);
      probe.connect(UnixDomainSocketAddress.of(path));
    } catch (ConnectException _) {
      return;
    }
    throw new IOException("it is in use by another node; give this one its own --socket");
  }
}
