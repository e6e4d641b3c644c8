package harrow.node.store;

import static harrow.protocol.station.Agenda.NEVER;
import static java.nio.charset.StandardCharsets.UTF_8;

import harrow.crypto.Credential;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import harrow.store.Freshness;
import harrow.store.GroupStorage;
import harrow.store.Held;
import harrow.store.Item;
import harrow.store.NoteKinds;
import harrow.store.PostStorage;
import harrow.store.Range;
import harrow.store.RecordKind;
import harrow.store.SignedRecord;
import harrow.store.Slot;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One group's rows. Times in them are on the file's clock, and are converted here. */
final class SqliteGroup implements GroupStorage {
  private static final String HELD =
      "SELECT arrival, position, rest, author, born_us, sealed FROM records ";
  private static final String IN_RANGE = "WHERE grp = ? AND position >= ? AND position < ? ";
  private static final String ITEMS =
      "SELECT position, time_us, fingerprint, arrival FROM records "
          + IN_RANGE
          + "ORDER BY position";
  private static final String IN_SLOT = "WHERE grp = ? AND position = ? AND rest = ?";

  /** Left to itself SQLite takes the index of positions, and so reads the whole group. */
  static final String OF_KEY =
      HELD + "INDEXED BY by_key WHERE grp = ? AND rest = ? AND position >= 0 ORDER BY position";

  /** A notice does not count as later than a record, since it may go before it has been read. */
  private static final String HAS_LATER =
      """
      EXISTS (SELECT 1 FROM records later WHERE later.grp = records.grp AND later.rest = records.rest
        AND later.arrival > records.arrival AND (later.position >= 0 OR records.position < 0))
      """;

  private static final String NOTE = "FROM notes WHERE grp = ? AND kind = ? AND id = ?";

  /** More damaged rows than this are removed when they are next read. */
  private static final int MAX_DAMAGED = 4096;

  private static final int ARRIVAL_BITS = 44;

  private final Database database;
  private final Sealer sealer;
  private final StoredAuthors authors;
  private final EndedClaims ended;
  private final String name;
  private final long group;
  private final SqlitePosts posts;
  private final LongSupplier writer;
  private final Runnable beforeWriting;
  private final Consumer<String> warn;
  private final Set<Long> damaged = new HashSet<>();

  SqliteGroup(
      Database database,
      Sealer sealer,
      StoredAuthors authors,
      EndedClaims ended,
      String name,
      LongSupplier writer,
      Runnable beforeWriting,
      Consumer<String> warn) {
    this.database = database;
    this.sealer = sealer;
    this.authors = authors;
    this.ended = ended;
    this.name = name;
    this.writer = writer;
    this.beforeWriting = beforeWriting;
    this.warn = warn;
    group = sealer.idOf("group", name.getBytes(UTF_8));
    posts = new SqlitePosts(database, sealer, group, this::warnOfDamage);
  }

  @Override
  public PostStorage posts() {
    return posts;
  }

  @Override
  public @Nullable Held get(Slot slot) {
    List<Held> found =
        database.list(HELD + IN_SLOT, this::held, group, slot.position(), slot.rest());
    return found.isEmpty() ? null : found.getFirst();
  }

  @Override
  public long writer() {
    return writer.getAsLong();
  }

  @Override
  public List<Held> versions(Slot slot) {
    return isIndexedByKey()
        ? database.list(OF_KEY, this::held, group, slot.rest())
        : database.list(HELD + IN_SLOT, this::held, group, slot.position(), slot.rest());
  }

  /** A file whose disk had no room for the upgrade is not, and has one slot for each key. */
  private boolean isIndexedByKey() {
    return database.number("PRAGMA user_version").orElse(0L) >= Schema.FIRST_INDEXED_BY_KEY;
  }

  @Override
  public void put(Slot slot, Held held) {
    beforeWriting.run();
    remove(slot);
    SignedRecord record = held.record();
    byte[] bytes = record.encode();
    long author = authors.add(held.author());
    long bornUs = held.bornUs() + database.epochUs();
    Writer row =
        new Writer(bytes.length + 16).raw(bytes).raw(Freshness.save(held.freshUntilUs(), this));
    database.update(
        "INSERT INTO records VALUES (NULL, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?)",
        group,
        record.content().kind().code(),
        author,
        slot.position(),
        slot.rest(),
        record.stamp().timeUs(),
        record.fingerprint(),
        bytes.length,
        bornUs,
        dueUs(held),
        sealer.seal(row.toBytes(), group, slot.rest(), author, bornUs));
  }

  @Override
  public void remove(Slot slot) {
    database.update("DELETE FROM records " + IN_SLOT, group, slot.position(), slot.rest());
  }

  /** Returns null for a row that does not open, and notes it for removal. */
  private @Nullable Held held(ResultSet row) throws SQLException {
    long authorId = row.getLong(4);
    long bornUs = row.getLong(5);
    if (sealer.open(row.getBytes(6), group, row.getLong(3), authorId, bornUs)
            instanceof byte[] bytes
        && authors.find(authorId) instanceof Credential author) {
      Reader in = new Reader(bytes);
      return new Held(
          SignedRecord.read(in),
          author,
          bornUs - database.epochUs(),
          Freshness.load(in.raw(in.remaining()), this));
    }
    if (damaged.size() < MAX_DAMAGED) {
      damaged.add(row.getLong(1));
    }
    return null;
  }

  @Override
  public boolean hasDamaged() {
    return !damaged.isEmpty();
  }

  @Override
  public boolean removeDamaged() {
    // They are forgotten only now, since the transaction that deleted them may have failed.
    damaged.removeIf(arrival ->
        !database
            .list(HELD + "WHERE arrival = ? AND grp = ?", row -> held(row) == null, arrival, group)
            .contains(true));
    if (damaged.isEmpty()) {
      return false;
    }
    warnOfDamage();
    damaged.forEach(arrival -> database.update("DELETE FROM records WHERE arrival = ?", arrival));

    return true;
  }

  private void warnOfDamage() {
    warn.accept(
        "the store "
            + database.file()
            + " had damaged records of "
            + name
            + ", which are fetched again from the other members");
  }

  @Override
  public long fingerprint(Range range) {
    for (RecordKind kind : RecordKind.values()) {
      if (range.equals(kind.range())) {
        return xor("SELECT fingerprint FROM totals WHERE grp = ? AND kind = ?", group, kind.code());
      }
    }
    long firstBlock = Math.ceilDiv(range.from(), 1L << Schema.BLOCK_BITS);
    long endBlock = range.to() >> Schema.BLOCK_BITS;
    if (firstBlock >= endBlock) {
      return xorOfRecords(range.from(), range.to());
    }
    return xorOfRecords(range.from(), firstBlock << Schema.BLOCK_BITS)
        ^ xor(
            "SELECT fingerprint FROM blocks WHERE grp = ? AND block >= ? AND block < ?",
            group,
            firstBlock,
            endBlock)
        ^ xorOfRecords(endBlock << Schema.BLOCK_BITS, range.to());
  }

  private long xorOfRecords(long from, long to) {
    return from == to ? 0 : xor("SELECT fingerprint FROM records " + IN_RANGE, group, from, to);
  }

  private long xor(String sql, Object... arguments) {
    return database.list(sql, row -> row.getLong(1), arguments).stream()
        .reduce(0L, (a, b) -> a ^ b);
  }

  @Override
  public List<Item> items(Range range, int limit) {
    List<Item> items = new ArrayList<>();
    database.query(
        ITEMS,
        row -> items.add(item(row)) && items.size() < limit,
        group,
        range.from(),
        range.to());
    return items;
  }

  private static Item item(ResultSet row) throws SQLException {
    return new Item(row.getLong(1), row.getLong(2), row.getLong(3));
  }

  @Override
  public void scan(Range range, Predicate<Item> wanted, BiPredicate<Item, Held> take) {
    database.query(
        ITEMS,
        row -> {
          Item item = item(row);
          return !wanted.test(item)
              || arrivedAs(row.getLong(4)).stream().allMatch(held -> take.test(item, held));
        },
        group,
        range.from(),
        range.to());
  }

  @Override
  public void arrivals(RecordKind kind, long after, Predicate<Arrival> take) {
    // Each file numbers its rows afresh, and all of them come after a cursor in an earlier one.
    long base = database.replacements() << ARRIVAL_BITS;
    database.query(
        "SELECT arrival, position, rest, author, born_us, sealed, "
            + (isIndexedByKey() ? HAS_LATER : "position < 0")
            + " FROM records INDEXED BY by_arrival WHERE grp = ? AND kind = ? AND arrival > ?"
            + " ORDER BY arrival",
        row ->
            take.test(
                new Arrival(
                    base + row.getLong(1),
                    new Slot(row.getLong(2), row.getLong(3)),
                    row.getLong(2) == Schema.DROPPED ? held(row) : null,
                    !row.getBoolean(7))),
        group,
        kind.code(),
        after - base);
  }

  @Override
  public long bytes() {
    return database.number("SELECT sum(bytes) FROM totals WHERE grp = ?", group).orElse(0L);
  }

  @Override
  public long bytes(Credential author, RecordKind kind) {
    return database
        .number(
            "SELECT bytes FROM shares WHERE grp = ? AND author = ? AND kind = ?",
            group,
            authors.idOf(author),
            kind.code())
        .orElse(0L);
  }

  @Override
  public long bytesBeyond(long share) {
    return database
        .number("SELECT sum(max(0, bytes - ?)) FROM shares WHERE grp = ?", share, group)
        .orElse(0L);
  }

  @Override
  public List<Credential> authors() {
    return database.list(
        "SELECT DISTINCT author FROM shares WHERE grp = ? AND bytes > 0",
        row -> authors.find(row.getLong(1)),
        group);
  }

  @Override
  public List<Slot> slotsOf(Credential author, int limit) {
    return database.list(
        "SELECT position, rest FROM records WHERE grp = ? AND position >= 0 AND author = ? ORDER BY time_us, position LIMIT ?",
        row -> new Slot(row.getLong(1), row.getLong(2)),
        group,
        authors.idOf(author),
        limit);
  }

  /** It is empty if the row is damaged. */
  private List<Held> arrivedAs(long arrival) {
    return database.list(HELD + "WHERE arrival = ?", this::held, arrival);
  }

  @Override
  public void addNotice(Slot slot, Held notice) {
    beforeWriting.run();
    long author = authors.idOf(notice.author());
    long bornUs = notice.bornUs() + database.epochUs();
    database.update(
        "INSERT INTO records VALUES (NULL, ?, ?, ?, ?, ?, 0, 0, 0, ?, NULL, ?)",
        group,
        notice.record().content().kind().code(),
        author,
        Schema.DROPPED,
        slot.rest(),
        bornUs,
        sealer.seal(notice.record().encode(), group, slot.rest(), author, bornUs));
  }

  @Override
  public long nextDueUs() {
    return database
        .number(
            "SELECT due_us FROM records WHERE grp = ? AND due_us IS NOT NULL ORDER BY due_us LIMIT 1",
            group)
        .map(dueUs -> dueUs - database.epochUs())
        .orElse(NEVER);
  }

  @Override
  public List<Held> dueBy(long nowUs, int maxBytes) {
    List<Held> due = new ArrayList<>();
    Map<Long, Held> misdated = new HashMap<>();
    int[] bytes = {0};
    database.query(
        HELD + "WHERE grp = ? AND due_us <= ? ORDER BY due_us",
        row -> {
          if (held(row) instanceof Held held) {
            if (held.dueUs() <= nowUs) {
              due.add(held);
            } else {
              misdated.put(row.getLong(1), held);
            }
            bytes[0] += held.record().weight();
          }
          return bytes[0] < maxBytes;
        },
        group,
        nowUs + database.epochUs());
    // That column has no seal.
    misdated.forEach((arrival, held) ->
        database.update("UPDATE records SET due_us = ? WHERE arrival = ?", dueUs(held), arrival));
    return due;
  }

  private @Nullable Long dueUs(Held held) {
    return held.dueUs() == NEVER ? null : held.dueUs() + database.epochUs();
  }

  @Override
  public long clockLeadUs() {
    return database
        .number("SELECT clock_lead_us FROM groups WHERE id = ?", group)
        .map(leadUs -> leadUs + database.epochUs())
        .orElse(0L);
  }

  @Override
  public void saveClockLead(long leadUs) {
    database.update(
        "REPLACE INTO groups VALUES (?, ?, ?)",
        group,
        leadUs - database.epochUs(),
        sealer.seal(name.getBytes(UTF_8), group));
  }

  @Override
  public long startedUs() {
    return database.startedUs();
  }

  @Override
  public long boot() {
    return database.boot().isEmpty() ? 0 : sealer.idOf("boot", database.boot().getBytes(UTF_8));
  }

  @Override
  public List<Long> notes(int kind) {
    return database.list(
        "SELECT id FROM notes WHERE grp = ? AND kind = ? ORDER BY rowid",
        row -> row.getLong(1),
        group,
        kind);
  }

  @Override
  public List<Long> notesFrom(int kind, long id, int limit) {
    return database.list(
        "SELECT id FROM notes WHERE grp = ? AND kind = ? AND id >= ? ORDER BY id LIMIT ?",
        row -> row.getLong(1),
        group,
        kind,
        id,
        limit);
  }

  @Override
  public long countNotes(int kind) {
    return database
        .number("SELECT count(*) FROM notes WHERE grp = ? AND kind = ?", group, kind)
        .orElse(0L);
  }

  @Override
  public byte @Nullable [] note(int kind, long id) {
    List<byte[]> found =
        database.list("SELECT sealed " + NOTE, row -> row.getBytes(1), group, kind, id);
    byte[] note = found.isEmpty() ? null : sealer.open(found.getFirst(), group, kind, id);
    if (note == null && !found.isEmpty() && kind != NoteKinds.CLAIM) {
      warnOfDamage();
    } else if (note == null && !found.isEmpty()) {
      warn.accept(
          "the store "
              + database.file()
              + " had a damaged claim in "
              + name
              + ", whose will is lost");
    }
    return note;
  }

  @Override
  public void putNote(int kind, long id, byte[] bytes) {
    database.update(
        "REPLACE INTO notes VALUES (?, ?, ?, ?)",
        group,
        kind,
        id,
        sealer.seal(bytes, group, kind, id));
  }

  @Override
  public boolean hasEnded(long claim) {
    return ended.has(claim);
  }

  @Override
  public void removeNote(int kind, long id) {
    // A claim that a failing disk refused has no note, and must not need that disk in order to end.
    if (database.number("SELECT 1 " + NOTE, group, kind, id).isPresent()) {
      if (kind == NoteKinds.CLAIM) {
        ended.onEnding(id);
      }
      database.update("DELETE " + NOTE, group, kind, id);
    }
  }
}
