package harrow.node.store;

import harrow.protocol.store.StorageFailure;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.function.Consumer;

/**
 * Compares the indexes with their tables (X11). They have no seals, and SQLite takes a damaged
 * entry for the end of a range, so readers would pass the rest without a word.
 */
record IndexCheck(Database database, Sealer sealer, Consumer<String> warn) {
  /** Each gives a row's sealed bytes, and then the columns that the seal covers. */
  private static final List<String> SEALED_ROWS =
      List.of(
          "SELECT sealed, grp, feed, seq, due_us FROM posts NOT INDEXED",
          "SELECT sealed, grp, rest, author, born_us FROM records NOT INDEXED",
          "SELECT sealed, grp, kind, id FROM notes NOT INDEXED");

  /** No transaction may be open. */
  void run() {
    if (!isSound()) {
      warn.accept("the store " + database.file() + " " + rebuild());
    }
  }

  private boolean isSound() {
    try {
      return database
          .list("PRAGMA integrity_check(1)", row -> row.getString(1))
          .equals(List.of("ok"));
    } catch (StorageFailure _) {
      return false;
    }
  }

  /** Returns what has come of it, in words. */
  private String rebuild() {
    try {
      // If a row is what is damaged, only its index still knows where it belongs.
      if (SEALED_ROWS.stream().noneMatch(sql -> database.list(sql, this::opens).contains(false))) {
        database.update("REINDEX");
        database.commit();
      }
      return isSound()
          ? "had a damaged index, which has been made again"
          : "is damaged, and may hide messages or values; move it away, and this node refills from the other members";
    } catch (StorageFailure failure) {
      database.close();
      return "has failed its check, and may hide messages or values: " + failure.getMessage();
    }
  }

  private boolean opens(ResultSet row) throws SQLException {
    long[] place = new long[row.getMetaData().getColumnCount() - 1];
    for (int i = 0; i < place.length; i++) {
      place[i] = row.getLong(i + 2);
    }
    return sealer.open(row.getBytes(1), place) != null;
  }
}
