package harrow.node.settings;

import harrow.node.store.StoreDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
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
    return chosen.isPresent()
        ? chosen.get()
        : makePrivate(directoryIn("/tmp"), "--socket").resolve(SOCKET);
  }

  /**
   * The place that has this node's store, or else its state, or else the first that can be made: in
   * the home, beside the credentials, or in /var/tmp. A container's account often has no home.
   */
  static Path state(String node, Path credentials, Consumer<String> warn) throws IOException {
    Path usual = stateHome().resolve("harrow", node);
    return variable("XDG_STATE_HOME").isPresent() ? usual : state(usual, node, credentials, warn);
  }

  static Path state(Path usual, String node, Path credentials, Consumer<String> warn)
      throws IOException {
    Path shared = directoryIn("/var/tmp").resolve(node);
    List<Path> places = List.of(usual, credentials.resolve("node-state"), shared);
    // A native node of an account whose home is / may have put its state there.
    Stream<Path> inRoot =
        Stream.of(Path.of("/.local/state/harrow", node)).filter(Files::isWritable);
    List<Path> used = directoriesAmong(Stream.concat(places.stream(), inRoot).toList());
    List<Path> stored = used.stream().filter(StoreDirectory::isIn).toList();
    if (stored.size() > 1) {
      throw new IOException(
          "both %s and %s hold a store of %s's. Choose one with --state, or move the other away. To pass on what that one holds, first run a node on it until it has met a member"
              .formatted(stored.get(0), stored.get(1), node));
    }
    // Without any home, Java calls it "?", which would lead elsewhere from each directory.
    List<Path> makeable =
        places.stream()
            .filter(place -> !place.equals(usual) || place.isAbsolute())
            .filter(place -> Files.isWritable(nearestExisting(place)))
            .toList();
    Path chosen = Stream.of(stored, used, makeable).flatMap(List::stream).findFirst().orElse(usual);
    if (chosen.equals(shared)) {
      makePrivate(shared.resolveSibling(""), "--state");
    }
    if (!chosen.equals(usual)) {
      warn.accept(
          "the state is in %s for want of a home directory; if that may be emptied or copied, give --state"
              .formatted(chosen));
    }
    used.stream()
        .filter(place -> !place.equals(chosen))
        .forEach(place -> warn.accept(place + " has the state of another run, and is not used"));
    return chosen;
  }

  /** Each once, by the first of the paths that lead to it. */
  private static List<Path> directoriesAmong(List<Path> paths) throws IOException {
    Map<Path, Path> byRealPath = new LinkedHashMap<>();
    for (Path path : paths) {
      if (Files.isDirectory(path)) {
        byRealPath.putIfAbsent(path.toRealPath(), path);
      }
    }
    return List.copyOf(byRealPath.values());
  }

  /** The path itself, or the closest directory above it that is there. */
  public static Path nearestExisting(Path path) {
    Path found = path.toAbsolutePath();
    while (!Files.exists(found, LinkOption.NOFOLLOW_LINKS)
        && found.getParent() instanceof Path parent) {
      found = parent;
    }
    return found;
  }

  /** Where this user's programs keep their state. */
  public static Path stateHome() {
    return variable("XDG_STATE_HOME").orElse(home().resolve(".local", "state"));
  }

  /**
   * A JVM takes $HOME for an account whose home is unknown or is /. The native program does not,
   * and leaves "?" or "/".
   */
  private static Path home() {
    String account = System.getProperty("user.home");
    return variable("HOME").filter(_ -> account.length() < 2).orElse(Path.of(account));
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

  /** An account that has no name goes by its number, as the owner of its files does. */
  private static String account() throws IOException {
    return hasName()
        ? System.getProperty("user.name")
        : Files.getOwner(Path.of("/proc/self")).getName();
  }

  private static boolean hasName() {
    return !System.getProperty("user.name").equals("?");
  }

  private static Path directoryIn(String shared) throws IOException {
    String user = hasName() ? account() : System.getenv().getOrDefault("USER", account());
    return Path.of(shared, "harrow-" + user);
  }

  /** Anyone can make this name first, so it is used only if it is ours alone. */
  private static Path makePrivate(Path directory, String flag) throws IOException {
    String user = account();
    Set<PosixFilePermission> ownerOnly = PosixFilePermissions.fromString("rwx------");
    try {
      Files.createDirectories(directory, PosixFilePermissions.asFileAttribute(ownerOnly));
    } catch (IOException e) {
      throw new IOException("cannot make " + directory + ", so give " + flag, e);
    }
    PosixFileAttributes found =
        Files.readAttributes(directory, PosixFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
    if (!found.owner().getName().equals(user) || !found.permissions().equals(ownerOnly)) {
      throw new IOException(
          directory + " is not private to " + user + ": remove it, or give " + flag);
    }
    return directory;
  }

  private static Optional<Path> variable(String name) {
    return Optional.ofNullable(System.getenv(name)).filter(text -> !text.isEmpty()).map(Path::of);
  }
}
