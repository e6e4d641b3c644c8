package harrow.hunt;

import harrow.node.store.InlineStore.Fault;
import harrow.protocol.api.Memory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** A machine's state directory: the store's real files, and the protocol's memory. */
final class Disk {
  static final long USUAL_DELAY_US = 500;

  /** A copy of it. */
  record Image(Map<Path, byte[]> files, Memory memory) {
    static final Image EMPTY = new Image(Map.of(), Memory.EMPTY);
  }

  final Path store;
  Memory memory = Memory.EMPTY;
  Fault fault = Fault.NONE;

  /** How long each turn of the store's thread takes. */
  long delayUs = USUAL_DELAY_US;

  Disk(Path store) {
    this.store = store;
  }

  boolean hasStore() {
    return Files.exists(store);
  }

  boolean works() {
    return fault == Fault.NONE && delayUs == USUAL_DELAY_US;
  }

  Image image() {
    try {
      Map<Path, byte[]> copies = new TreeMap<>();
      for (Path file : files()) {
        copies.put(file, Files.readAllBytes(file));
      }
      return new Image(copies, memory);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void restore(Image image) {
    removeStore();
    overwrite(image);
  }

  /** The files stay the same ones, as after a kill. */
  void overwrite(Image image) {
    memory = image.memory;
    try {
      for (var file : image.files.entrySet()) {
        Files.createDirectories(store);
        Files.write(file.getKey(), file.getValue());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void removeStore() {
    try {
      for (Path file : files()) {
        Files.delete(file);
      }
      Files.deleteIfExists(store);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Spoils one sealed row of that table, if it has any. The node must be down. */
  void damage(String table, int dice) {
    String update =
        """
        UPDATE %1$s SET sealed = zeroblob(length(sealed)) WHERE rowid = (SELECT rowid FROM %1$s
          ORDER BY rowid LIMIT 1 OFFSET %2$d %% (SELECT max(1, count(*)) FROM %1$s))
        """
            .formatted(table, dice);
    try {
      for (Path file : files()) {
        if (file.toString().endsWith(".db")) {
          try (Connection connection = DriverManager.getConnection("jdbc:sqlite:" + file);
              Statement statement = connection.createStatement()) {
            statement.execute(update);
          }
        }
      }
    } catch (IOException | SQLException e) {
      throw new IllegalStateException(e);
    }
  }

  private List<Path> files() throws IOException {
    if (!hasStore()) {
      return List.of();
    }
    try (Stream<Path> listed = Files.list(store)) {
      return listed.toList();
    }
  }
}
