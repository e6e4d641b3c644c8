package harrow.cli.front;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Says whether a connection over loopback comes from a user who could open the node's socket. The
 * page and the bridge must give nobody more than the socket would.
 */
public final class LocalUsers {
  private static final int ROOT = 0;
  private static final int WRITE = 2;
  private static final int SEARCH = 1;

  /** A user's groups are looked up no more often, however fast that user connects. */
  private static final Duration GROUPS_LAST = Duration.ofSeconds(2);

  private record Groups(List<String> ids, long foundNanos) {}

  private final Supplier<Optional<Path>> socket;
  private final Map<Integer, Groups> groups = new HashMap<>();

  public LocalUsers(Path socket) {
    this(() -> Optional.of(socket));
  }

  /** For a socket that is not known until its node has started. */
  public LocalUsers(Supplier<Optional<Path>> socket) {
    this.socket = socket;
  }

  /** Takes the server's end of the connection, and the client's. In doubt, the answer is no. */
  public boolean admit(SocketAddress server, SocketAddress client) {
    try {
      OptionalInt user = TcpOwners.of((InetSocketAddress) client, (InetSocketAddress) server);
      return user.isPresent() && mayOpenSocket(user.getAsInt());
    } catch (IOException unknown) {
      return false;
    }
  }

  boolean mayOpenSocket(int user) throws IOException {
    // These two need no look at the socket, which is gone while its node restarts.
    if (user == ROOT || user == (int) Files.getAttribute(Path.of("/proc/self"), "unix:uid")) {
      return true;
    }
    Path real = socket.get().orElseThrow(IOException::new).toRealPath();
    boolean permitted = permits(real, user, WRITE);
    for (Path above = real.getParent(); permitted && above != null; above = above.getParent()) {
      permitted = permits(above, user, SEARCH);
    }
    return permitted;
  }

  private boolean permits(Path file, int user, int right) throws IOException {
    int mode = (int) Files.getAttribute(file, "unix:mode");
    boolean owns = user == (int) Files.getAttribute(file, "unix:uid");
    int shift = owns ? 6 : isInGroup(user, (int) Files.getAttribute(file, "unix:gid")) ? 3 : 0;
    return ((mode >> shift) & right) != 0;
  }

  private boolean isInGroup(int user, int group) throws IOException {
    groups.values().removeIf(each -> System.nanoTime() - each.foundNanos > GROUPS_LAST.toNanos());
    Groups known = groups.get(user);
    if (known == null) {
      known = new Groups(groupsOf(user), System.nanoTime());
      groups.put(user, known);
    }
    return known.ids.contains(Integer.toUnsignedString(group));
  }

  /** Java cannot ask the system's name service for another user's groups, and {@code id} can. */
  private static List<String> groupsOf(int user) throws IOException {
    Process id =
        new ProcessBuilder("id", "-G", Integer.toUnsignedString(user))
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    try {
      return id.waitFor(1, TimeUnit.SECONDS)
          ? List.of(new String(id.getInputStream().readAllBytes(), US_ASCII).strip().split(" "))
          : List.of();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return List.of();
    } finally {
      id.destroyForcibly();
    }
  }
}
