package harrow.node.store;

import static harrow.protocol.station.Agenda.NEVER;
import static java.nio.charset.StandardCharsets.UTF_8;

import harrow.store.PostStorage;
import harrow.store.kept.Spans;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One group's kept messages. Times of expiry are on the file's clock, and are converted here. */
final class SqlitePosts implements PostStorage {
  private static final String ROWS =
      "SELECT feed, seq, time_us, due_us, arrival, unread, sealed, rowid FROM posts ";
  private static final String ONE = "WHERE feed = ? AND seq = ? AND grp = ?";

  /** More damaged rows than this are removed when they are next read. */
  private static final int MAX_DAMAGED = 4096;

  private final Database database;
  private final Sealer sealer;
  private final long group;
  private final Runnable onDamage;
  private final Map<Long, Damage> damaged = new HashMap<>();

  SqlitePosts(Database database, Sealer sealer, long group, Runnable onDamage) {
    this.database = database;
    this.sealer = sealer;
    this.group = group;
    this.onDamage = onDamage;
  }

  @Override
  public void add(Row row, String author, String key) {
    long dueUs = row.dueUs() + epochUs();
    database.update(
        "REPLACE INTO posts VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?)",
        group,
        row.feed(),
        row.seq(),
        row.arrival() == UNLISTED ? null : row.timeUs(),
        dueUs,
        row.arrival() == WAITING ? null : row.arrival(),
        row.unread() ? 1 : 0,
        row.arrival() == WAITING ? idOf(author, "") : null,
        key.isEmpty() ? null : idOf(author, key),
        sealer.seal(row.bytes(), group, row.feed(), row.seq(), dueUs));
  }

  private long idOf(String author, String key) {
    return group ^ sealer.idOf("kept key", (author + "/" + key).getBytes(UTF_8));
  }

  @Override
  public void remove(long feed, long seq) {
    database.update("DELETE FROM posts INDEXED BY posts_by_feed " + ONE, feed, seq, group);
  }

  @Override
  public boolean removeSome(long feed, int most) {
    List<Long> some =
        database.list(
            "SELECT rowid FROM posts INDEXED BY posts_by_feed WHERE feed = ? AND grp = ? LIMIT ?",
            row -> row.getLong(1),
            feed,
            group,
            most);
    some.forEach(rowid -> database.update("DELETE FROM posts WHERE rowid = ?", rowid));
    return !some.isEmpty();
  }

  @Override
  public void rewrite(long feed, long seq, long dueUs, byte[] bytes) {
    database.update(
        "UPDATE posts INDEXED BY posts_by_feed SET due_us = ?, sealed = ? " + ONE,
        dueUs + epochUs(),
        sealer.seal(bytes, group, feed, seq, dueUs + epochUs()),
        feed,
        seq,
        group);
  }

  @Override
  public void place(long feed, long seq, long arrival) {
    database.update(
        "UPDATE posts INDEXED BY posts_by_feed SET arrival = ?, waits_for = NULL " + ONE,
        arrival,
        feed,
        seq,
        group);
  }

  @Override
  public void inFeed(long feed, long fromSeq, long toSeq, Predicate<Row> take) {
    scan(
        "posts_by_feed WHERE feed = ? AND seq >= ? AND seq < ? AND grp = ? ORDER BY seq",
        take,
        feed,
        fromSeq,
        toSeq,
        group);
  }

  @Override
  public void byArrival(long after, boolean unreadOnly, Predicate<Row> take) {
    scan(
        (unreadOnly ? "posts_unread WHERE unread AND" : "posts_by_arrival WHERE")
            + " grp = ? AND arrival > ? ORDER BY arrival",
        take,
        group,
        after);
  }

  @Override
  public Spans numbersIn(long feed) {
    Spans numbers = new Spans();
    database.query(
        "SELECT seq FROM posts INDEXED BY posts_by_feed WHERE feed = ? AND seq BETWEEN 1 AND ? AND grp = ?",
        row -> {
          numbers.add(row.getLong(1));
          return true;
        },
        feed,
        Spans.MAX_SEQ,
        group);
    return numbers;
  }

  @Override
  public long lastArrival() {
    return database
        .number("SELECT max(arrival) FROM posts WHERE grp = ? AND arrival IS NOT NULL", group)
        .orElse(0L);
  }

  @Override
  public void byTime(long afterUs, long afterFeed, Predicate<Row> take) {
    scan(
        "posts_by_time WHERE grp = ? AND time_us >= ? AND (time_us > ? OR feed > ?) ORDER BY time_us, feed",
        take,
        group,
        afterUs,
        afterUs,
        afterFeed);
  }

  @Override
  public void between(long feed, long afterUs, long upToUs, Predicate<Row> take) {
    scan(
        "posts_by_time WHERE grp = ? AND time_us > ? AND time_us <= ? AND feed = ? ORDER BY time_us",
        take,
        group,
        afterUs,
        upToUs,
        feed);
  }

  @Override
  public void waiting(String author, Predicate<Row> take) {
    scan(
        "posts_waiting WHERE grp = ? AND waits_for = ? ORDER BY time_us",
        take,
        group,
        idOf(author, ""));
  }

  @Override
  public long firstDueUsOfWaiting(String author) {
    return database
        .number(
            "SELECT due_us FROM posts INDEXED BY posts_waiting WHERE grp = ? AND waits_for = ? ORDER BY due_us LIMIT 1",
            group,
            idOf(author, ""))
        .map(dueUs -> dueUs - epochUs())
        .orElse(NEVER);
  }

  @Override
  public List<Long> feedsWithWaiting() {
    return database.list(
        "SELECT DISTINCT feed FROM posts INDEXED BY posts_waiting WHERE grp = ? AND waits_for IS NOT NULL",
        row -> row.getLong(1),
        group);
  }

  @Override
  public List<Row> withKey(String author, String key) {
    List<Row> found = new ArrayList<>(1);
    scan("posts_by_key WHERE key = ? AND grp = ?", found::add, idOf(author, key), group);
    return found;
  }

  @Override
  public void dueBy(long nowUs, Predicate<Row> take) {
    scan(
        "posts_by_due WHERE grp = ? AND due_us <= ? AND waits_for IS NULL ORDER BY due_us",
        take,
        group,
        nowUs + epochUs());
  }

  @Override
  public long nextDueUs() {
    return database
        .number(
            "SELECT due_us FROM posts INDEXED BY posts_by_due WHERE grp = ? AND waits_for IS NULL ORDER BY due_us LIMIT 1",
            group)
        .map(dueUs -> dueUs - epochUs())
        .orElse(NEVER);
  }

  private void scan(String indexAndFilter, Predicate<Row> take, Object... arguments) {
    database.query(
        ROWS + "INDEXED BY " + indexAndFilter,
        found -> !(open(found) instanceof Row row) || take.test(row),
        arguments);
  }

  /** Returns null for a row that does not open, and notes it for removal. */
  private @Nullable Row open(ResultSet row) throws SQLException {
    long feed = row.getLong(1);
    long seq = row.getLong(2);
    long dueUs = row.getLong(4);
    byte[] sealed = row.getBytes(7);
    if (sealer.open(sealed, group, feed, seq, dueUs) instanceof byte[] bytes) {
      long arrival = row.getObject(5) == null ? WAITING : row.getLong(5);
      return new Row(
          feed, seq, row.getLong(3), dueUs - epochUs(), arrival, row.getBoolean(6), bytes);
    }
    if (damaged.size() < MAX_DAMAGED) {
      damaged.put(
          row.getLong(8),
          new Damage(
              feed,
              seq,
              row.getLong(5),
              row.getBoolean(6),
              sealed == null ? 0 : Math.max(0, sealed.length - Sealer.OVERHEAD_BYTES)));
    }
    return null;
  }

  @Override
  public List<Damage> removeDamaged() {
    List<Damage> removed = List.copyOf(damaged.values());
    if (!removed.isEmpty()) {
      onDamage.run();
      damaged
          .keySet()
          .forEach(rowid -> database.update("DELETE FROM posts WHERE rowid = ?", rowid));
      damaged.clear();
    }
    return removed;
  }

  @Override
  public long epochUs() {
    return database.epochUs();
  }

  @Override
  public long random() {
    return sealer.random();
  }
}
