package harrow.cli.front;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.TimeUnit;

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

  /** A right that is needed to the socket's file, or to a directory above it. */
  private record Gate(int right, int mode, int owner, int group) {
    static Gate at(Path file, int right) throws IOException {
      return new Gate(
          right,
          (int) Files.getAttribute(file, "unix:mode"),
          (int) Files.getAttribute(file, "unix:uid"),
          (int) Files.getAttribute(file, "unix:gid"));
    }
  }

  private final Map<Integer, Groups> groups = new HashMap<>();
  private final TcpOwners owners = new TcpOwners(System::nanoTime);
  private Optional<Path> socket = Optional.empty();
  private List<Gate> gates = List.of();

  /** For a socket that is not known until its node has started. */
  public LocalUsers() {}

  public LocalUsers(Path socket) {
    judgeBy(socket);
  }

  public synchronized void judgeBy(Path found) {
    socket = Optional.of(found);
    look();
  }

  private void look() {
    try {
      Path real = socket.orElseThrow(IOException::new).toRealPath();
      List<Gate> found = new ArrayList<>(List.of(Gate.at(real, WRITE)));
      for (Path above = real.getParent(); above != null; above = above.getParent()) {
        found.add(Gate.at(above, SEARCH));
      }
      gates = found;
    } catch (IOException gone) {
      // While its node is away, those that it last had still hold.
    }
  }

  /** Takes each connection as it is accepted. In doubt, the answer is no. */
  public boolean admit(SocketChannel served) {
    try {
      OptionalInt user = owners.of(served);
      return user.isPresent() && mayOpenSocket(user.getAsInt());
    } catch (IOException unknown) {
      return false;
    }
  }

  synchronized boolean mayOpenSocket(int user) throws IOException {
    if (user == ROOT || user == (int) Files.getAttribute(Path.of("/proc/self"), "unix:uid")) {
      return true;
    }
    look();
    for (Gate gate : gates) {
      int shift = user == gate.owner ? 6 : isInGroup(user, gate.group) ? 3 : 0;
      if (((gate.mode >> shift) & gate.right) == 0) {
        return false;
      }
    }
    return !gates.isEmpty();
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
