package harrow.cli.archive;

import harrow.cli.archive.RecordFile.Place;
import java.io.Closeable;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import org.sqlite.JDBC;

/**
 * Groups the lines of records by what they speak of, and sorts the groups by time. It is a
 * temporary SQLite database, so memory does not grow with the records. No payload enters it.
 */
final class Sightings implements Closeable {
  /** A line of a record, or one that is {@code made} to say what is not there. */
  record Seen(int source, String recorder, Moment moment, Place place, @Nullable String made) {}

  interface Sink {
    /** The earliest comes first. */
    void take(List<Seen> ofOneThing) throws IOException;
  }

  private static final String IN_ORDER =
      """
      SELECT first_value(rowid) OVER thing AS entry, source, recorder, ms, nth, start, bytes, made
      FROM seen WINDOW thing AS (PARTITION BY identity ORDER BY ms, source, nth, rowid)
      ORDER BY first_value(ms) OVER thing, first_value(source) OVER thing,
        first_value(nth) OVER thing, entry, ms, source, nth, rowid
      """;

  private final Connection database;
  private final PreparedStatement insert;

  Sightings() throws IOException {
    try {
      // Without a name it is private, and is deleted however the process ends.
      database = JDBC.createConnection(JDBC.PREFIX, new Properties());
      try (Statement statement = database.createStatement()) {
        statement.execute("PRAGMA journal_mode = OFF");
        statement.execute(
            "CREATE TABLE seen (identity, source, recorder, ms, nth, start, bytes, made)");
      }
      database.setAutoCommit(false);
      insert = database.prepareStatement("INSERT INTO seen VALUES (?, ?, ?, ?, ?, ?, ?, ?)");
    } catch (SQLException e) {
      throw cannotSort(e);
    }
  }

  void add(byte[] identity, Seen seen) throws IOException {
    try {
      insert.setBytes(1, identity);
      insert.setInt(2, seen.source);
      insert.setString(3, seen.recorder);
      insert.setLong(4, seen.moment.ms());
      insert.setInt(5, seen.moment.nth());
      insert.setLong(6, seen.place.offset());
      insert.setInt(7, seen.place.bytes());
      insert.setString(8, seen.made);
      insert.executeUpdate();
    } catch (SQLException e) {
      throw cannotSort(e);
    }
  }

  void inOrder(Sink sink) throws IOException {
    try (Statement statement = database.createStatement();
        ResultSet rows = statement.executeQuery(IN_ORDER)) {
      boolean hasRow = rows.next();
      while (hasRow) {
        List<Seen> all = new ArrayList<>();
        for (long entry = rows.getLong(1); hasRow && rows.getLong(1) == entry; ) {
          all.add(
              new Seen(
                  rows.getInt(2),
                  rows.getString(3),
                  new Moment(rows.getLong(4), rows.getInt(5)),
                  new Place(rows.getLong(6), rows.getInt(7)),
                  rows.getString(8)));
          hasRow = rows.next();
        }
        sink.take(all);
      }
    } catch (SQLException e) {
      throw cannotSort(e);
    }
  }

  private static IOException cannotSort(SQLException cause) {
    return new IOException(
        "cannot sort the entries in $TMPDIR, or else /var/tmp: " + cause.getMessage(), cause);
  }

  @Override
  public void close() throws IOException {
    try {
      database.close();
    } catch (SQLException e) {
      throw cannotSort(e);
    }
  }
}
