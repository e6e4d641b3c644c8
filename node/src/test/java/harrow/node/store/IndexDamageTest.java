package harrow.node.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Indexes have no seals, and a damaged one must hide no row (X11). */
class IndexDamageTest extends KeptCamp {
  private static final int SECTOR_BYTES = 512;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "posts_by_arrival",
        "posts_unread",
        "posts_by_time",
        "by_arrival",
        "sqlite_autoindex_notes_1"
      })
  void aZeroedSectorHidesNothing(String index) throws IOException, SQLException {
    List<String> messages = sendMany(bo, "m", 5);
    bo.putMany("k", 5, "v");
    camp.link(ana, bo, cy);
    camp.settle();
    ana.kill();
    long end = endOfFirstPage(index);
    try (RandomAccessFile file = new RandomAccessFile(ana.file().toFile(), "rw")) {
      file.seek(end - SECTOR_BYTES);
      file.write(new byte[SECTOR_BYTES]);
    }
    ana.start();

    assertThat(List.of(told(ana), unread(ana), held(ana))).containsOnly(messages);
    assertThat(ana.values()).hasSize(5);
    assertThat(ana.warnings).singleElement().asString().contains("damaged index");
  }

  private long endOfFirstPage(String index) throws IOException, SQLException {
    try (Connection file = DriverManager.getConnection("jdbc:sqlite:" + ana.file());
        PreparedStatement query =
            file.prepareStatement(
                "SELECT rootpage * page_size FROM sqlite_schema, pragma_page_size WHERE name = ?")) {
      query.setString(1, index);
      try (ResultSet row = query.executeQuery()) {
        return row.getLong(1);
      }
    }
  }
}
