package harrow.node.store;

import harrow.store.RecordKind;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;

/** The tables of the database. Groups and authors are named by {@link Sealer#idOf}. */
final class Schema {
  /** SQLite's {@code user_version}. A file with a higher one is left alone. */
  static final int VERSION = 4;

  /** From this version on a key has several slots, which an index finds. */
  static final int FIRST_INDEXED_BY_KEY = 4;

  /** From this version on, a file can be read although its disk has no room for the upgrade. */
  static final int OLDEST_READ_AS_IT_IS = 2;

  /** A kind's positions fall into 4,096 blocks, so a million records leave some 250 in each. */
  static final int BLOCK_BITS = RecordKind.POSITION_BITS - 12;

  /** The position of a row that only tells watchers of a dropped record. */
  static final int DROPPED = -1;

  private static final List<String> RECORDS =
      List.of(
          "CREATE TABLE time (id INTEGER PRIMARY KEY, now_us INTEGER, boot TEXT, uptime_us INTEGER)",
          "CREATE TABLE groups (id INTEGER PRIMARY KEY, clock_lead_us INTEGER, sealed BLOB)",
          "CREATE TABLE authors (id INTEGER PRIMARY KEY, sealed BLOB)",
          """
          CREATE TABLE records (
            arrival INTEGER PRIMARY KEY AUTOINCREMENT, grp INTEGER, kind INTEGER, author INTEGER,
            position INTEGER, rest INTEGER, time_us INTEGER, fingerprint INTEGER, bytes INTEGER,
            born_us INTEGER, due_us INTEGER, sealed BLOB)
          """,
          "CREATE INDEX by_slot ON records (grp, position, rest, time_us, fingerprint)",
          "CREATE INDEX by_arrival ON records (grp, kind)",
          "CREATE INDEX by_due ON records (grp, due_us) WHERE due_us IS NOT NULL",
          """
          CREATE TABLE notes (grp INTEGER, kind INTEGER, id INTEGER, sealed BLOB,
            PRIMARY KEY (grp, kind, id))
          """,
          // The last three tables are sums over the records, which the triggers keep.
          """
          CREATE TABLE totals (grp INTEGER, kind INTEGER, fingerprint INTEGER, bytes INTEGER,
            PRIMARY KEY (grp, kind)) WITHOUT ROWID
          """,
          """
          CREATE TABLE blocks (grp INTEGER, block INTEGER, fingerprint INTEGER,
            PRIMARY KEY (grp, block)) WITHOUT ROWID
          """,
          """
          CREATE TABLE shares (grp INTEGER, author INTEGER, kind INTEGER, bytes INTEGER,
            PRIMARY KEY (grp, author, kind)) WITHOUT ROWID
          """,
          trigger("INSERT", "new", "+"),
          trigger("DELETE", "old", "-"));

  /** Kept messages. Their feeds, recipients and receipts are notes. */
  private static final List<String> POSTS =
      List.of(
          """
          CREATE TABLE posts (grp INTEGER, feed INTEGER, seq INTEGER, time_us INTEGER, due_us INTEGER,
            arrival INTEGER, unread INTEGER, waits_for INTEGER, key INTEGER, sealed BLOB)
          """,
          "CREATE UNIQUE INDEX posts_by_feed ON posts (feed, seq, grp)",
          "CREATE INDEX posts_by_arrival ON posts (grp, arrival) WHERE arrival IS NOT NULL",
          "CREATE INDEX posts_by_time ON posts (grp, time_us, feed) WHERE time_us IS NOT NULL",
          "CREATE INDEX posts_by_due ON posts (grp, due_us)",
          "CREATE INDEX posts_by_key ON posts (key) WHERE key IS NOT NULL",
          "CREATE INDEX posts_unread ON posts (grp, arrival) WHERE unread",
          "CREATE INDEX posts_waiting ON posts (grp, waits_for, time_us) WHERE waits_for IS NOT NULL");

  private static final List<String> UPGRADE_TO_4 =
      List.of("CREATE INDEX IF NOT EXISTS by_key ON records (grp, rest)");

  /** A table with a column {@code sealed}, and the columns that each row's seal covers. */
  record Sealed(String table, String place) {
    String select() {
      return "SELECT rowid, sealed, " + place + " FROM " + table + " NOT INDEXED";
    }

    long[] placeOf(ResultSet selected) throws SQLException {
      long[] columns = new long[selected.getMetaData().getColumnCount() - 2];
      for (int i = 0; i < columns.length; i++) {
        columns[i] = selected.getLong(i + 3);
      }
      return columns;
    }
  }

  static final List<Sealed> SEALED =
      List.of(
          new Sealed("groups", "id"),
          new Sealed("authors", "id"),
          new Sealed("notes", "grp, kind, id"),
          new Sealed("records", "grp, rest, author, born_us"),
          new Sealed("posts", "grp, feed, seq, due_us"));

  /** What brings a file from that version, which is 0 for a new one, to the present. */
  static List<String> upgradeFrom(int version) {
    // Version 3 has the tables of 2. Its notes say more, and each is rewritten when it next
    // changes.
    return Stream.of(
            RECORDS,
            POSTS,
            List.<String>of(),
            UPGRADE_TO_4,
            List.of("PRAGMA user_version = " + VERSION))
        .skip(version)
        .flatMap(List::stream)
        .toList();
  }

  private Schema() {}

  private static String trigger(String event, String row, String sign) {
    return """
    CREATE TRIGGER after_{event} AFTER {event} ON records BEGIN
      INSERT INTO totals VALUES ({row}.grp, {row}.kind, {row}.fingerprint, {row}.bytes)
        ON CONFLICT DO UPDATE SET fingerprint = {xor}, bytes = bytes {sign} excluded.bytes;
      INSERT INTO blocks VALUES ({row}.grp, {row}.position >> {bits}, {row}.fingerprint)
        ON CONFLICT DO UPDATE SET fingerprint = {xor};
      INSERT INTO shares VALUES ({row}.grp, {row}.author, {row}.kind, {row}.bytes)
        ON CONFLICT DO UPDATE SET bytes = bytes {sign} excluded.bytes;
    END
    """
        .replace(
            "{xor}", "(fingerprint | excluded.fingerprint) & ~(fingerprint & excluded.fingerprint)")
        .replace("{bits}", Integer.toString(BLOCK_BITS))
        .replace("{event}", event)
        .replace("{row}", row)
        .replace("{sign}", sign);
  }
}
