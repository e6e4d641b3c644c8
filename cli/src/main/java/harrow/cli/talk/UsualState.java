package harrow.cli.talk;

import static java.nio.charset.StandardCharsets.UTF_8;

import harrow.node.settings.DefaultPaths;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;

/**
 * Where a bridge without {@code --state} keeps its sessions. Each port of each node has its own.
 */
final class UsualState {
  private UsualState() {}

  /** Systemd names a service's place. */
  static Path home() {
    String service = System.getenv("STATE_DIRECTORY");
    return service == null ? DefaultPaths.stateHome().resolve("harrow-mqtt") : Path.of(service);
  }

  /**
   * @param sockets those that the node may have, or may have had, the likeliest first
   */
  static Path in(Path home, int port, List<Path> sockets) {
    List<Path> places =
        sockets.stream()
            .map(socket -> socket.toAbsolutePath().normalize().toString().getBytes(UTF_8))
            .map(node -> home.resolve(port + "-" + UUID.nameUUIDFromBytes(node)))
            .toList();
    return places.stream().filter(Files::exists).findFirst().orElse(places.getFirst());
  }
}
