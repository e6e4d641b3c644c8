package harrow.node.store;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import harrow.crypto.DirectorySync;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A database's file and its write-ahead log, while they are open. SQLite applies any log to any
 * file, and writes on into one that was replaced, so this checks that they are the ones meant.
 *
 * <p>Each log holds one transaction, which sets a new <i>mark</i> in the file's first page, as its
 * {@code application_id}. A mark's lower half is random, and its upper half is the lower half of
 * the one before. So a log fits the file on which it was begun, and that file once it has taken the
 * log in, and one other in 65,536.
 */
final class DatabaseFiles {
  /** Offsets in SQLite's documented formats. */
  private static final int MARK_AT = 68;

  private static final int SALT_AT = 16;
  private static final int FIRST_FRAME_AT = 32;
  private static final int FRAME_SALT_AT = 8;
  private static final int FRAME_PAGE_AT = 24;
  private static final int FRAME_BYTES = FRAME_PAGE_AT + OpenDatabase.PAGE_BYTES;

  private final Path file;
  private final Path log;

  /** Closing any descriptor of the file would drop SQLite's lock, so this one stays open. */
  private final FileChannel channel;

  private final @Nullable Object fileKey;
  private final boolean wereWritable;

  /** The marks that this connection may have left in either. */
  private final Set<Integer> marks = new HashSet<>();

  private @Nullable Object logKey;
  private boolean hasLostLog;

  /** Makes the file if there is none. SQLite gives its log the same permissions. */
  DatabaseFiles(Path file) throws IOException {
    this.file = file;
    log = beside("-wal");
    if (Files.notExists(file)) {
      Path directory = file.resolveSibling("");
      Files.createDirectories(
          directory,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
      Files.createFile(
          file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
      DirectorySync.force(directory);
      DirectorySync.force(directory.resolve(".."));
    }
    wereWritable = areWritable();
    fileKey = keyOf(file);
    channel = FileChannel.open(file);
  }

  /**
   * On a read-only disk SQLite can neither lock the file nor make a log, and must be told to do
   * without.
   */
  String uri() {
    String readOnly = Files.exists(log) ? "?mode=ro&vfs=unix-none" : "?mode=ro&immutable=1";
    return file.toUri().toASCIIString() + (wereWritable ? "" : readOnly);
  }

  boolean haveBecomeWritable() {
    return !wereWritable && areWritable();
  }

  private boolean areWritable() {
    return Files.isWritable(file)
        && Files.isWritable(Files.exists(log) ? log : file.resolveSibling(""));
  }

  /** Returns the new name of a log that was another file's. */
  Optional<Path> setForeignLogAside() throws IOException {
    int mark = fileMark();
    int ofLog = logMark(Long.MAX_VALUE).orElse(mark);
    marks.add(mark);
    if (ofLog != mark && ofLog >>> 16 != (mark & 0xffff)) {
      return Optional.of(Files.move(log, beside("-foreign-log"), REPLACE_EXISTING));
    }
    marks.add(ofLog);
    return Optional.empty();
  }

  /** The file has taken the whole log in. Returns the mark with which the next is to begin. */
  int nextMark(long random) throws IOException {
    int mark = fileMark();
    // A lower half of 0 is left to the files that have never had a mark.
    int next = (mark << 16) | (1 + Math.floorMod(random, 0xffff));
    marks.retainAll(Set.of(mark));
    marks.add(next);
    return next;
  }

  /**
   * SQLite copies a log into the file unchecked. A commit writes page 1 after all that it had no
   * memory for, so the log is whole if its frames lead from its header to that mark.
   */
  void onCommit(int mark) throws IOException {
    hasLostLog |= !logMark(Long.MAX_VALUE).equals(Optional.of(mark));
  }

  /** The file has taken that commit in, so a copy from before it is no longer ours. */
  void onCheckpoint(int mark) {
    marks.retainAll(Set.of(mark));
  }

  /** A commit that is in doubt leaves either of two. */
  boolean mayHaveLeft(int mark) {
    return marks.contains(mark);
  }

  int fileMark() throws IOException {
    return read(channel, MARK_AT).orElse(0);
  }

  /** It is in the log's first copy of page 1. Frames with another salt are of an earlier log. */
  private Optional<Integer> logMark(long lastFrameAt) throws IOException {
    try (FileChannel frames = FileChannel.open(log)) {
      Optional<Integer> salt = read(frames, SALT_AT);
      for (long at = FIRST_FRAME_AT;
          at <= lastFrameAt && salt.isPresent() && read(frames, at + FRAME_SALT_AT).equals(salt);
          at += FRAME_BYTES) {
        if (read(frames, at).equals(Optional.of(1))) {
          return read(frames, at + FRAME_PAGE_AT + MARK_AT);
        }
      }
      return Optional.empty();
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  int lostCommits() throws IOException {
    return LogCheck.lostCommits(log, OpenDatabase.PAGE_BYTES);
  }

  /** A restore syncs nothing, and the log is worthless without the file and its name. */
  void force() throws IOException {
    channel.force(true);
    Path directory = file.resolveSibling("");
    DirectorySync.force(directory);
    DirectorySync.force(directory.resolve(".."));
  }

  /** Whether neither has been removed, replaced or overwritten. */
  boolean areOurs() throws IOException {
    logKey = logKey == null ? keyOf(log) : logKey;
    return isInPlace(file, fileKey) && isInPlace(log, logKey) && !isOverwritten();
  }

  private boolean isOverwritten() throws IOException {
    if (hasLostLog || !marks.contains(fileMark())) {
      return true;
    }
    if (logKey == null || !isInPlace(log, logKey)) {
      return false;
    }
    // This runs around every transaction, and a large one leaves page 1 far into its log.
    return !logMark(FIRST_FRAME_AT).map(marks::contains).orElse(true);
  }

  long bytes() throws IOException {
    return channel.size();
  }

  /**
   * On closing, SQLite copies its log into the file unless that has moved. It must not do so to a
   * backup that was written over the file.
   */
  void close(@Nullable Connection connection) throws IOException, SQLException {
    try (channel;
        connection) {
      if (connection != null && isInPlace(file, fileKey) && isOverwritten()) {
        Path aside = Files.move(file, beside("-restored"), REPLACE_EXISTING);
        try {
          connection.close();
        } finally {
          Files.move(aside, file);
        }
      }
    }
  }

  private Path beside(String suffix) {
    return file.resolveSibling(file.getFileName() + suffix);
  }

  private static boolean isInPlace(Path path, @Nullable Object key) throws IOException {
    return Objects.equals(key, keyOf(path));
  }

  private static @Nullable Object keyOf(Path path) throws IOException {
    try {
      return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
    } catch (NoSuchFileException _) {
      return null;
    }
  }

  private static Optional<Integer> read(FileChannel from, long offset) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(Integer.BYTES);
    return from.read(bytes, offset) == Integer.BYTES
        ? Optional.of(bytes.getInt(0))
        : Optional.empty();
  }
}
