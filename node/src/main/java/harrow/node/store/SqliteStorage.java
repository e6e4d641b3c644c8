package harrow.node.store;

import static harrow.protocol.station.Agenda.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;

import harrow.crypto.Entropy;
import harrow.crypto.Identity;
import harrow.store.Ancestry;
import harrow.store.GroupStorage;
import harrow.store.Storage;
import harrow.store.StorageFailure;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A node's records in one encrypted SQLite file. One thread uses it. */
public final class SqliteStorage implements Storage, AutoCloseable {
  private static final long RESEAL_AGAIN_US = 60 * SECOND;

  final Database database;
  private final StoreDirectory stores;
  private final Resealer resealer;
  private final IndexCheck check;
  private final Sealer sealer;
  private final StoredAuthors authors;
  private final EndedClaims ended;
  private final MachineTime time;
  private final Consumer<String> warn;
  private long writer;
  private long writersFile = -1;
  private boolean hasPurged;
  private long resealUs;

  public SqliteStorage(
      Path directory, Identity identity, Entropy entropy, MachineTime time, Consumer<String> warn) {
    this.time = time;
    this.warn = warn;
    stores = new StoreDirectory(directory, identity);
    StoreFile file = stores.open();
    sealer = new Sealer(file, entropy);
    database = new Database(file.path(), time, sealer, warn, this::checkNoOtherHasCome);
    resealer = new Resealer(file, database, sealer);
    ended = new EndedClaims(database.file());
    authors = new StoredAuthors(database, sealer, identity.authority());
    RowRepair rows = new RowRepair(database, sealer, authors, identity.authority());
    check = new IndexCheck(database, rows, time, warn);
  }

  @Override
  public long nowUs() {
    return time.elapsedUs().getAsLong();
  }

  @Override
  public long wallUs() {
    return time.wallUs().getAsLong();
  }

  @Override
  public List<String> groups() {
    return database.list(
        "SELECT id, sealed FROM groups",
        row ->
            sealer.open(row.getBytes(2), row.getLong(1)) instanceof byte[] name
                ? new String(name, UTF_8)
                : null);
  }

  @Override
  public GroupStorage of(String group) {
    return new SqliteGroup(
        database, sealer, authors, ended, group, this::writer, this::purgeOnce, warn);
  }

  /** It is odd, since 0 stands for the values of earlier formats. */
  private long writer() {
    if (writersFile != database.replacements()) {
      writersFile = database.replacements();
      writer = (sealer.random() >>> (Long.SIZE - Ancestry.WRITER_BITS)) | 1;
    }
    return writer;
  }

  /**
   * The rows that told an earlier run's watchers of dropped records go with this run's first write.
   */
  private void purgeOnce() {
    if (!hasPurged) {
      hasPurged = true;
      database.update(
          "DELETE FROM records WHERE grp IN (SELECT id FROM groups) AND position = ?",
          Schema.DROPPED);
    }
  }

  @Override
  public long replacements() {
    database.look();
    check.runIfDue();
    return database.replacements();
  }

  @Override
  public @Nullable String damage() {
    return database.damage();
  }

  @Override
  public void commit() {
    database.commit();
    ended.onCommit();
  }

  /**
   * A restore, or a disk that is mounted late, may bring this device's store under another name.
   */
  private void checkNoOtherHasCome() {
    if (stores.find().orElse(null) instanceof StoreFile found
        && !found.path().equals(database.file())) {
      throw new StorageFailure(
          "the store " + found.path() + " has come since the start; restart this node", null);
    }
  }

  /** Does some of the {@link Resealer}'s work, and returns whether to be called again at once. */
  boolean resealSome() {
    try {
      return nowUs() >= resealUs && resealer.advance();
    } catch (StorageFailure failure) {
      warn.accept("earlier saves are still under their earlier key: " + failure.getMessage());
      resealUs = nowUs() + RESEAL_AGAIN_US;
      rollBack();
      return false;
    }
  }

  @Override
  public boolean hasRoom() {
    return database.hasRoom();
  }

  /** How long the last commit took that had anything to write. */
  long commitUs() {
    return database.commits.lastUs();
  }

  @Override
  public boolean isSlow() {
    return database.commits.isSlow();
  }

  @Override
  public void rollBack() {
    database.close();
    authors.forget();
    ended.onRollback();
  }

  /**
   * Saves the time if anything is to expire, so that a restart of the machine prolongs it little.
   */
  void keepTime() {
    try {
      if (database
          .number(
              "SELECT 1 FROM records INDEXED BY by_due WHERE due_us IS NOT NULL UNION ALL SELECT 1 FROM posts LIMIT 1")
          .isPresent()) {
        database.saveTime();
        commit();
      }
    } catch (StorageFailure _) {
      // Records then expire later, which is allowed.
      rollBack();
    }
  }

  @Override
  public void close() {
    keepTime();
    database.close();
  }
}
