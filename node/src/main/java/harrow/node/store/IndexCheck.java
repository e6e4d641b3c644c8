package harrow.node.store;

import static harrow.protocol.station.Agenda.SECOND;
import static java.util.stream.Collectors.joining;

import harrow.store.StorageFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Compares the indexes with their tables, and mends either (X11). They have no seals, and SQLite
 * takes a damaged entry for the end of a range, so readers would pass the rest without a word.
 */
final class IndexCheck {
  /** A file that could not be mended is tried again, since its disk may only have been full. */
  private static final long AGAIN_US = 10 * SECOND;

  /** It then rests at least so many times as long as it took, since readers wait meanwhile. */
  private static final int REST_FOR_WORK = 50;

  private final Database database;
  private final RowRepair rows;
  private final MachineTime time;
  private final Consumer<String> warn;
  private long checkedFile = -1;
  private long againUs;

  IndexCheck(Database database, RowRepair rows, MachineTime time, Consumer<String> warn) {
    this.database = database;
    this.rows = rows;
    this.time = time;
    this.warn = warn;
  }

  /** Checks each file once before its first use. No transaction may be open. */
  void runIfDue() {
    long beganUs = time.elapsedUs().getAsLong();
    boolean isDue =
        checkedFile != database.replacements() || (database.damage() != null && beganUs >= againUs);
    if (!isDue || !database.isOpen()) {
      return;
    }
    checkedFile = database.replacements();
    database.setDamage(null);
    if (!isSound()) {
      mend();
    }
    long nowUs = time.elapsedUs().getAsLong();
    againUs = nowUs + Math.max(AGAIN_US, REST_FOR_WORK * (nowUs - beganUs));
  }

  private boolean isSound() {
    try {
      return database.list("PRAGMA quick_check(1)", row -> row.getString(1)).equals(List.of("ok"))
          && Schema.SEALED.stream().map(Schema.Sealed::table).allMatch(this::matchesIndexes);
    } catch (StorageFailure _) {
      database.close();
      return false;
    }
  }

  /** It reads each in its own order. Looking every row up would take ten times as long. */
  private boolean matchesIndexes(String table) {
    List<Index> indexes = Index.allOf(database, table);
    if (indexes.isEmpty()) {
      return true;
    }
    String sums =
        indexes.stream()
            .map(index -> index.checksum() + " FILTER (WHERE " + index.filter() + ")")
            .collect(joining(", "));
    List<Long> ofEntries = new ArrayList<>();
    for (Index index : indexes) {
      ofEntries.addAll(numbers("SELECT " + index.checksum() + " FROM " + index.entries()));
    }
    return ofEntries.equals(numbers("SELECT " + sums + " FROM " + table + " NOT INDEXED"));
  }

  private List<Long> numbers(String sql) {
    List<Long> numbers = new ArrayList<>();
    database.query(
        sql,
        row -> {
          for (int i = 1; i <= row.getMetaData().getColumnCount(); i++) {
            numbers.add(row.getLong(i));
          }
          return false;
        });
    return numbers;
  }

  private void mend() {
    String store = "the store " + database.file();
    String why = "move it away, and this node refills from the other members";
    try {
      // If a row is what is damaged, only its indexes still know where it belongs.
      rows.run();
      database.update("REINDEX");
      if (isSound()) {
        database.commit();
        warn.accept(store + " had a damaged index or row, and its indexes have been made again");
        return;
      }
    } catch (StorageFailure failure) {
      why = "it could not be mended, since " + failure.getMessage();
    }
    database.close();
    String damage = store + " is damaged, and may hide messages or values; " + why;
    database.setDamage(damage);
    warn.accept(damage);
  }
}
