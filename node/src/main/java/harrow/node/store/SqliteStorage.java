package harrow.node.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import harrow.crypto.Entropy;
import harrow.crypto.Identity;
import harrow.protocol.store.Ancestry;
import harrow.protocol.store.GroupStorage;
import harrow.protocol.store.Storage;
import harrow.protocol.store.StorageFailure;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;

/** A node's records in one encrypted SQLite file. One thread uses it. */
public final class SqliteStorage implements Storage, AutoCloseable {
  final Database database;
  private final KeyFiles keyFiles;
  private final Sealer sealer;
  private final StoredAuthors authors;
  private final EndedClaims ended;
  private final MachineTime time;
  private final Consumer<String> warn;
  private long writer;
  private long writersFile = -1;
  private boolean hasPurged;
  private long checkedReplacements = -1;

  /**
   * The file is named after its key. So a node that is started with another device's credentials
   * begins an empty store, and leaves this one as it is.
   */
  public SqliteStorage(
      Path directory, Identity identity, Entropy entropy, MachineTime time, Consumer<String> warn) {
    this.time = time;
    this.warn = warn;
    keyFiles = new KeyFiles(directory, identity);
    sealer = new Sealer(identity, keyFiles.secret, entropy);
    String name = HexFormat.of().toHexDigits(sealer.idOf("file", new byte[0])) + ".db";
    database = new Database(directory.toAbsolutePath().resolve(name), time, sealer, warn);
    ended = new EndedClaims(database.file());
    authors = new StoredAuthors(database, sealer, identity.authority());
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
    checkKey();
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
    return database.replacements();
  }

  @Override
  public void commit() {
    checkKey();
    boolean writes = database.isWriting();
    database.commit();
    ended.onCommit();
    if (writes) {
      keyFiles.save();
    }
  }

  private void warnOfOtherStores() {
    Path own = database.file();
    if (own.resolveSibling("").toFile().list() instanceof String[] names) {
      Arrays.stream(names)
          .filter(name -> name.matches("\\p{XDigit}{16}\\.db") && !own.endsWith(name))
          .forEach(name ->
              warn.accept(
                  own.resolveSibling(name)
                      + " is sealed under another key, so its messages and values are NOT in use."
                      + " To keep them, issue the earlier key again, as docs/enrolment.md says."
                      + " Otherwise delete that file"));
    }
  }

  private void checkKey() {
    if (checkedReplacements != database.replacements()) {
      keyFiles.check();
      if (Files.exists(database.file())) {
        // An earlier version may have made it, and this run may write nothing.
        keyFiles.save();
      }
      if (checkedReplacements < 0) {
        warnOfOtherStores();
      }
      checkedReplacements = database.replacements();
    }
  }

  @Override
  public boolean hasRoom() {
    return database.hasRoom();
  }

  /** How long the last commit took that had anything to write. */
  long commitUs() {
    return database.commitUs();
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
