package harrow.node.store;

import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.node.store.Camp.Node;
import harrow.store.Had;
import harrow.store.PostReader;
import harrow.store.Unread;
import harrow.store.kept.LivePost;
import harrow.store.kept.MessageId;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;

/** A node claims no message that it lacks, however many holes a feed has (H4, H7). */
class ManyHolesTest extends KeptCamp {
  @Test
  void everyOtherMessageOfALongBurstIsFetched() {
    List<LivePost> burst = everyOtherReachesBo(9000, _ -> HOUR_S);
    camp.link(ana, bo);
    camp.runFor(30 * SECOND);
    assertThat(told(bo)).hasSameSizeAs(burst).isEqualTo(held(ana));
    camp.takeTraffic();
    camp.runFor(60 * SECOND);
    assertThat(camp.takeTraffic()).isLessThan(1000);
  }

  @Test
  void aFeedThatAgreesIsNotComparedWindowByWindow() {
    ana.tell(replica -> {
      for (int i = 0; i < 20_000; i++) {
        send(ana, replica, "x", i % 2 == 0 ? 2 : HOUR_S, "");
      }
    });
    skip(10);
    camp.link(ana, bo);
    camp.runFor(60 * SECOND);
    assertThat(held(bo)).hasSize(10_000);
    camp.takeTraffic();

    send(ana, "another feed", HOUR_S, "key");
    camp.settle();

    assertThat(held(bo)).hasSize(10_001);
    assertThat(camp.takeTraffic()).as("one window, and not five").isLessThan(10_000);
  }

  @Test
  void aFollowerGoesOnSoonAfterTheAuthorOfManyLostOnesHasReturned() {
    List<LivePost> burst =
        ana.with(replica ->
            IntStream.range(0, 6000)
                .mapToObj(i -> send(ana, replica, "x", i % 10 == 0 ? 2 : HOUR_S, ""))
                .toList());
    bo.tell(replica ->
        burst.stream()
            .filter(live -> live.post().body().keepS() == HOUR_S)
            .forEach(live -> deliver(ana, live, replica)));
    skip(10);
    for (int reads = 0; reads < 25; reads++) {
      var _ = told(bo);
      camp.runFor(SECOND);
    }
    assertThat(told(bo)).filteredOn("x"::equals).hasSize(5400);

    camp.link(ana, bo, cy);
    deliver(ana, send(ana, "next"), bo);
    camp.runFor(12 * SECOND);

    List<String> told = told(bo);
    assertThat(told)
        .filteredOn(word -> word.equals("x") || word.equals("next"))
        .hasSize(5401)
        .endsWith("next");
    assertThat(told.subList(told.indexOf("next") + 1, told.size())).isSubsetOf("gap [ana]");
  }

  /**
   * The files are from {@link #everyOtherReachesBo} at 7f75c2a6. Bo has signed for the first ten,
   * and lacks four of them. The rest have expired.
   */
  @Test
  void aStoreOfFormat2FetchesWhatItFalselyClaimedAndItsReceiptsAreVoid() throws IOException {
    // The same seed makes the same messages as those in the files.
    LivePost expired = everyOtherReachesBo(12, i -> i < 10 ? 24 * HOUR_S : 60).getLast();
    for (Node node : List.of(ana, bo)) {

      node.kill();
      String name = "format-2-" + node.identity.name() + ".db.gz";
      try (InputStream in = new GZIPInputStream(getClass().getResourceAsStream(name))) {
        Files.delete(node.file());
        Files.write(
            new EarlierStore(node.home, node.identity)
                .fileUnder(node.identity.storageSecret())
                .path(),
            in.readAllBytes());
      }
      node.reboot();
    }
    meet(List.of(ana, bo, cy), List.of());
    MessageId lost = ((PostReader.Message) after(ana, null).entries().get(2)).id();
    assertThat(expired.header().nonce()).isEqualTo(lost.nonce());
    deliver(ana, expired, bo);
    assertThat(held(bo)).containsExactly("0", "1", "3", "5", "7", "9");
    assertThat(bo.values()).containsEntry("road", "open");
    assertThat(tally(ana, lost).stored()).containsExactly("ana");

    camp.link(ana, bo);
    camp.settle();
    assertThat(held(bo)).hasSize(10).isEqualTo(held(ana));
    assertThat(tally(ana, lost).stored()).containsExactly("ana", "bo");
  }

  private List<LivePost> everyOtherReachesBo(int count, IntUnaryOperator keepS) {
    List<LivePost> burst =
        ana.with(replica ->
            IntStream.range(0, count)
                .mapToObj(i -> send(ana, replica, "" + i, keepS.applyAsInt(i), ""))
                .toList());
    bo.tell(replica -> {
      for (int i = 1; i < count; i += 2) {
        deliver(ana, burst.get(i), replica);
      }
    });
    return burst;
  }

  @Test
  void receiptsCoverMoreRangesThanOneOfThemHolds() {
    MessageId first = send(ana, "hurt", HOUR_S, "casualty").id("ana");
    ana.tell(replica ->
        IntStream.range(0, 1000)
            .forEach(
                i -> send(ana, replica, "x", HOUR_S, i % 2 == 0 ? "position" : "casualty " + i)));
    camp.link(ana, bo);
    camp.settle();
    assertThat(tally(ana, first).stored()).containsExactly("ana", "bo");
    assertThat(ana.summary.soleHolder()).isFalse();
  }

  @Test
  void aConsumerMayHaveAcknowledgedEveryOtherMessage() {
    Had had = new Had();
    ana.tell(replica -> {
      for (int i = 0; i < 2100; i++) {
        had.add(send(ana, replica, "handled", HOUR_S, "").id("ana"));
        send(ana, replica, "open", HOUR_S, "");
      }
    });
    ana.tell(replica -> Unread.acknowledge(replica.kept(), "", had));
    assertThat(unread(ana)).hasSize(2100);
  }
}
