package harrow.node.settings;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Where a node keeps things when it is not told. Clients look for the socket in this order. */
public final class DefaultPaths {
  private static final String SOCKET = "harrow.sock";

  private DefaultPaths() {}

  /** Where a node of this user listens. */
  public static Path socket() throws IOException {
    Optional<Path> chosen =
        variable("HARROW_SOCKET")
            .or(() -> socketIn(Path.of("/run/harrow")))
            .or(() -> variable("XDG_RUNTIME_DIR").flatMap(DefaultPaths::socketIn));
    return chosen.isPresent() ? chosen.get() : privateDirectory().resolve(SOCKET);
  }

  static Path state(String node) {
    return stateHome().resolve("harrow", node);
  }

  /** Where this user's programs keep their state. */
  public static Path stateHome() {
    return variable("XDG_STATE_HOME")
        .orElse(Path.of(System.getProperty("user.home"), ".local", "state"));
  }

  /** Beside the device's key, and in the place that systemd has made. A writable one is first. */
  static List<Path> spares(Path credentials) {
    return Stream.concat(Stream.of(credentials), variable("CACHE_DIRECTORY").stream())
        .sorted(Comparator.comparing(place -> !Files.isWritable(place)))
        .toList();
  }

  private static Optional<Path> socketIn(Path directory) {
    return Optional.of(directory).filter(Files::isWritable).map(found -> found.resolve(SOCKET));
  }

  /** Anyone can make this name first, so it is used only if it is ours alone. */
  private static Path privateDirectory() throws IOException {
    String user = System.getProperty("user.name");
    Path directory = Path.of("/tmp", "harrow-" + user);
    Set<PosixFilePermission> ownerOnly = PosixFilePermissions.fromString("rwx------");
    Files.createDirectories(directory, PosixFilePermissions.asFileAttribute(ownerOnly));
    PosixFileAttributes found =
        Files.readAttributes(directory, PosixFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
    if (!found.owner().getName().equals(user) || !found.permissions().equals(ownerOnly)) {
      throw new IOException(
          directory + " is not private to " + user + ": remove it, or give --socket");
    }
    return directory;
  }

  private static Optional<Path> variable(String name) {
    return Optional.ofNullable(System.getenv(name)).filter(text -> !text.isEmpty()).map(Path::of);
  }
}
