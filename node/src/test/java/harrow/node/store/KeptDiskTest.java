package harrow.node.store;

import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harrow.node.store.Camp.Node;
import harrow.protocol.api.Bulk;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Priority;
import harrow.store.Limits;
import harrow.store.PostWriter;
import harrow.store.RecentlyLive;
import harrow.store.kept.Body;
import harrow.store.kept.Cursor;
import harrow.store.kept.LivePost;
import harrow.store.kept.MessageId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Kept messages on disks that are old, empty, full or damaged, and under wrong clocks. */
class KeptDiskTest extends KeptCamp {
  @Test
  void anOwnMessageArrivesInTheTransactionThatNotesItsDelivery() {
    Body body = new Body(new Payload(new byte[] {'a'}, true), HOUR_S, "", null);
    LivePost live = ana.with(replica -> replica.kept().writer().send(body, Priority.NORMAL, null));
    assertThat(told(ana)).isEmpty();

    deliver(ana, live, ana);
    assertThat(told(ana)).containsExactly("a");
  }

  @Test
  void anOldDiskRefillsRepeatsNoIdAndSkipsNothingAfterACursor() throws IOException {
    MessageId first = send(ana, "one").id("ana");
    camp.link(ana, bo);
    camp.settle();
    ana.kill();
    byte[] backup = Files.readAllBytes(ana.file());
    restart(ana);
    MessageId second = send(ana, "two").id("ana");
    camp.link(ana, bo);
    camp.settle();
    Cursor afterTwo = after(ana, null).next();
    ana.kill();
    Files.write(ana.file(), backup);
    restart(ana);
    MessageId third = send(ana, "three").id("ana");
    camp.settle();
    camp.link(ana, bo, cy);
    camp.settle();

    assertThat(List.of(first, second, third)).doesNotHaveDuplicates();
    assertThat(told(bo)).containsExactly("one", "two", "three").isEqualTo(held(ana));
    assertThat(words(after(ana, afterTwo))).contains("three");
  }

  @Test
  void aDiskFromBeforeAWiderCredentialRefills() {
    widened.put(bo, 1);
    meet(List.of(ana, bo, cy), List.of());
    send(ana, "one");
    camp.link(ana, bo);
    camp.settle();

    assertThat(told(bo)).containsExactly("one");
  }

  /** It fetches from outside the view, so no register has told it of the wider credential. */
  @Test
  void evenIfItDoesNotKnowOfThatCredential() {
    widened.put(bo, 1);
    meet(List.of(ana, bo, cy), List.of());
    widened.clear();
    meet(List.of(bo), List.of());
    send(ana, "one");
    camp.link(ana, bo);
    camp.settle();

    assertThat(told(bo)).containsExactly("one");
  }

  @Test
  void aCursorAndWhatWasReadOutlastARestart() {
    MessageId one = send(ana, "one").id("ana");
    camp.link(ana, bo);
    camp.settle();
    Cursor cursor = after(bo, null).next();
    acknowledge(bo, one);
    bo.kill();
    send(ana, "two");
    restart(bo);
    camp.link(ana, bo);
    camp.settle();

    assertThat(words(after(bo, cursor))).containsExactly("two").isEqualTo(unread(bo));
  }

  @Test
  void anEmptiedDiskRefillsWithItsOwnMessagesToo() throws IOException {
    send(ana, "mine");
    send(bo, "yours");
    camp.link(ana, bo);
    camp.settle();
    ana.kill();
    Files.delete(ana.file());
    restart(ana);
    camp.link(ana, bo, cy);
    camp.settle();

    assertThat(told(ana)).containsExactlyInAnyOrder("mine", "yours");
  }

  /**
   * It sends as soon as it has the others' clocks. Cy has the new message before the old ones too.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, -50})
  void anEmptiedDisksNewMessageFollowsItsOldOnes(int clockErrorYears) throws IOException {
    send(ana, "one");
    send(ana, "two");
    camp.link(ana, bo);
    camp.settle();
    ana.kill();
    Files.delete(ana.file());
    ana.wallErrorUs = clockErrorYears * Camp.YEAR_US;
    restart(ana);
    camp.link(ana, bo);
    while (!ana.hasOthersClocks) {
      camp.runFor(camp.stepUs);
    }
    assertThat(held(ana)).isEmpty();
    camp.link(ana, cy);
    deliver(ana, send(ana, "three"), cy);
    camp.settle();

    for (Node node : List.of(ana, bo, cy)) {
      assertThat(told(node)).containsExactly("one", "two", "three").isEqualTo(held(node));
    }
  }

  /** Each run has a feed of its own, and feeds are fetched in the order of their hashes. */
  @Test
  void messagesThatWereGivenUpForLostStillComeInTheirOrder() {
    List<String> early = IntStream.range(0, 6).mapToObj(i -> "early " + i).toList();
    for (String text : early) {
      deliver(ana, send(ana, text), bo);
      ana.kill();
      restart(ana);
    }
    deliver(ana, send(ana, "last"), cy);
    skip(61);
    assertThat(told(cy)).containsExactly("out_of_reach [ana]", "last");
    camp.link(ana, bo, cy);
    camp.settle();

    assertThat(unread(cy)).isEqualTo(early);
  }

  @Test
  void noWrongClockExpiresAnythingEarlyOrUpsetsTheOrder() {
    send(ana, "one");
    ana.wallErrorUs = -50 * Camp.YEAR_US;
    send(ana, "two");
    camp.link(ana, bo);
    camp.settle();
    bo.wallErrorUs = 50 * Camp.YEAR_US;
    bo.reboot();
    skip(HOUR_S - 60);
    assertThat(held(bo)).containsExactly("one", "two");

    skip(60);
    assertThat(held(bo)).isEmpty();
  }

  @Test
  void whatExpiredUnreadIsAGap() {
    Cursor start = after(bo, null).next();
    deliver(ana, send(ana, "brief", 60, ""), bo);
    deliver(ana, send(ana, "lasting"), bo);
    skip(60);
    camp.link(ana, bo, cy);
    camp.settle();

    assertThat(unread(cy)).containsExactly("gap [ana]", "lasting");
    assertThat(unread(bo)).isEmpty();
    assertThat(words(after(bo, start))).containsExactly("gap [ana]", "lasting");
  }

  @Test
  void aFullShareRefusesItsAuthorAloneUntilSomethingExpires() {
    camp.limits = new Limits(0, 0, 4 << 20, 1 << 20);
    ana.kill();
    restart(ana);
    String large = "x".repeat(60_000);
    IntStream.range(0, 17).forEach(_ -> send(ana, large));
    assertThatThrownBy(() -> send(ana, large))
        .hasMessage("ana has used its 1 MiB for kept messages in ops; wait for some to expire");
    deliver(bo, send(bo, large), ana);
    assertThat(held(ana)).hasSize(18);

    skip(HOUR_S);
    send(ana, large);
    assertThat(held(ana)).hasSize(1);
  }

  @Test
  void aDamagedMessageOrFeedIsFetchedAgain() throws Exception {
    List<String> orders = sendMany(ana, "order ", 3);
    camp.link(ana, bo);
    camp.settle();
    for (String damage :
        List.of(
            "UPDATE posts SET sealed = zeroblob(length(sealed)) WHERE seq = 2",
            "UPDATE notes SET sealed = x'00'")) {
      bo.kill();
      execute(bo, damage);
      restart(bo);
      assertThat(held(bo)).hasSizeLessThan(3);
      camp.link(ana, bo);
      camp.settle();

      assertThat(held(bo)).isEqualTo(orders);
      assertThat(bo.warnings.getLast()).contains("had damaged records of ops");
    }
  }

  @Test
  void aStoreOfTheFirstVersionKeepsItsValuesAndTakesMessages() throws Exception {
    ana.put("road", "open");
    ana.kill();
    execute(ana, "DROP TABLE posts");
    execute(ana, "PRAGMA user_version = 1");
    restart(ana);
    send(ana, "order");

    assertThat(ana.values()).isEqualTo(Map.of("road", "open"));
    assertThat(held(ana)).containsExactly("order");
  }

  private void restart(Node node) {
    node.start();
    meet(List.of(ana, bo, cy), List.of());
  }

  private static void execute(Node node, String sql) throws IOException, SQLException {
    try (Connection file = DriverManager.getConnection("jdbc:sqlite:" + node.file());
        Statement statement = file.createStatement()) {
      statement.execute(sql);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"kind = 1", "kind = 2"})
  void aDamagedFeedOrListCostsItsOnlyHolderNoMessage(String note) throws Exception {
    List<String> orders = sendMany(ana, "order ", 5);
    camp.settle();
    ana.kill();
    execute(
        ana,
        "UPDATE notes SET sealed = x'00' WHERE rowid = (SELECT min(rowid) FROM notes WHERE "
            + note
            + ")");
    restart(ana);
    camp.link(ana, bo);
    camp.settle();

    assertThat(told(bo)).isEqualTo(orders);
  }

  @Test
  void whatHasExpiredIsAGapEvenBeforeItIsDeleted() {
    deliver(ana, send(ana, "brief", 60, ""), bo);
    deliver(ana, send(ana, "lasting"), bo);
    camp.nowUs += 61 * SECOND;

    assertThat(held(bo)).containsExactly("lasting");
    assertThat(words(after(bo, Cursor.START))).containsExactly("gap [ana]", "lasting");
  }

  @Test
  void anUnsentFileIsErasedInSmallStepsAndReadingDoesNotNeedThat() throws Exception {
    send(ana, "order");
    ana.tell(replica ->
        replica
            .kept()
            .writer()
            .upload(new PostWriter.Upload(1, "u"), 0, new byte[2 << 20], HOUR_S));
    ana.kill();
    restart(ana);
    assertThat(held(ana)).containsExactly("order");
    assertThat(rowsOf(ana)).isEqualTo(129);
    camp.runFor(camp.stepUs);
    assertThat(rowsOf(ana)).isEqualTo(97);
    camp.settle();
    assertThat(rowsOf(ana)).isOne();
  }

  private static long rowsOf(Node node) {
    return node.storage.database.number("SELECT count(*) FROM posts").orElseThrow();
  }

  @Test
  void whatCameLiveWhileTheStoreWasDamagedIsFetchedInTheSameView() throws IOException {
    deliver(ana, send(ana, "before"), bo);
    bo.kill();
    Files.write(bo.file(), new byte[4096], StandardOpenOption.WRITE);
    restart(bo);
    camp.link(ana, bo);
    LivePost live = send(ana, "meanwhile");
    for (Node node : List.of(ana, bo)) {
      node.tell(replica ->
          replica
              .kept()
              .live()
              .onLive(ana.identity.credential(), live, new RecentlyLive.Place(7, 1), 0));
    }
    Files.move(bo.home, bo.home.resolveSibling("damaged"));
    camp.runFor(30 * SECOND);

    assertThat(held(bo)).containsExactly("before", "meanwhile");
  }

  @Test
  void aHolderThatHasMendedAMessageOffersItsFeedAgain() throws Exception {
    List<String> orders = sendMany(ana, "order ", 3);
    camp.link(ana, bo);
    camp.settle();
    bo.kill();
    execute(bo, "UPDATE posts SET sealed = zeroblob(length(sealed)) WHERE seq >= 2");
    restart(bo);
    camp.link(bo, cy);
    camp.runFor(20 * SECOND);
    // Its echo is of another view, or that would be a reason for a new offer too.
    camp.link(ana, bo);
    ana.tell(replica ->
        replica.onNeighbours(new Bulk.View(99, List.of()), List.copyOf(ana.links.keySet())));
    camp.settle();
    assertThat(held(cy)).isEqualTo(orders);
  }

  @Test
  void anEmptiedDiskRefillsWhileAThirdDeviceIsAway() throws IOException {
    send(ana, "mine");
    send(bo, "yours");
    camp.link(ana, bo);
    camp.settle();
    List.of(ana, cy).forEach(Node::kill);
    Files.delete(ana.file());
    ana.start();
    meet(List.of(ana, bo), List.of());
    camp.link(ana, bo);
    camp.settle();

    assertThat(told(ana)).containsExactlyInAnyOrder("mine", "yours");
  }

  @Test
  void aDamagedMessageTakesNoOthersWithIt() throws Exception {
    List<String> orders = sendMany(ana, "order", 3);
    camp.link(ana, bo);
    camp.settle();
    List.of(ana, bo).forEach(Node::kill);
    execute(bo, "UPDATE posts SET sealed = zeroblob(length(sealed)) WHERE seq = 3");
    bo.start();
    meet(List.of(bo, cy), List.of());
    camp.link(bo, cy);
    camp.settle();

    assertThat(held(cy)).isEqualTo(orders);
  }
}
