package harrow.node.store;

import harrow.store.StorageFailure;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.sqlite.JDBC;
import org.sqlite.SQLiteErrorCode;
import org.sqlite.SQLiteException;

/**
 * One connection to the database, which lasts until anything fails. Each commit is copied from the
 * log into the file before it counts, so nothing that was confirmed rests on the log (X11).
 */
final class OpenDatabase implements AutoCloseable {
  static final int PAGE_BYTES = 4096;

  /**
   * A deletion goes through the log too, so the file leaves this much of its disk free, or its own
   * size if that is less. It is the most that a transaction holds in memory.
   */
  private static final long RESERVE_BYTES = 4 << 20;

  /** Twice the largest message with its indexes, since the reserve may grow by as much. */
  private static final long ROOM_BYTES = 192 << 10;

  private static final List<String> SETTINGS =
      List.of(
          // With the lock held, the log needs no shared memory, so a full disk can still be read.
          "locking_mode = EXCLUSIVE",
          "journal_mode = WAL",
          // The checkpoint after each commit syncs the log, and then the file.
          "synchronous = NORMAL",
          "wal_autocheckpoint = 0",
          "secure_delete = ON",
          "temp_store = MEMORY",
          "cache_size = -" + (RESERVE_BYTES >> 10),
          "cell_size_check = ON");

  final DatabaseFiles files;
  private final File disk;
  private final Connection connection;
  private final LongSupplier random;
  private final Map<String, PreparedStatement> statements = new HashMap<>();
  private int foundMark;
  private int version;
  private boolean hasOwnLog;
  private boolean writing;
  private boolean isForced;
  private long usedPages;

  /** Why the open transaction cannot be committed. Its work still gives its results. */
  private @Nullable SQLException unwritable;

  private OpenDatabase(Path file, DatabaseFiles files, Connection connection, LongSupplier random) {
    disk = file.toFile();
    this.files = files;
    this.connection = connection;
    this.random = random;
  }

  static OpenDatabase open(Path file, LongSupplier random, Consumer<String> warn)
      throws IOException, SQLException {
    DatabaseFiles files = new DatabaseFiles(file);
    Connection connection = null;
    try {
      if (files.setForeignLogAside().orElse(null) instanceof Path aside) {
        warn.accept("the log beside " + file + " was of another copy, and is now " + aside);
      }
      int lost = files.lostCommits();
      if (lost > 1) {
        warn.accept(
            "the log of the store "
                + file
                + " is damaged, and its last "
                + lost
                + " saves are lost, except what other members hold");
      }
      Properties options = new Properties();
      options.setProperty("jdbc.get_generated_keys", "false");
      connection = JDBC.createConnection(JDBC.PREFIX + files.uri(), options);
      OpenDatabase opened = new OpenDatabase(file, files, connection, random);
      opened.setUp();
      return opened;
    } catch (IOException | SQLException | StorageFailure e) {
      files.close(connection);
      throw e;
    }
  }

  private void setUp() throws SQLException {
    for (String setting : SETTINGS) {
      execute("PRAGMA " + setting);
    }
    version = (int) pragma("user_version");
    if (version > Schema.VERSION) {
      throw new StorageFailure(
          "the store " + disk + " was written by a newer Harrow; upgrade this node", null);
    }

    foundMark = (int) pragma("application_id");
    if (tryNewLog() instanceof SQLException failure && version < Schema.OLDEST_READ_AS_IT_IS) {
      throw failure;
    }
    usedPages = usedPages();
  }

  /** Whether it found the file as that earlier connection had left it. */
  boolean follows(OpenDatabase earlier) {
    return earlier.files.mayHaveLeft(foundMark);
  }

  /**
   * No connection writes on in an earlier one's log. After a failed sync Linux may never write
   * those pages, and a loss of power would then take all that follows them.
   */
  private @Nullable SQLException tryNewLog() {
    hasOwnLog = false;
    try {
      checkpoint(true);
      // All unmarked files are alike, so the first mark goes into the file by itself.
      if (files.fileMark() == 0) {
        execute("BEGIN");
        commit();
      }
      if (version < Schema.VERSION) {
        execute("BEGIN");
        for (String statement : Schema.upgradeFrom(Math.max(0, version))) {
          execute(statement);
        }
        commit();
        version = Schema.VERSION;
      }
      hasOwnLog = true;
      return null;
    } catch (SQLException e) {
      return e;
    } catch (IOException e) {
      return e.getCause() instanceof SQLException cause ? cause : new SQLException(e);
    }
  }

  boolean isWriting() {
    return writing;
  }

  void begin() throws SQLException {
    if (!writing) {
      unwritable = hasOwnLog ? null : tryNewLog();
      prepare("BEGIN").execute();
      writing = true;
    }
  }

  /** Throws if the open transaction must not be committed. */
  void checkRoom() throws IOException, SQLException {
    if (unwritable != null) {
      throw unwritable;
    }
    if (!isForced) {
      files.force();
      isForced = true;
    }
    long before = usedPages;
    usedPages = usedPages();
    long growth = pragma("page_count") * PAGE_BYTES - files.bytes();
    if (usedPages > before && growth > 0 && !mayGrowBy(growth)) {
      throw new SQLiteException("no room to grow", SQLiteErrorCode.SQLITE_FULL);
    }
  }

  boolean hasRoom() throws SQLException {
    return pragma("freelist_count") * PAGE_BYTES >= ROOM_BYTES || mayGrowBy(ROOM_BYTES);
  }

  private boolean mayGrowBy(long growth) throws SQLException {
    return freeBytes() >= growth + Math.min(pragma("page_count") * PAGE_BYTES, RESERVE_BYTES);
  }

  void commit() throws IOException, SQLException {
    int mark = files.nextMark(random.getAsLong());
    execute("PRAGMA application_id = " + mark);
    prepare("COMMIT").execute();
    writing = false;
    files.onCommit(mark);
    try {
      // SQLite would copy the log into a backup that has been written over the file.
      if (files.areOurs()) {
        checkpoint(isShortOfRoom());
        files.onCheckpoint(mark);
      }
    } catch (SQLException e) {
      throw new IOException("a save could not be copied from its log: " + e.getMessage(), e);
    }
  }

  /** A log that is only reused keeps its room, and so is synced faster. */
  private void checkpoint(boolean emptiesLog) throws SQLException {
    execute("PRAGMA wal_checkpoint(%s)".formatted(emptiesLog ? "TRUNCATE" : "RESTART"));
  }

  /** If so the log gives its room back after each commit, so that the next has all the reserve. */
  private boolean isShortOfRoom() {
    return freeBytes() < 2 * RESERVE_BYTES;
  }

  /** Some file systems tell no size at all. */
  private long freeBytes() {
    long bytes = disk.getUsableSpace();
    return bytes == 0 && disk.getTotalSpace() == 0 ? Long.MAX_VALUE : bytes;
  }

  private long usedPages() throws SQLException {
    return pragma("page_count") - pragma("freelist_count");
  }

  PreparedStatement prepare(String sql, @Nullable Object... arguments) throws SQLException {
    PreparedStatement statement = statements.get(sql);
    if (statement == null) {
      statement = connection.prepareStatement(sql);
      statements.put(sql, statement);
    }
    for (int i = 0; i < arguments.length; i++) {
      statement.setObject(i + 1, arguments[i]);
    }
    return statement;
  }

  private long pragma(String name) throws SQLException {
    try (ResultSet row = prepare("PRAGMA " + name).executeQuery()) {
      return row.next() ? row.getLong(1) : 0;
    }
  }

  private void execute(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  @Override
  public void close() throws IOException, SQLException {
    files.close(connection);
  }
}
