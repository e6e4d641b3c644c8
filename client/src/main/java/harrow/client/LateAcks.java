package harrow.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Collection;
import java.util.List;
import java.util.UUID;

/**
 * The file in which one consumer's acknowledgements wait while its node is away, so that they
 * outlast the program. Each line is the id of a message that has been handled, which stays true
 * whatever becomes of the node. If the file is lost or cannot be written, those come again.
 */
final class LateAcks {
  private final Path file;

  LateAcks(Path directory, Path socket, String group, String consumer) {
    String name = socket.toAbsolutePath().normalize() + "\n" + group + "\n" + consumer;
    file = directory.resolve(UUID.nameUUIDFromBytes(name.getBytes(UTF_8)).toString());
  }

  /** A service's own directory under systemd, or else the user's. */
  static Path usualDirectory() {
    String service = System.getenv().getOrDefault("STATE_DIRECTORY", "").split(":", 2)[0];
    String state = service.isEmpty() ? System.getenv().getOrDefault("XDG_STATE_HOME", "") : service;
    String home = System.getenv().getOrDefault("HOME", System.getProperty("user.home"));
    return state.isEmpty()
        ? Path.of(home, ".local", "state", "harrow-acks")
        : Path.of(state, "harrow-acks");
  }

  void add(Collection<String> ids) {
    if (ids.isEmpty()) {
      return;
    }
    try {
      Files.createDirectories(
          file.resolveSibling(""),
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
      // An id that a full disk has cut short could name another message, so each is closed.
      Files.write(file, ids.stream().map(id -> "[" + id + "]").toList(), CREATE, APPEND);
    } catch (IOException _) {
      // The next run is told those messages again.
    }
  }

  /** Returns the ids, which are from now on the caller's to deliver. */
  List<String> take() {
    try {
      List<String> lines = Files.readAllLines(file, ISO_8859_1);
      Files.delete(file);
      return lines.stream()
          .filter(line -> line.contains("[") && line.endsWith("]"))
          .map(line -> line.substring(line.lastIndexOf('[') + 1, line.length() - 1))
          .toList();
    } catch (IOException _) {
      return List.of();
    }
  }
}
