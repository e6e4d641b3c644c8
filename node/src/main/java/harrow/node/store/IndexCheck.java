package harrow.node.store;

import harrow.store.StorageFailure;
import java.util.List;
import java.util.function.Consumer;

/**
 * Compares the indexes with their tables (X11). They have no seals, and SQLite takes a damaged
 * entry for the end of a range, so readers would pass the rest without a word.
 */
record IndexCheck(Database database, Sealer sealer, Consumer<String> warn) {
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
      if (Schema.SEALED.stream().filter(IndexCheck::hasIndex).allMatch(this::opens)) {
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

  private static boolean hasIndex(Schema.Sealed rows) {
    return !rows.place().equals("id");
  }

  private boolean opens(Schema.Sealed rows) {
    return !database
        .list(rows.select(), row -> sealer.open(row.getBytes(2), rows.placeOf(row)) != null)
        .contains(false);
  }
}
