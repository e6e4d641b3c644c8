package harrow.node.store;

import harrow.crypto.DirectorySync;
import harrow.protocol.store.StorageFailure;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import org.sqlite.JDBC;
import org.sqlite.SQLiteErrorCode;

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

  private static final List<String> SETTINGS =
      List.of(
          // With the lock held, the log needs no shared memory, so a full disk can still be read.
          "locking_mode = EXCLUSIVE",
          "journal_mode = WAL",
          "synchronous = FULL",
          "secure_delete = ON",
          "temp_store = MEMORY",
          "cache_size = -4096",
          "journal_size_limit = 4194304",
          "cell_size_check = ON");

  private final Path file;
  private final MachineTime time;
  private final Map<String, PreparedStatement> statements = new HashMap<>();
  private @Nullable Connection connection;
  private boolean exists;
  private boolean writing;
  private long commitUs;

  /**
   * The file's own clock when this run's was 0. It counts only time that has surely passed (X3).
   */
  private long epochUs;

  Database(Path file, MachineTime time) {
    this.file = file;
    this.time = time;
    exists = !Files.notExists(file);
  }

  Path file() {
    return file;
  }

  /** How far the times in the file are ahead of this run's. */
  long epochUs() {
    try {
      if (exists) {
        connection();
      }
      return epochUs;
    } catch (SQLException e) {
      throw failure(e);
    }
  }

  void query(String sql, Rows rows, Object... arguments) {
    if (!exists) {
      return;
    }
    try (ResultSet row = prepare(sql, arguments).executeQuery()) {
      boolean more = true;
      while (more && row.next()) {
        more = rows.take(row);
      }
    } catch (SQLException e) {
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
      if (!writing) {
        prepare("BEGIN").execute();
        writing = true;
      }
      prepare(sql, arguments).execute();
    } catch (SQLException e) {
      throw failure(e);
    }
  }

  void commit() {
    if (!writing) {
      return;
    }
    if (!Files.exists(file)) {
      throw new StorageFailure("the store " + file + " was removed, and begins again empty", null);
    }
    saveTime();
    long beganUs = time.elapsedUs().getAsLong();
    update("COMMIT");
    commitUs = time.elapsedUs().getAsLong() - beganUs;
    writing = false;
  }

  long commitUs() {
    return commitUs;
  }

  void saveTime() {
    long nowUs = time.elapsedUs().getAsLong();
    update(
        "REPLACE INTO time VALUES (0, ?, ?, ?)",
        epochUs() + nowUs,
        time.boot(),
        time.startedUs() + nowUs);
  }

  /** Undoes the open transaction, if any. The next use opens the file afresh. */
  void close() {
    try {
      if (connection != null) {
        connection.close();
      }
    } catch (SQLException _) {
      // All that was committed is in the log, which the next opening reads.
    }
    connection = null;
    statements.clear();
    writing = false;
    exists = !Files.notExists(file);
  }

  private PreparedStatement prepare(String sql, @Nullable Object... arguments) throws SQLException {
    PreparedStatement statement = statements.get(sql);
    if (statement == null) {
      statement = connection().prepareStatement(sql);
      statements.put(sql, statement);
    }
    for (int i = 0; i < arguments.length; i++) {
      statement.setObject(i + 1, arguments[i]);
    }
    return statement;
  }

  private Connection connection() throws SQLException {
    if (connection == null) {
      makeFile();
      Properties options = new Properties();
      options.setProperty("jdbc.get_generated_keys", "false");
      Connection opened =
          JDBC.createConnection(JDBC.PREFIX + file.toUri().toASCIIString(), options);
      try (Statement sql = opened.createStatement()) {
        setUp(sql);
      } catch (SQLException | StorageFailure e) {
        opened.close();
        throw e;
      }
      connection = opened;
    }
    return connection;
  }

  /** SQLite gives its log the permissions of this file. */
  private void makeFile() {
    try {
      if (Files.notExists(file)) {
        Path directory = file.resolveSibling("");
        Files.createDirectories(
            directory,
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        Files.createFile(
            file,
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        DirectorySync.force(directory);
        DirectorySync.force(directory.resolve(".."));
      }
      exists = true;
    } catch (IOException e) {
      String why = e instanceof AccessDeniedException ? "permission denied" : e.getMessage();
      throw new StorageFailure("cannot make the store " + file + ": " + why, e);
    }
  }

  private void setUp(Statement sql) throws SQLException {
    for (String setting : SETTINGS) {
      sql.execute("PRAGMA " + setting);
    }
    int version;
    try (ResultSet row = sql.executeQuery("PRAGMA user_version")) {
      version = row.next() ? row.getInt(1) : 0;
    }
    if (version > Schema.VERSION) {
      throw new StorageFailure(
          "the store " + file + " was written by a newer Harrow; upgrade this node", null);
    }
    if (version < Schema.VERSION) {
      sql.execute("BEGIN");
      for (String statement : Schema.upgradeFrom(Math.max(0, version))) {
        sql.execute(statement);
      }
      sql.execute("COMMIT");
    }
    try (ResultSet row = sql.executeQuery("SELECT now_us, boot, uptime_us FROM time")) {
      if (row.next()) {
        // Only the uptime proves how long the node was down, and only within one boot.
        boolean sameBoot = !time.boot().isEmpty() && time.boot().equals(row.getString(2));
        long savedAtUs = sameBoot ? row.getLong(3) - time.startedUs() : 0;
        epochUs = row.getLong(1) - savedAtUs - (savedAtUs < 0 ? MachineTime.UPTIME_STEP_US : 0);
      }
    }
  }

  private StorageFailure failure(SQLException e) {
    String store = "the store " + file;
    return new StorageFailure(
        switch (SQLiteErrorCode.getErrorCode(e.getErrorCode() & 0xff)) {
          case SQLITE_FULL -> "the disk that holds " + store + " is full";
          case SQLITE_CORRUPT, SQLITE_NOTADB ->
              store + " is damaged; move it away, and this node refills from the other members";
          case SQLITE_READONLY, SQLITE_CANTOPEN, SQLITE_PERM ->
              store + " cannot be written; check its owner, and that its disk is not read-only";
          default -> store + " has failed: " + e.getMessage();
        },
        e);
  }
}
