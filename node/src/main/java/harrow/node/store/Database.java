package harrow.node.store;

import harrow.store.StorageFailure;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.sqlite.SQLiteErrorCode;
import org.sqlite.SQLiteException;

/**
 * One SQLite file. Until something is written there is no file, every query finds nothing, and
 * SQLite is not loaded. The first write after a commit begins a transaction.
 */
final class Database {
  /** Takes one row, and returns whether it wants the next. */
  interface Rows {
    boolean take(ResultSet row) throws SQLException;
  }

  interface Column<T> {
    @Nullable T of(ResultSet row) throws SQLException;
  }

  /** A commit that ends in one of these has not written its last frame whole. */
  private static final Set<SQLiteErrorCode> UNWRITTEN =
      Set.of(SQLiteErrorCode.SQLITE_FULL, SQLiteErrorCode.SQLITE_IOERR_WRITE);

  final CommitTimes commits = new CommitTimes();
  private final Path file;
  private final MachineTime time;
  private final Sealer sealer;
  private final Consumer<String> warn;
  private final Runnable beforeCreating;
  private @Nullable OpenDatabase open;

  /** The last connection, unless its file is already known to have been replaced. */
  private @Nullable OpenDatabase closed;

  private String lastLogWarning = "";
  private boolean exists;
  private long replacements;
  private @Nullable String damage;

  /**
   * The file's own clock when this run's was 0. It counts only time that has surely passed (X3).
   */
  private long epochUs;

  Database(
      Path file, MachineTime time, Sealer sealer, Consumer<String> warn, Runnable beforeCreating) {
    this.beforeCreating = beforeCreating;
    this.file = file;
    this.time = time;
    this.sealer = sealer;
    this.warn = warn;
    exists = !Files.notExists(file);
  }

  long startedUs() {
    return time.startedUs();
  }

  String boot() {
    return time.boot();
  }

  Path file() {
    return file;
  }

  /** How often this run has found another file, or none, in the place of the one that it knew. */
  long replacements() {
    return replacements;
  }

  /** Opens the file if it is closed, to see whether it is still the same. */
  void look() {
    if (!exists && Files.exists(file)) {
      exists = true;
      onReplaced();
    }
    if (open != null && open.files.haveBecomeWritable()) {
      close();
    }
    try {
      var _ = epochUs();
    } catch (StorageFailure _) {
      // Whatever needs the file meets the same failure.
    }
  }

  boolean isOpen() {
    return open != null;
  }

  /** Why the file's answers may be short, or null. Nothing is then written, as on a full disk. */
  @Nullable String damage() {
    return damage;
  }

  void setDamage(@Nullable String reason) {
    damage = reason;
  }

  private void onReplaced() {
    replacements++;
    damage = null;
    closed = null;
  }

  /** How far the times in the file are ahead of this run's. */
  long epochUs() {
    try {
      if (exists) {
        open();
      }
      return epochUs;
    } catch (IOException | SQLException e) {
      throw failure(e);
    }
  }

  void query(String sql, Rows rows, Object... arguments) {
    if (!exists) {
      return;
    }
    try (ResultSet row = open().prepare(sql, arguments).executeQuery()) {
      boolean more = true;
      while (more && row.next()) {
        more = rows.take(row);
      }
    } catch (IOException | SQLException e) {
      throw failure(e);
    }
  }

  /** Leaves out the rows for which the column is null. */
  <T> List<T> list(String sql, Column<T> column, Object... arguments) {
    List<T> values = new ArrayList<>();
    query(sql, row -> !(column.of(row) instanceof T value) || values.add(value), arguments);
    return values;
  }

  /** The first column of the first row, if there is one. */
  Optional<Long> number(String sql, Object... arguments) {
    return list(sql, row -> row.getLong(1), arguments).stream().findFirst();
  }

  void update(String sql, @Nullable Object... arguments) {
    try {
      open().begin();
      open().prepare(sql, arguments).execute();
    } catch (IOException | SQLException e) {
      throw failure(e);
    }
  }

  boolean hasRoom() {
    try {
      return !exists || (damage == null && open().hasRoom());
    } catch (IOException | SQLException e) {
      throw failure(e);
    }
  }

  boolean isWriting() {
    return open != null && open.isWriting();
  }

  /**
   * Even a transaction that has only read fails if its file is gone, since a receipt may rest on
   * it.
   */
  void commit() {
    if (!(open instanceof OpenDatabase database)) {
      return;
    }
    try {
      if (!database.files.areOurs()) {
        throw new StorageFailure(replaced(), null);
      }
      if (isWriting() && damage != null) {
        throw new StorageFailure(damage, null);
      } else if (isWriting()) {
        saveTime();
        database.checkRoom();
        sync(database);
      }
    } catch (IOException | SQLException e) {
      throw failure(e);
    }
  }

  /**
   * SQLite writes a commit before it syncs it, and the next opening takes what it finds written.
   */
  private void sync(OpenDatabase database) {
    long beganUs = time.elapsedUs().getAsLong();
    try {
      database.commit();
      lastLogWarning = "";
      commits.add(beganUs, time.elapsedUs().getAsLong());
      if (!database.files.areOurs()) {
        throw StorageFailure.inDoubt(replaced(), null);
      }
    } catch (IOException | SQLException e) {
      throw e instanceof SQLiteException sqlite && UNWRITTEN.contains(sqlite.getResultCode())
          ? failure(e)
          : StorageFailure.inDoubt(explain(e), e);
    }
  }

  void saveTime() {
    long nowUs = time.elapsedUs().getAsLong();
    new SavedTime(epochUs() + nowUs, time.boot(), time.startedUs() + nowUs).save(this, sealer);
  }

  /** Undoes the open transaction, if any. The next use opens the file afresh. */
  void close() {
    if (open instanceof OpenDatabase database) {
      open = null;
      closed = database;
      try (database) {
        if (!database.files.areOurs()) {
          onReplaced();
        }
      } catch (IOException | SQLException _) {
        // All that was committed is in the log, which the next opening reads.
      }
    }
    exists = !Files.notExists(file);
    if (!exists && closed != null) {
      onReplaced();
    }
  }

  private OpenDatabase open() throws IOException, SQLException {
    if (open != null) {
      return open;
    }
    if (Files.notExists(file)) {
      beforeCreating.run();
    }
    OpenDatabase opened = OpenDatabase.open(file, sealer::random, this::warnOfLog);
    exists = true;
    if (closed != null && !opened.follows(closed)) {
      onReplaced();
    }
    try {
      if (closed == null) {
        readEpoch(opened);
      }
    } catch (SQLException e) {
      opened.close();
      throw e;
    }
    open = opened;
    return opened;
  }

  /** A disk that takes nothing keeps its log, and is opened again after each failure. */
  private void warnOfLog(String warning) {
    if (!warning.equals(lastLogWarning)) {
      lastLogWarning = warning;
      warn.accept(warning);
    }
  }

  private void readEpoch(OpenDatabase opened) throws SQLException {
    try (ResultSet rows = opened.prepare(SavedTime.SELECT).executeQuery()) {
      SavedTime saved = SavedTime.read(rows, sealer);
      if (saved != null) {
        epochUs = saved.epochUs(time, replacements == 0 ? 0 : time.elapsedUs().getAsLong());
      }
    }
  }

  private String replaced() {
    return "the store " + file + " was removed or replaced, and refills from the other members";
  }

  private StorageFailure failure(Exception e) {
    try {
      // A file that was overwritten seems damaged, and must not be moved away for that.
      if (open != null && !open.files.areOurs()) {
        return new StorageFailure(replaced(), e);
      }
    } catch (IOException also) {
      e.addSuppressed(also);
    }
    return new StorageFailure(explain(e), e);
  }

  private String explain(Exception e) {
    String store = "the store " + file;
    if (!(e instanceof SQLException sql)) {
      String why = e instanceof AccessDeniedException ? "permission denied" : e.getMessage();
      return store + " cannot be written; check its owner and its disk: " + why;
    }
    return switch (SQLiteErrorCode.getErrorCode(sql.getErrorCode() & 0xff)) {
      case SQLITE_FULL -> "the disk that holds " + store + " is full";
      case SQLITE_CORRUPT, SQLITE_NOTADB ->
          store
              + " is damaged; move it away if this lasts, and this node refills from the other members";
      case SQLITE_READONLY, SQLITE_CANTOPEN, SQLITE_PERM ->
          store + " cannot be written; check its owner, and that its disk is not read-only";
      default -> store + " has failed: " + e.getMessage();
    };
  }
}
