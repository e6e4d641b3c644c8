package harrow.node.store;

import harrow.crypto.DirectorySync;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Set;

/**
 * The claims whose end the database could not save. Each is an empty file beside it, for which even
 * a full disk has room, so that the next run does not fire a will that was withdrawn.
 */
final class EndedClaims {
  private final Path database;
  private final Set<Long> uncommitted = new HashSet<>();

  EndedClaims(Path database) {
    this.database = database;
  }

  void onEnding(long id) {
    uncommitted.add(id);
  }

  boolean has(long id) {
    return Files.exists(fileOf(id));
  }

  void onCommit() {
    uncommitted.forEach(id -> {
      var _ = fileOf(id).toFile().delete();
    });
    uncommitted.clear();
  }

  void onRollback() {
    uncommitted.removeIf(this::has);
    try {
      for (long id : uncommitted) {
        Files.createFile(fileOf(id));
      }
      if (!uncommitted.isEmpty()) {
        DirectorySync.force(database.resolveSibling(""));
      }
    } catch (IOException _) {
      // The claim's end is tried again every second, and this with it.
    }
    uncommitted.clear();
  }

  private Path fileOf(long id) {
    return database.resolveSibling(
        database.getFileName() + "-ended-" + HexFormat.of().toHexDigits(id));
  }
}
