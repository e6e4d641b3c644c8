package harrow.node.socket;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.net.ConnectException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HexFormat;
import java.util.Set;

/** Claims the socket's path: from a node that crashed, but never from one that runs. */
final class SocketFile {
  private static final int BACKLOG = 256;
  private static final String IN_USE =
      "it is in use by another node; give this one its own --socket";

  /** The longest that a client can connect to. */
  private static final int MAX_PATH_BYTES = 106;

  // From stat(2). Java's own attributes do not tell a socket from a FIFO or a device.
  private static final int S_IFMT = 0xf000;
  private static final int S_IFSOCK = 0xc000;

  private SocketFile() {}

  static ServerSocketChannel bind(Path path) throws IOException {
    ServerSocketChannel server = ServerSocketChannel.open(StandardProtocolFamily.UNIX);
    try {
      Path directory = path.toAbsolutePath().getParent();
      if (directory != null) {
        Files.createDirectories(directory);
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
   * Whoever can connect reads the groups. The umask may let our Unix group in, but no others. So
   * the socket is made where nobody can reach it, and gets its name only once it has its mode.
   */
  private static void bindPrivately(ServerSocketChannel server, Path path) throws IOException {
    if (path.toString().getBytes(UTF_8).length > MAX_PATH_BYTES) {
      throw new IOException("its path is over " + MAX_PATH_BYTES + " bytes long");
    }
    // No longer than "harrow.sock", since paths are so short.
    Path nursery = path.resolveSibling("." + HexFormat.of().toHexDigits((int) System.nanoTime()));
    Files.createDirectory(
        nursery,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    Path draft = nursery.resolve("s");
    try {
      server.bind(UnixDomainSocketAddress.of(draft), BACKLOG);
      Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(draft);
      permissions.remove(PosixFilePermission.OTHERS_WRITE);
      Files.setPosixFilePermissions(draft, permissions);
      Files.createLink(path, draft);
    } catch (FileAlreadyExistsException e) {
      throw new IOException(IN_USE, e);
    } finally {
      Files.deleteIfExists(draft);
      Files.delete(nursery);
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
    throw new IOException(IN_USE);
  }
}
