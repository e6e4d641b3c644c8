package harrow.node.store;

import static harrow.protocol.station.Agenda.SECOND;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.node.store.Camp.Node;
import harrow.protocol.api.Bulk;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Priority;
import harrow.store.HungDisk;
import harrow.store.PostReader;
import harrow.store.kept.Body;
import harrow.store.kept.LivePost;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A message waits for its author's earlier ones for as long as a holder is within reach (H6). */
class AuthorOrderTest extends KeptCamp {
  @ParameterizedTest
  @ValueSource(strings = {"", "a key, and so another feed"})
  void itWaitsForOneThatHasYetToLeaveItsAuthor(String key) {
    camp.link(ana, bo, cy);
    camp.settle();
    LivePost go = hold("go");
    deliver(ana, send(ana, "cancel", HOUR_S, key), cy);
    camp.runFor(100 * SECOND);
    assertThat(told(cy)).isEmpty();

    ana.tell(replica -> replica.kept().live().onOutcome(go.id("ana")));
    camp.settle();
    assertThat(told(cy)).containsExactly("go", "cancel");
  }

  @Test
  void andForASlowHolderWhileTheAuthorIsAway() {
    deliver(ana, send(ana, "go"), bo);
    deliver(ana, send(ana, "cancel"), cy);
    ana.kill();
    meet(List.of(bo, cy), List.of());
    bo.tamper = piece -> piece[0] <= 3 ? piece : new byte[0];
    camp.link(bo, cy);
    camp.runFor(100 * SECOND);
    assertThat(told(cy)).isEmpty();

    bo.tamper = piece -> piece;
    camp.runFor(100 * SECOND);
    assertThat(told(cy)).containsExactly("go", "cancel");
  }

  @Test
  void oneThatExpiresWhileItWaitsIsStillToldWithNoTimeLeft() {
    camp.link(ana, bo, cy);
    camp.settle();
    LivePost report = hold("report");
    deliver(ana, send(ana, "urgent", 15, ""), cy);
    skip(30);
    deliver(ana, report, cy);
    camp.runFor(2 * SECOND);

    assertThat(told(cy)).containsExactly("report", "urgent");
    assertThat(((PostReader.Message) after(cy, null).entries().getLast()).leftUs()).isZero();
    skip(10);
    assertThat(held(cy)).containsExactly("report");
  }

  @Test
  void itDoesNotWaitForThoseThatWereReplacedInThisView() {
    camp.link(ana, bo, cy);
    camp.settle();
    ana.tell(replica ->
        IntStream.range(0, 1000)
            .forEach(i ->
                send(ana, replica, "" + i, HOUR_S, i % 2 == 0 ? "position" : "casualty " + i)));
    camp.settle();
    assertThat(told(cy)).hasSize(501).isEqualTo(held(ana));
  }

  /** It is saved, and its live message has no outcome yet. */
  private LivePost hold(String text) {
    Body body = new Body(new Payload(text.getBytes(UTF_8), true), HOUR_S, "", null);
    return ana.with(replica -> replica.kept().writer().send(body, Priority.BULK, null));
  }

  @Test
  void oneThatExpiresBeforeItCanLeaveItsAuthorIsAGap() {
    camp.link(ana, bo, cy);
    camp.settle();
    LivePost report = hold("report");
    skip(HOUR_S);
    ana.tell(replica -> replica.kept().live().onOutcome(report.id("ana")));
    camp.runFor(30 * SECOND);
    assertThat(told(cy)).containsExactly("gap [ana]");
  }

  @Test
  void aFailedTransactionAtTheAuthorLetsNoneOvertakeItsOwnLiveCopy() {
    hold("go");
    ana.full = true;
    ana.putMany("k", 1, "v");
    ana.full = false;
    camp.link(ana, bo);
    camp.settle();
    assertThat(held(bo)).isEmpty();
  }

  @Test
  void itDoesNotWaitForAnAuthorThatCannotReadItsDisk() throws IOException {
    send(ana, "here", HOUR_S, "position");
    deliver(ana, send(ana, "there", HOUR_S, "position"), bo);
    ana.kill();
    Files.write(ana.file(), new byte[4096]);
    ana.start();
    meet(List.of(ana, bo, cy), List.of());
    camp.link(ana, bo, cy);
    camp.runFor(30 * SECOND);
    assertThat(told(cy)).containsExactly("out_of_reach [ana]", "there");
  }

  @Test
  void aReaderThatComesAfterASplitGetsNoneOfItsDisorder() {
    send(ana, "go");
    overtake("cancel");
    camp.runFor(20 * SECOND);
    camp.link(ana, bo, cy);
    camp.settle();
    assertThat(told(bo)).containsExactly("go", "cancel");
  }

  @Test
  void aNodeThatLeavesItsViewHasAskedNobody() {
    camp.settle();
    send(ana, "go");
    overtake("cancel");
    bo.replicas.transact(() -> bo.replicas.leave(Camp.GROUP));
    camp.runFor(20 * SECOND);
    assertThat(told(bo)).isEmpty();
    skip(300);
    assertThat(told(bo)).containsExactly("out_of_reach [ana]", "cancel");
  }

  @Test
  void anAbsentAuthorsMessageIsAwaitedOnItsWayAroundANewcomer() {
    Node di = camp.node("di");
    meet(List.of(ana, bo, cy, di), List.of());
    deliver(ana, send(ana, "go"), di);
    overtake("cancel");
    ana.kill();
    Node newcomer = camp.node("newcomer");
    meet(List.of(cy, bo, di, newcomer), List.of());
    // The way around leads through cy, which the message takes long to reach.
    cy.tamper = piece -> new String(piece, ISO_8859_1).contains("\2go") ? new byte[0] : piece;
    camp.link(di, newcomer, bo);
    camp.link(newcomer, cy);
    camp.runFor(25 * SECOND);
    assertThat(told(bo)).isEmpty();
    cy.tamper = piece -> piece;
    camp.runFor(60 * SECOND);
    assertThat(told(bo)).containsExactly("go", "cancel");
  }

  private void overtake(String text) {
    var live = send(ana, text);
    bo.tell(replica -> deliver(ana, live, replica));
  }

  @Test
  void aLiveMessageShowsThatItsAuthorsDiskNoLongerHangs() {
    cy.kill();
    meet(List.of(ana, bo), List.of());
    send(ana, "go");
    var cancel = send(ana, "cancel");
    camp.loss = 1;
    camp.link(ana, bo);
    camp.settle();
    var hung = new HungDisk(Camp.GROUP, ana);
    hung.onNeighbours(List.copyOf(ana.links.keySet()));
    camp.loss = 0;
    var _ = hung.advance(0, true);
    camp.loss = 1;
    camp.runFor(SECOND);
    deliver(ana, cancel, bo);
    camp.runFor(2 * SECOND);
    assertThat(held(bo)).containsExactly("cancel");
    assertThat(told(bo)).as("before the exchange has gone on").isEmpty();

    camp.loss = 0;
    camp.runFor(20 * SECOND);
    assertThat(told(bo)).containsExactly("go", "cancel");
  }

  @Test
  void aReplacedMessageThatStillComesLiveKeepsItsPlace() {
    camp.link(ana, bo, cy);
    camp.settle();
    var body = new Body(new Payload(new byte[] {'1'}, true), HOUR_S, "position", null);
    var slow = ana.with(replica -> replica.kept().writer().send(body, Priority.BULK, null));
    var urgent = send(ana, "2");
    ana.tell(replica -> replica.kept().writer().send(body, Priority.BULK, null));
    deliver(ana, urgent, bo);
    camp.settle();
    deliver(ana, slow, bo);
    camp.settle();
    assertThat(told(bo)).contains("2").as("the author's order").isSorted();
  }

  @Test
  void whatWasGivenUpComesBeforeAnyFurtherMessageOnceItsHolderIsBack() {
    List<String> orders = sendMany(ana, "go", 300);
    giveUpAllBefore("news");
    deliver(ana, send(ana, "cancel"), bo);
    assertThat(told(bo)).containsExactly("out_of_reach [ana]", "news");
    camp.settle();
    assertThat(told(bo)).hasSize(303).containsSequence(orders).endsWith("cancel");

    deliver(ana, send(ana, "next"), bo);
    assertThat(told(bo)).endsWith("next");
  }

  @Test
  void anotherAuthorsMessageOfTheSameTimeDoesNotStandForIt() {
    deliver(cy, send(cy, "chat"), bo);
    LivePost first = hold("first");
    send(ana, "second");
    overtake("news");
    meet(List.of(bo, cy), List.of());
    camp.view = new Bulk.View(camp.view.id() + 1, List.of("bo", "cy"));
    camp.link(bo, cy);
    camp.runFor(20 * SECOND);
    assertThat(told(bo)).endsWith("news");

    meet(List.of(ana, bo, cy), List.of());
    camp.link(ana, bo);
    camp.settle();
    ana.tell(replica -> replica.kept().live().onOutcome(first.id("ana")));
    camp.settle();
    assertThat(told(bo)).endsWith("news", "first", "second");
  }

  /** The larger burst leaves more holes than a node remembers one by one. */
  @ParameterizedTest
  @ValueSource(ints = {5, 700})
  void whatWasGivenUpInManyPlacesComesInOrder(int holes) {
    List<LivePost> slow = new ArrayList<>();
    for (int i = 0; i < holes; i++) {
      slow.add(hold("slow %04d".formatted(i)));
      overtake("quick");
    }
    meet(List.of(bo, cy), List.of());
    camp.view = new Bulk.View(camp.view.id() + 1, List.of("bo", "cy"));
    camp.link(bo, cy);
    camp.runFor(20 * SECOND);
    var _ = told(bo);
    camp.settle();
    assertThat(told(bo)).filteredOn("quick"::equals).hasSize(holes);

    meet(List.of(ana, bo, cy), List.of());
    camp.link(ana, bo);
    for (List<LivePost> part : List.of(slow.subList(2, holes), slow.subList(0, 2))) {
      ana.tell(replica -> part.forEach(live -> replica.kept().live().onOutcome(live.id("ana"))));
      camp.runFor(40 * SECOND);
    }
    assertThat(told(bo)).filteredOn(text -> text.startsWith("slow")).hasSize(holes).isSorted();
  }

  @Test
  void andHoldsUpNoneIfItHasExpired() {
    send(ana, "go", 5, "");
    giveUpAllBefore("news");
    deliver(ana, send(ana, "cancel"), bo);
    camp.settle();
    deliver(ana, send(ana, "next"), bo);
    assertThat(told(bo)).containsSubsequence("news", "cancel", "next").contains("gap [ana]");
  }

  /** Bo is told that one alone, restarts, and has only just met its author again. */
  private void giveUpAllBefore(String text) {
    deliver(ana, send(ana, text), bo);
    ana.kill();
    meet(List.of(bo, cy), List.of());
    camp.link(bo, cy);
    camp.settle();
    assertThat(told(bo)).containsExactly("out_of_reach [ana]", text);
    bo.kill();
    List.of(ana, bo).forEach(Camp.Node::start);
    meet(List.of(ana, bo, cy), List.of());
    camp.link(ana, bo, cy);
  }
}
