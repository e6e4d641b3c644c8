package harrow.client;

import java.io.IOException;
import java.net.ConnectException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** Finds the node on this machine. */
public final class NodeSocket {
  private NodeSocket() {}

  /**
   * Returns {@code $HARROW_SOCKET} if it is set. Otherwise returns the first that is in use of
   * {@code /run/harrow/harrow.sock}, {@code $XDG_RUNTIME_DIR/harrow.sock} and {@code
   * /tmp/harrow-$USER/harrow.sock}.
   *
   * @throws IOException if there is none, saying where it looked
   */
  public static Path find() throws IOException {
    List<Path> places = places();
    for (Path place : places) {
      if (places.size() == 1 || inUse(place)) {
        return place;
      }
    }
    throw new IOException(
        "no node is running here: start one with `harrow node`, or name its socket with --socket"
            + places.stream()
                .map(Path::toString)
                .collect(Collectors.joining(", ", " (looked at ", ")")));
  }

  /** Returns every socket that {@link #find} may return. */
  public static List<Path> places() {
    String chosen = System.getenv("HARROW_SOCKET");
    if (chosen != null && !chosen.isEmpty()) {
      return List.of(Path.of(chosen));
    }
    List<Path> places = new ArrayList<>(List.of(Path.of("/run/harrow/harrow.sock")));
    String runtime = System.getenv("XDG_RUNTIME_DIR");
    if (runtime != null && !runtime.isEmpty()) {
      places.add(Path.of(runtime, "harrow.sock"));
    }
    places.add(inTmp());
    return places;
  }

  private static Path inTmp() {
    String user = System.getenv().getOrDefault("USER", account());
    return Path.of("/tmp/harrow-" + user, "harrow.sock");
  }

  /** An account that has no name, as in a container, goes by its number. */
  private static String account() {
    String name = System.getProperty("user.name");
    try {
      return name.equals("?") ? Files.getOwner(Path.of("/proc/self")).getName() : name;
    } catch (IOException _) {
      return name;
    }
  }

  /**
   * Anyone can make the directory in /tmp first, and pose as the node. It is checked at each dial,
   * since it may have been cleaned away and made again.
   */
  static void requireTrusted(Path socket) throws IOException {
    if (!socket.equals(inTmp())) {
      return;
    }
    Path directory = socket.resolveSibling("");
    PosixFileAttributes found;
    try {
      found = Files.readAttributes(directory, PosixFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
    } catch (NoSuchFileException e) {
      throw new IOException(Connection.noNodeAt(socket), e);
    }
    String owner = found.owner().getName();
    if (!(owner.equals(account()) || owner.equals(System.getenv("USER")))
        || !PosixFilePermissions.fromString("rwxr-xr-x").containsAll(found.permissions())) {
      throw new IOException(
          directory
              + " is not private to you, so what listens there may not be your node: remove it, or give --socket");
    }
  }

  private static boolean inUse(Path place) {
    try (SocketChannel probe = SocketChannel.open(StandardProtocolFamily.UNIX)) {
      // The queue of a frozen node's socket may be full.
      probe.configureBlocking(false);
      probe.connect(UnixDomainSocketAddress.of(place));
      return true;
    } catch (ConnectException leftByCrash) {
      return false;
    } catch (IOException e) {
      // A socket that this user may not open is still the answer: connecting will say what to do.
      return Files.exists(place) || Connection.denied(e);
    }
  }
}
