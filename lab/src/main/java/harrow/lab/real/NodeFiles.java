package harrow.lab.real;

import harrow.lab.scenario.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** One node's own directory, and what a crash may do to the state in it. */
public record NodeFiles(Path home) {
  public Path credentials() {
    return home.resolve("credentials");
  }

  Path state() {
    return home.resolve("state");
  }

  Path socket() {
    return home.resolve("socket");
  }

  Path clock() {
    return home.resolve("clock");
  }

  /** Keeps the state as it is now, for a stale restart. */
  void snapshot() throws IOException {
    copy(state(), home.resolve("stale"));
  }

  void prepare(Disk disk) throws IOException {
    if (disk != Disk.KEPT) {
      delete(state());
      Files.deleteIfExists(credentials().resolve("revocations"));
    }
    if (disk == Disk.STALE) {
      copy(home.resolve("stale"), state());
    }
  }

  /** Removes a directory and all that is in it. */
  public static void delete(Path directory) throws IOException {
    for (Path file : tree(directory).reversed()) {
      Files.deleteIfExists(file);
    }
  }

  private static void copy(Path from, Path to) throws IOException {
    for (Path file : tree(from)) {
      try {
        Files.copy(file, to.resolve(from.relativize(file)));
      } catch (NoSuchFileException renamed) {
        // The node is running, and has just replaced a file by way of this one.
      }
    }
  }

  /** Parents first. Unlike {@link Files#walk}, it does not mind files that vanish. */
  private static List<Path> tree(Path root) {
    String[] children = root.toFile().list();
    if (children == null) {
      return Files.exists(root) ? List.of(root) : List.of();
    }
    return Stream.concat(
            Stream.of(root),
            Stream.of(children).flatMap(child -> tree(root.resolve(child)).stream()))
        .toList();
  }
}
