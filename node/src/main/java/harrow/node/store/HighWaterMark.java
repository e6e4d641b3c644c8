package harrow.node.store;

import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Counts the times that an older copy has been written over the database (X9). How far the file's
 * clock had come is in the name of an empty file beside it, which such a copy does not overwrite.
 */
final class HighWaterMark {
  private static final String INFIX = "-reached-";

  private record Mark(long restores, long timeUs) {}

  private final Path database;

  /** A backup may bring its own along, so there can be several. */
  private final List<Path> files = new ArrayList<>();

  private long restores;

  HighWaterMark(Path database) {
    this.database = database;
  }

  long restores() {
    return restores;
  }

  /** The database was found with its clock at that time. */
  void onOpened(long savedUs) {
    Mark highest =
        readAll().stream()
            .max(Comparator.comparingLong(Mark::restores).thenComparingLong(Mark::timeUs))
            .orElse(new Mark(0, savedUs));
    restores = highest.restores;
    if (savedUs < highest.timeUs) {
      restores++;
      moveTo(savedUs);
    }
  }

  /** A transaction with that time is on the disk, and a copy from before it would mislead. */
  void moveTo(long savedUs) {
    Path next = database.resolveSibling(database.getFileName() + INFIX + restores + "-" + savedUs);
    try {
      if (!files.remove(next)) {
        Files.createFile(
            next,
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
      }
      files.removeIf(earlier -> earlier.toFile().delete() || Files.notExists(earlier));
      files.add(next);
    } catch (IOException _) {
      // The earlier mark stands, and is still true.
    }
  }

  private List<Mark> readAll() {
    Pattern form =
        Pattern.compile(
            Pattern.quote(database.getFileName() + INFIX) + "([0-9]{1,18})-(-?[0-9]{1,18})");
    List<Mark> marks = new ArrayList<>();
    files.clear();
    try (DirectoryStream<Path> all = Files.newDirectoryStream(database.resolveSibling(""))) {
      for (Path file : all) {
        Matcher name = form.matcher(file.getFileName().toString());
        if (name.matches()) {
          files.add(file);
          marks.add(new Mark(Long.parseLong(name.group(1)), Long.parseLong(name.group(2))));
        }
      }
    } catch (IOException | DirectoryIteratorException _) {
      // Without a mark the file passes for the latest.
    }
    return marks;
  }
}
