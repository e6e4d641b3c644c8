package harrow.node.store;

import harrow.crypto.DirectorySync;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;

/**
 * Seals an {@linkplain EarlierStore earlier version's} rows again under the device's own key. It
 * works in place and in small transactions, since the disk may be nearly full, and the store is in
 * use meanwhile. An empty file beside the store says that some may be left.
 */
final class Resealer {
  private static final int BATCH_ROWS = 1024;

  /** The disk's reserve has room for the log of this much. */
  private static final int BATCH_BYTES = 512 << 10;

  private final Path mark;
  private final Database database;
  private final Sealer sealer;
  private boolean isDue;
  private long replacements;
  private int table;
  private long fromRow = Long.MIN_VALUE;

  Resealer(StoreFile file, Database database, Sealer sealer) {
    this.database = database;
    this.sealer = sealer;
    mark = markOf(file);
    isDue = Files.exists(mark);
  }

  static Path markOf(StoreFile file) {
    return file.beside("-resealing");
  }

  static void begin(StoreFile file) throws IOException {
    Files.write(markOf(file), new byte[0]);
    DirectorySync.force(file.path().resolveSibling(""));
  }

  /** Commits one batch, and returns whether more are left. No transaction may be open. */
  boolean advance() {
    if (replacements != database.replacements()) {
      replacements = database.replacements();
      table = 0;
      fromRow = Long.MIN_VALUE;
    }
    if (isDue && table < Schema.SEALED.size()) {
      reseal(Schema.SEALED.get(table));
    } else if (isDue) {
      // Closing removes the log, which may still hold earlier pages.
      database.close();
      var _ = mark.toFile().delete();
      isDue = false;
    }
    return isDue;
  }

  private void reseal(Schema.Sealed sealed) {
    var batch =
        new Database.Rows() {
          final Map<Long, byte[]> rows = new HashMap<>();
          long lastRow;
          int seen;
          int bytes;

          @Override
          public boolean take(ResultSet row) throws SQLException {
            lastRow = row.getLong(1);
            long[] place = sealed.placeOf(row);
            byte[] was = row.getBytes(2);
            if (sealer.openEarlier(was, place) instanceof byte[] plain) {
              rows.put(lastRow, sealer.seal(plain, place));
            }
            seen++;
            bytes += was == null ? 0 : was.length;
            return !isFull();
          }

          boolean isFull() {
            return seen >= BATCH_ROWS || bytes >= BATCH_BYTES;
          }
        };
    database.query(sealed.select() + " WHERE rowid >= ? ORDER BY rowid", batch, fromRow);
    batch.rows.forEach((rowid, bytes) ->
        database.update(
            "UPDATE " + sealed.table() + " SET sealed = ? WHERE rowid = ?", bytes, rowid));
    database.commit();
    boolean hasMore = batch.isFull() && batch.lastRow < Long.MAX_VALUE;
    fromRow = hasMore ? batch.lastRow + 1 : Long.MIN_VALUE;
    table += hasMore ? 0 : 1;
  }
}
