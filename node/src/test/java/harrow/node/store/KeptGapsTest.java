package harrow.node.store;

import static harrow.protocol.station.Agenda.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.node.store.Camp.Node;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Priority;
import harrow.store.kept.Body;
import harrow.store.kept.Cursor;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No reader goes without a message and is not told so, or is told a reason that is false (H12). */
class KeptGapsTest extends KeptCamp {
  private static final int DAY_S = 24 * HOUR_S;

  @ParameterizedTest
  @ValueSource(strings = {"", "a key, and so a feed that bo has never heard of"})
  void aMessageThatIsSkippedIsAGapBeforeTheNext(String key) {
    send(ana, "go", HOUR_S, key);
    var cancel = send(ana, "cancel");
    bo.tell(replica -> deliver(ana, cancel, replica));
    ana.kill();
    meet(List.of(bo, cy), List.of());
    camp.link(bo, cy);
    camp.settle();
    assertThat(told(bo)).containsExactly("out_of_reach [ana]", "cancel");
    restart(bo);
    assertThat(unread(bo)).containsExactly("out_of_reach [ana]", "cancel");
    assertThat(lacking(bo)).containsExactly("out_of_reach [ana]");

    restart(ana);
    camp.link(ana, bo, cy);
    camp.settle();
    assertThat(told(bo)).containsExactly("out_of_reach [ana]", "cancel", "go");
    assertThat(lacking(bo)).isEmpty();
  }

  @Test
  void oneThatWasReplacedIsNoneThoughItsAuthorIsAway() {
    send(ana, "here", HOUR_S, "position");
    send(ana, "order");
    send(ana, "there", HOUR_S, "position");
    camp.link(ana, cy);
    camp.settle();
    ana.kill();
    meet(List.of(bo, cy), List.of());
    camp.link(bo, cy);
    camp.settle();
    assertThat(told(bo)).containsExactly("order", "there");
    assertThat(lacking(bo)).isEmpty();
  }

  @Test
  void whatIsWithheldForARevocationHasNotExpired() {
    deliver(ana, send(ana, "first"), cy);
    send(ana, "second");
    camp.link(ana, bo);
    camp.settle();
    revoke(ana, bo, cy);
    meet(List.of(bo, cy), List.of());
    camp.link(bo, cy);
    camp.settle();
    assertThat(told(cy)).containsExactly("first", "revoked [ana]");
    assertThat(unread(cy)).containsExactly("revoked [ana]");
    assertThat(lacking(cy)).containsExactly("revoked [ana]");
    assertThat(lacking(bo)).isEmpty();
  }

  @Test
  void aDeviceThatWasAwayForWeeksHasAGapForAnyFeed() {
    send(ana, "missed");
    restart(ana);
    var last = send(ana, "had", HOUR_S, "");
    deliver(ana, last, cy);
    bo.kill();
    cy.kill();
    meet(List.of(ana), List.of());
    passDays(30);
    bo.start();
    restart(cy);
    camp.link(bo, ana, cy);
    camp.settle();
    assertThat(lacking(cy)).contains("gap [ana]");
    assertThat(unread(cy)).contains("gap [ana]");
  }

  @Test
  void soHasAReaderThatWasAwayForWeeks() {
    camp.link(ana, bo, cy);
    deliver(ana, send(ana, "had", 2 * DAY_S, "key"), bo);
    Cursor followed = after(bo, null).next();
    send(ana, "missed");
    camp.settle();
    passDays(30);
    assertThat(words(after(bo, followed))).containsExactly("gap [ana]");
    assertThat(unread(bo)).containsExactly("gap [ana]");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatIsLostWithItsAuthorsDiskIsAGapBeforeItsNext(boolean comesLive) throws IOException {
    for (int i = 0; i < 20; i++) {
      send(ana, "%-60000d".formatted(i));
    }
    camp.link(ana, bo);
    while (held(bo).isEmpty()) {
      camp.runFor(camp.stepUs);
    }
    empty(ana, 0);
    camp.link(ana, bo, cy);
    camp.settle();
    int fetched = held(bo).size();
    assertThat(fetched).isLessThan(20);

    var later = send(ana, "later", 300 * DAY_S, "");
    if (comesLive) {
      List.of(bo, cy).forEach(node -> node.tell(replica -> deliver(ana, later, replica)));
    }
    camp.settle();
    assertThat(List.of(told(bo), unread(bo), told(cy)))
        .map(all -> all.subList(fetched, all.size()))
        .containsOnly(List.of("out_of_reach [ana]", "later"));
    assertThat(lacking(bo)).containsExactly("out_of_reach [ana]");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneThatHadNoLiveCopyAndWasReplacedIsNone(boolean isNextReplacedToo) {
    camp.link(ana, bo, cy);
    camp.settle();
    sendLive("first", true);
    sendLive("second", false);
    if (isNextReplacedToo) {
      sendLive("between", true);
    }
    sendLive("third", true);
    camp.runFor(30 * SECOND);
    assertThat(List.of(told(bo), told(cy))).containsOnly(List.of("third"));
    assertThat(List.of(lacking(bo), lacking(cy))).containsOnly(List.of());
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "a key"})
  void oneThatHadNoLiveCopyAndHasExpiredIsNotOutOfReach(String key) {
    camp.link(ana, bo, cy);
    camp.settle();
    sendLive("first", HOUR_S, key.isEmpty() ? "" : "first", true);
    sendLive("second", 3, key, false);
    camp.settle();
    sendLive("third", HOUR_S, key.isEmpty() ? "" : "third", true);
    camp.settle();
    assertThat(List.of(told(bo), told(cy))).containsOnly(List.of("first", "gap [ana]", "third"));
  }

  @Test
  void norIsTheEndOfAFeedThatWasOnItsWayWhenItExpired() {
    for (int i = 0; i < 20; i++) {
      send(ana, "%-60000d".formatted(i), 60, "");
    }
    camp.link(ana, bo);
    while (held(bo).isEmpty()) {
      camp.runFor(camp.stepUs);
    }
    camp.cut(ana, bo);
    camp.settle();
    Cursor followed = after(bo, null).next();
    skip(60);
    sendLive("later", HOUR_S, "key", true);
    camp.link(ana, bo, cy);
    camp.settle();
    assertThat(words(after(bo, followed))).containsExactly("gap [ana]", "later");
  }

  private void sendLive(String text, boolean arrives) {
    sendLive(text, HOUR_S, "position", arrives);
  }

  /** Nobody makes an offer for it. */
  private void sendLive(String text, int keepS, String key, boolean arrives) {
    var body = new Body(new Payload(text.getBytes(UTF_8), true), keepS, key, null);
    var live = ana.with(replica -> replica.kept().writer().send(body, Priority.NORMAL, null));
    for (Node node : arrives ? List.of(ana, bo, cy) : List.of(ana)) {
      node.tell(replica -> deliver(ana, live, replica));
    }
  }

  @Test
  void oneThatWasWithheldIsKnownToHaveExpiredAlthoughALaterOneExpiredFirst() {
    camp.link(ana, bo, cy);
    camp.settle();
    var overdue = send(ana, "overdue", 4, "");
    ana.tell(replica -> replica.kept().live().backdate(overdue.id("ana"), 5 * SECOND));
    for (var live : List.of(send(ana, "brief", 3, ""), send(ana, "lasting"))) {
      List.of(bo, cy).forEach(node -> deliver(ana, live, node));
    }
    camp.runFor(30 * SECOND);
    assertThat(List.of(lacking(bo), lacking(cy))).containsOnly(List.of("gap [ana]"));
  }

  @Test
  void aHolderThatWithholdsOneSaysAtOnceThatItHasExpired() {
    var overdue = send(ana, "overdue", 4, "");
    ana.tell(replica -> replica.kept().live().backdate(overdue.id("ana"), 5 * SECOND));
    camp.link(ana, bo, cy);
    camp.runFor(7 * SECOND);
    assertThat(held(ana)).as("for its own readers").containsExactly("overdue");
    assertThat(List.of(unread(bo), unread(cy))).containsOnly(List.of("gap [ana]"));
  }

  @ParameterizedTest
  @ValueSource(ints = {50, 8000})
  void manyThatHaveExpiredAmongLastingOnesAreNotOutOfReach(int pairs) {
    ana.tell(replica -> {
      for (int i = 0; i < pairs; i++) {
        send(ana, replica, "brief", 3, "");
        send(ana, replica, "lasting", HOUR_S, "");
      }
    });
    camp.settle();
    camp.link(ana, bo, cy);
    camp.runFor(60 * SECOND);
    assertThat(held(cy)).hasSize(pairs);
    assertThat(List.of(lacking(bo), lacking(cy))).containsOnly(List.of("gap [ana]"));
    assertThat(told(cy).stream().distinct()).containsExactly("gap [ana]", "lasting");
  }

  private void passDays(int days) {
    for (int day = 0; day < days; day++) {
      camp.nowUs += DAY_S * SECOND;
      camp.runFor(2 * SECOND);
    }
  }

  private void restart(Node node) {
    node.kill();
    node.start();
    meet(List.of(ana, bo, cy), List.of());
  }
}
