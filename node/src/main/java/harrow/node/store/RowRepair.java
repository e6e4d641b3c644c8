package harrow.node.store;

import static harrow.protocol.station.Agenda.NEVER;
import static java.nio.charset.StandardCharsets.UTF_8;

import harrow.crypto.Authority;
import harrow.crypto.Credential;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import harrow.store.Freshness;
import harrow.store.Held;
import harrow.store.NoteKinds;
import harrow.store.SignedRecord;
import harrow.store.Slot;
import harrow.store.StorageFailure;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Settles each row that differs from an entry of an index, before the indexes are made again from
 * the rows (X11). The damage may be in either, so what the row's seal holds decides.
 */
record RowRepair(Database database, Sealer sealer, StoredAuthors authors, Authority authority) {
  /** Beyond so many strays in one index, it is the index that is damaged. */
  private static final int MAX_STRAYS = 4096;

  /** Some columns of a row or an entry, by name. */
  private record Columns(Map<String, @Nullable Object> values) {
    static Columns of(ResultSet row, int first) throws SQLException {
      Map<String, @Nullable Object> values = new HashMap<>();
      for (int i = first; i <= row.getMetaData().getColumnCount(); i++) {
        values.put(row.getMetaData().getColumnName(i), row.getObject(i));
      }
      return new Columns(values);
    }

    @Nullable Long find(String name) {
      return values.get(name) instanceof Number number ? number.longValue() : null;
    }

    boolean holds(String name, @Nullable Object value) {
      return value instanceof Number number
          ? Objects.equals(find(name), number.longValue())
          : Objects.equals(values.get(name), value);
    }

    long get(String name) {
      return Objects.requireNonNullElse(find(name), 0L);
    }
  }

  /** It leaves a transaction open, in which the indexes must be made again. */
  void run() {
    Map<Schema.Sealed, Map<Long, List<Columns>>> disputes = new LinkedHashMap<>();
    Schema.SEALED.forEach(table -> disputes.put(table, straysByRow(table.table())));
    // Otherwise SQLite refuses to change a row whose entries it cannot find.
    database.update("PRAGMA writable_schema = ON");
    disputes.forEach(
        (table, rows) -> rows.forEach((rowid, strays) -> settle(table, rowid, strays)));
    database.update("PRAGMA writable_schema = RESET");
  }

  private Map<Long, List<Columns>> straysByRow(String table) {
    Map<Long, List<Columns>> strays = new LinkedHashMap<>();
    for (Index index : Index.allOf(database, table)) {
      try {
        database.query(
            index.strays() + " LIMIT " + MAX_STRAYS,
            entry ->
                strays
                    .computeIfAbsent(entry.getLong(1), _ -> new ArrayList<>())
                    .add(Columns.of(entry, 2)));
        database
            .list(index.omissions() + " LIMIT " + MAX_STRAYS, row -> row.getLong(1))
            .forEach(rowid -> strays.putIfAbsent(rowid, new ArrayList<>()));
      } catch (StorageFailure _) {
        // An index that cannot be read has no say.
        database.close();
      }
    }
    return strays;
  }

  private void settle(Schema.Sealed table, long rowid, List<Columns> strays) {
    String select = "SELECT * FROM " + table.table() + " WHERE rowid = ?";
    for (Columns row : database.list(select, found -> Columns.of(found, 1), rowid)) {
      long[] place = Stream.of(table.place().split(", ")).mapToLong(row::get).toArray();
      byte[] plain =
          row.values.get("sealed") instanceof byte[] sealed ? sealer.open(sealed, place) : null;
      Map<String, @Nullable Object> right = new HashMap<>();
      if (plain == null) {
        // Back in its place it either opens, or is found to be damaged and fetched again.
        strays.forEach(stray -> right.putAll(stray.values));
      } else if (table.table().equals("records")) {
        labelRecord(row, plain, right);
      } else if (table.table().equals("posts")) {
        labelPost(row, strays, right);
        noteDoubt(rowid, row);
      }
      right.entrySet().removeIf(it -> row.holds(it.getKey(), it.getValue()));
      right.forEach((column, value) ->
          database.update(
              "UPDATE OR IGNORE " + table.table() + " SET " + column + " = ? WHERE rowid = ?",
              value,
              rowid));
    }
  }

  private void labelRecord(Columns row, byte[] plain, Map<String, @Nullable Object> right) {
    SignedRecord record = SignedRecord.read(new Reader(plain));
    right.put("kind", record.content().kind().code());
    // Only a notice has no size.
    if (row.get("bytes") == 0) {
      right.putAll(Map.of("position", Schema.DROPPED, "time_us", 0, "fingerprint", 0));
      return;
    }
    right.put("time_us", record.stamp().timeUs());
    right.put("fingerprint", record.fingerprint());
    if (authors.find(row.get("author")) instanceof Credential author) {
      Held held = new Held(record, author, row.get("born_us"), Freshness.UNKNOWN);
      right.put("due_us", held.dueUs() == NEVER ? null : held.dueUs());
      groupName(row.get("grp"))
          .forEach(group -> right.put("position", Slot.of(authority, group, held).position()));
    }
  }

  private List<String> groupName(long id) {
    return database.list(
        "SELECT sealed FROM groups WHERE id = ?",
        row ->
            sealer.open(row.getBytes(1), id) instanceof byte[] name
                ? new String(name, UTF_8)
                : null,
        id);
  }

  /** No seal holds an arrival, but two indexes do. One that waits is in one, and has none. */
  private static void labelPost(
      Columns row, List<Columns> strays, Map<String, @Nullable Object> right) {
    List<Columns> witnesses =
        strays.stream().filter(it -> it.values.containsKey("arrival")).toList();
    if (row.get("waits_for") != 0) {
      right.put("arrival", null);
    } else if (witnesses.size() == 2 && witnesses.getFirst().equals(witnesses.getLast())) {
      right.put("arrival", witnesses.getFirst().find("arrival"));
    }
  }

  /** The other columns follow from the message, which takes its feed to read. */
  private void noteDoubt(long rowid, Columns row) {
    long group = row.get("grp");
    byte[] note = new Writer(16).id(row.get("feed")).id(row.get("seq")).toBytes();
    database.update(
        "REPLACE INTO notes VALUES (?, ?, ?, ?)",
        group,
        NoteKinds.DOUBTED_ROW,
        rowid,
        sealer.seal(note, group, NoteKinds.DOUBTED_ROW, rowid));
  }
}
