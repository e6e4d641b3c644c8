package harrow.node.store;

import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harrow.store.PostReader;
import harrow.store.Replica;
import harrow.store.kept.LivePost;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Indexes and some columns have no seals, and damage to them must hide no row (X11). */
class IndexDamageTest extends KeptCamp {
  private static final int SECTOR_BYTES = 512;
  private static final int CELL_COUNT_AT = 3;
  private static final int THIRD_CELL_AT = 12;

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
    zeroTheEndOf(index);
    ana.start();

    assertThat(List.of(told(ana), unread(ana), held(ana))).containsOnly(messages);
    assertThat(ana.values()).hasSize(5);
    assertThat(ana.warnings).singleElement().asString().contains("damaged index");
  }

  /** The row and its indexes differ, as they do when the damage is in the row. */
  @ParameterizedTest
  @CsvSource({
    "records, kind, 1 - kind",
    "records, position, position + 4",
    "records, rest, rest + 1",
    "records, grp, grp + 1",
    "records, time_us, time_us + 1",
    "records, fingerprint, fingerprint + 1",
    "records, due_us, 0",
    "posts, unread, 0",
    "posts, arrival, 0",
    "posts, arrival, 64",
    "posts, time_us, time_us + 4096",
    "posts, seq, 9",
    "posts, grp, grp + 1",
    "posts, key, key + 1",
    "posts, waits_for, 0",
    "notes, id, id + 1",
    "notes, kind, x''"
  })
  void aDamagedColumnIsPutRight(String table, String column, String value) throws Exception {
    List.of("a", "b", "c", "d").forEach(key -> send(bo, key, HOUR_S, key));
    bo.putMany("k", 2, "v");
    camp.link(ana, bo, cy);
    camp.settle();
    ana.kill();
    String all =
        "SELECT group_concat(quote(%1$s) ORDER BY %1$s) FROM %2$s NOT INDEXED"
            .formatted(column, table);
    String was = ask(all);
    changeOnlyTheRow(table, column + " = " + value);
    assertThat(ask(all)).isNotEqualTo(was);
    ana.start();

    assertThat(List.of(told(ana), unread(ana), held(ana))).containsOnly(held(bo));
    assertThat(ana.values()).hasSize(2);
    assertThat(ana.storage.damage()).isNull();
    ana.kill();
    assertThat(ask(all)).isEqualTo(was);
  }

  @Test
  void aDamagedRowDoesNotKeepAnIndexFromBeingMadeAgain() throws Exception {
    List<String> messages = sendMany(bo, "m", 5);
    bo.putMany("k", 5, "v");
    camp.link(ana, bo, cy);
    camp.settle();
    ana.kill();
    changeOnlyTheRow("records", "sealed = zeroblob(length(sealed))");
    zeroTheEndOf("posts_by_arrival");
    ana.start();
    assertThat(told(ana)).isEqualTo(messages);

    assertThat(ana.values()).hasSize(4);
    camp.link(ana, bo);
    camp.settle();
    assertThat(ana.values()).hasSize(5);
  }

  @Test
  void aFileThatCannotBeMendedSaysSoAndTakesNothingUntilItIsMovedAway() throws Exception {
    sendMany(bo, "m", 5);
    bo.putMany("k", 5, "v");
    camp.link(ana, bo, cy);
    camp.settle();
    ana.kill();
    try (RandomAccessFile file = new RandomAccessFile(ana.file().toFile(), "rw")) {
      // The page now counts one row fewer, and reading it meets no error.
      file.seek(endOfFirstPage("posts") - OpenDatabase.PAGE_BYTES + CELL_COUNT_AT);
      file.writeShort(4);
    }
    ana.start();
    assertThat(ana.page().failure()).contains("is damaged, and may hide");
    assertThat(ana.values()).hasSize(5);
    assertThatThrownBy(() -> ana.put("k", "v")).hasMessageContaining("is damaged");
    camp.link(ana, bo);
    camp.runFor(600 * SECOND);
    assertThat(ana.page().failure()).contains("is damaged");

    Files.delete(ana.file());
    ana.tell(_ -> {});
    camp.runFor(600 * SECOND);
    assertThat(ana.page().failure()).isNull();
    assertThat(held(ana)).hasSize(5);
  }

  @Test
  void itsNeighbourGetsTheSoundValuesOrDoesNotCatchUp() throws Exception {
    ana.putMany("k", 6, "v");
    ana.kill();
    turnABitOfTheThirdRowid();
    ana.start();
    assertThatThrownBy(ana::page).hasMessageContaining("is damaged");
    cy.kill();
    bo.kill();
    bo.start();
    camp.nextView();
    camp.link(ana, bo);
    for (int i = 0; i < 60 && !bo.page().caughtUp(); i++) {
      camp.runFor(SECOND);
    }

    Replica.Page page = bo.page();
    if (page.caughtUp()) {
      assertThat(page.values()).as("the values of one that has caught up").hasSizeGreaterThan(4);
    } else {
      assertThat(page.failure()).contains("another member's disk");
    }
  }

  /** The last stands for a file that cannot be opened at all. */
  @ParameterizedTest
  @ValueSource(strings = {"records", "totals", "notes", "groups", "authors", ""})
  void membersBeyondItAreToldTooUntilItIsMovedAway(String table) throws Exception {
    ana.putMany("k", 6, "v");
    ana.kill();
    long end = table.isEmpty() ? OpenDatabase.PAGE_BYTES : endOfFirstPage(table);
    try (RandomAccessFile file = new RandomAccessFile(ana.file().toFile(), "rw")) {
      file.seek(end - OpenDatabase.PAGE_BYTES);
      file.write(new byte[OpenDatabase.PAGE_BYTES]);
    }
    ana.start();
    cy.put("other", "v");
    camp.nextView();
    camp.link(ana, bo, cy);
    List.of(bo, cy).forEach(Camp.Node::page);
    camp.runFor(30 * SECOND);

    assertThat(bo.values()).containsKey("other");
    assertThat(List.of(bo.page(), cy.page()))
        .noneMatch(Replica.Page::caughtUp)
        .allSatisfy(page -> assertThat(page.failure()).contains("another member's disk"));

    Files.delete(ana.file());
    ana.tell(_ -> {});
    camp.runFor(30 * SECOND);
    assertThat(List.of(bo.page(), cy.page()))
        .allMatch(page -> page.caughtUp() && page.failure() == null);
  }

  private void turnABitOfTheThirdRowid() throws IOException, SQLException {
    long page = endOfFirstPage("records") - OpenDatabase.PAGE_BYTES;
    try (RandomAccessFile file = new RandomAccessFile(ana.file().toFile(), "rw")) {
      file.seek(page + THIRD_CELL_AT);
      file.seek(page + file.readUnsignedShort());
      // The row's length comes first, in one byte or two.
      if (file.readByte() < 0) {
        file.seek(file.getFilePointer() + 1);
      }
      assertThat(file.read()).isEqualTo(3);
      file.seek(file.getFilePointer() - 1);
      file.write(3 ^ 32);
    }
  }

  @Test
  void aMessageThatIsFetchedAgainSaysThatItIsOutOfOrder() throws Exception {
    for (String text : List.of("go", "cancel")) {
      LivePost live = send(bo, text);
      ana.tell(replica -> deliver(bo, live, replica));
    }
    camp.link(ana, bo, cy);
    camp.settle();
    ana.kill();
    changeOnlyTheRow("posts", "sealed = zeroblob(length(sealed))");
    ana.start();
    assertThat(held(ana)).containsExactly("cancel");
    camp.link(ana, bo);
    camp.settle();

    assertThat(told(ana)).containsExactly("cancel", "go");
    assertThat(after(ana, null).entries())
        .map(entry -> ((PostReader.Message) entry).unordered())
        .containsExactly(false, true);
  }

  /** It puts the indexes' pages back as they were. Each index is a single page. */
  private void changeOnlyTheRow(String table, String change) throws IOException, SQLException {
    byte[] before = Files.readAllBytes(ana.file());
    String[] pages =
        ask("SELECT group_concat(rootpage) FROM sqlite_schema WHERE type = 'index'").split(",");
    try (Connection file = DriverManager.getConnection("jdbc:sqlite:" + ana.file());
        Statement statement = file.createStatement()) {
      statement.execute(
          "UPDATE %1$s SET %2$s WHERE rowid = (SELECT min(rowid) FROM %1$s)"
              .formatted(table, change));
    }
    try (RandomAccessFile file = new RandomAccessFile(ana.file().toFile(), "rw")) {
      for (String page : pages) {
        int at = (Integer.parseInt(page) - 1) * OpenDatabase.PAGE_BYTES;
        file.seek(at);
        file.write(before, at, OpenDatabase.PAGE_BYTES);
      }
    }
  }

  private String ask(String sql) throws IOException, SQLException {
    try (Connection file = DriverManager.getConnection("jdbc:sqlite:" + ana.file());
        Statement statement = file.createStatement();
        ResultSet row = statement.executeQuery(sql)) {
      return row.getString(1);
    }
  }

  private void zeroTheEndOf(String index) throws IOException, SQLException {
    long end = endOfFirstPage(index);
    try (RandomAccessFile file = new RandomAccessFile(ana.file().toFile(), "rw")) {
      file.seek(end - SECTOR_BYTES);
      file.write(new byte[SECTOR_BYTES]);
    }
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
