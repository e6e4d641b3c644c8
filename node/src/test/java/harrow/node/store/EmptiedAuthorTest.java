package harrow.node.store;

import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import harrow.crypto.EarlierAuthority;
import harrow.crypto.Entropy;
import harrow.node.store.Camp.Node;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Priority;
import harrow.store.PostReader;
import harrow.store.kept.Body;
import harrow.store.kept.Lineage;
import harrow.store.kept.LivePost;
import harrow.store.kept.MessageId;
import harrow.store.kept.Post;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a node sends alone, from a disk that has lost its earlier messages (H1, H6, H13). */
class EmptiedAuthorTest extends KeptCamp {
  @Test
  void aBriefReplacementFromAnEmptiedDiskStands() throws IOException {
    deliver(ana, send(ana, "go", HOUR_S, "order"), bo);
    empty(ana, SECOND);
    send(ana, "cancel", 3, "order");
    camp.settle();
    camp.link(ana, bo, cy);
    camp.settle();
    assertThat(held(bo)).as("after its replacement").isEmpty();
  }

  @Test
  void anEmptiedDiskThatSendsAloneKeepsItsOrder() throws IOException {
    deliver(ana, send(ana, "go"), bo);
    empty(ana, SECOND);
    send(ana, "cancel");
    camp.link(bo, ana, cy);
    camp.settle();
    assertThat(told(cy)).as("the author's order").containsExactly("go", "cancel");
  }

  @Test
  void aMessageUnderAnOldTombstoneKeepsItsPlace() throws IOException {
    var _ = sendUnderAnOldTombstone();
    assertThat(held(bo)).as("both have come").containsExactlyInAnyOrder("new", "next");
    assertThat(held(bo)).as("the author's order").containsExactly("new", "next");
  }

  @Test
  void aMessageUnderAnOldTombstoneKeepsItsReceipts() throws IOException {
    MessageId id = sendUnderAnOldTombstone();
    assertThatCode(() -> tally(ana, id))
        .as("the id that its sender was given")
        .doesNotThrowAnyException();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, HOUR_S})
  void aReplacementStandsThroughASlowClock(int keepS) throws IOException {
    deliver(ana, send(ana, "go", HOUR_S, "order"), bo);
    deliver(ana, send(ana, "first"), bo);
    camp.runFor(SECOND);
    empty(ana, -600 * SECOND);
    send(ana, "cancel", keepS, "order");
    send(ana, "second");
    camp.settle();
    camp.link(bo, ana, cy);
    camp.settle();
    assertThat(List.of(held(ana), held(bo)))
        .allSatisfy(words -> assertThat(words).doesNotContain("go").contains("first", "second"));
  }

  /** Its disk is the same as a backup from before another disk sent "go", under a right clock. */
  @Test
  void aBriefReplacementThatNobodyCanOrderLeavesAConflict() throws IOException {
    MessageId cancel = sendAloneUnderASlowClockAndReboot(3);
    camp.runFor(60 * SECOND);
    for (Node node : List.of(ana, bo, cy)) {
      assertThat(message(node, "go").conflicts()).containsExactly(cancel);
    }

    send(ana, "wait", HOUR_S, "order");
    camp.settle();
    assertThat(held(bo)).doesNotContain("go");
    assertThat(message(bo, "wait").conflicts()).isEmpty();
  }

  @Test
  void aConflictOutlastsItsRivalWhereTheAuthorNeverMeetsTheLostOne() throws IOException {
    deliver(ana, send(ana, "go", HOUR_S, "order"), bo);
    empty(ana, -600 * SECOND);
    MessageId cancel = send(ana, "cancel", 600, "order").id("ana");
    camp.link(ana, cy);
    camp.settle();
    ana.kill();
    camp.link(bo, cy);
    camp.settle();
    skip(700);
    for (Node node : List.of(bo, cy)) {
      assertThat(held(node)).containsExactly("go");
      assertThat(message(node, "go").conflicts()).containsExactly(cancel);
    }
  }

  @Test
  void aConflictIsToldWhereTheRivalIsForOtherDevices() throws IOException {
    deliver(ana, send(ana, "go", HOUR_S, "order"), bo);
    empty(ana, SECOND);
    meet(List.of(ana), List.of());
    MessageId cancel = send(ana, "cancel", HOUR_S, "order").id("ana");
    ana.reboot();
    meet(List.of(ana, bo, cy), List.of());
    camp.link(ana, bo);
    camp.settle();
    assertThat(held(bo)).containsExactly("go");
    assertThat(message(bo, "go").conflicts()).containsExactly(cancel);
  }

  @Test
  void whatIsToldAfterALaterMessageOfAnEmptiedDiskIsMarked() throws IOException {
    var _ = sendAloneUnderASlowClockAndReboot(HOUR_S);
    List.of(ana, bo, cy).forEach(node -> assertMarksAllThatIsOutOfOrder(node));

    camp.runFor(10 * SECOND);
    send(ana, "third");
    camp.settle();
    for (Node node : List.of(ana, bo, cy)) {
      assertThat(message(node, "third").unordered()).as("once it has caught up").isFalse();
    }
  }

  @Test
  void soIsWhatACarrierBringsAfterTheLaterOnesHaveExpired() throws IOException {
    deliver(ana, send(ana, "go"), bo);
    deliver(ana, send(ana, "first"), bo);
    empty(ana, -600 * SECOND);
    send(ana, "cancel", 60, "");
    camp.link(ana, cy);
    camp.settle();
    assertThat(told(cy)).containsExactly("cancel");
    ana.kill();
    skip(100);
    camp.link(bo, cy);
    camp.settle();
    assertThat(told(cy)).endsWith("go", "first");
    cy.reboot();
    assertThat(List.of(message(cy, "go"), message(cy, "first")))
        .allMatch(PostReader.Message::unordered);
  }

  @Test
  void aSoundDiskIsNotMarkedAlthoughItsLastMessageHasExpired() {
    camp.link(ana, bo);
    send(ana, "brief", 30, "");
    camp.settle();
    assertThat(told(bo)).containsExactly("brief");
    skip(60);
    ana.reboot();
    meet(List.of(ana, bo, cy), List.of());
    send(ana, "next");
    camp.link(ana, bo, cy);
    camp.settle();
    assertThat(message(bo, "next").unordered()).isFalse();
  }

  @Test
  void aRunWhoseStoreIsReplacedReplacesItsLostMessage() throws IOException {
    sendAroundAReplacementOfTheStore();

    assertOnlyTheLaterStands();
  }

  @Test
  void soDoesOneWhoseStoreIsReplacedTwice() throws IOException {
    sendAroundAReplacementOfTheStore();
    replaceStore("lost again");

    assertOnlyTheLaterStands();
  }

  @Test
  void andOneThatFetchesTheEarlierFirst() throws IOException {
    sendAroundAReplacementOfTheStore();
    replaceStore("lost again");
    camp.link(ana, bo);
    skip(10);
    assertThat(held(ana)).containsExactly("go");

    assertOnlyTheLaterStands();
  }

  @Test
  void alsoIfTheLaterHasExpiredByThen() throws IOException {
    deliver(ana, send(ana, "go", HOUR_S, "order"), bo);
    replaceStore("lost");
    send(ana, "cancel", 10, "order");
    skip(20);
    camp.link(ana, bo);
    camp.settle();
    camp.settle();

    assertThat(held(ana)).isEmpty();
    assertThat(held(bo)).isEmpty();
  }

  private void sendAroundAReplacementOfTheStore() throws IOException {
    deliver(ana, send(ana, "go", HOUR_S, "order"), bo);
    replaceStore("lost");
    deliver(ana, send(ana, "cancel", HOUR_S, "order"), cy);
  }

  /** Its node runs on. */
  private void replaceStore(String aside) throws IOException {
    camp.settle();
    Files.move(ana.home, ana.home.resolveSibling(aside));
    ana.storage.rollBack();
    camp.settle();
    meet(List.of(ana, bo, cy), List.of());
    assertThat(held(ana)).isEmpty();
  }

  private void assertOnlyTheLaterStands() {
    camp.link(bo, ana, cy);
    camp.settle();
    camp.settle();
    assertThat(held(ana)).contains("cancel");
    assertThat(held(bo)).as("once its author has met both").containsExactly("cancel");
  }

  @Test
  void aReplacementNamesAMessageOfFormat3() throws IOException {
    MessageId old = loseOneOfFormat3();
    camp.link(ana, bo);
    camp.settle();
    assertThat(send(ana, "new", HOUR_S, "order").post().lineage().replaces())
        .containsExactly(new Lineage.Ref(old.nonce(), old.seq()));
  }

  @Test
  void oneOfFormat3FallsAlsoWhereItsReplacementIsForOtherDevices() throws IOException {
    var _ = loseOneOfFormat3();
    meet(List.of(ana), List.of());
    send(ana, "new", HOUR_S, "order");
    ana.reboot();
    meet(List.of(ana, bo, cy), List.of());
    camp.link(ana, bo);
    camp.settle();
    assertThat(held(bo)).isEmpty();
  }

  private MessageId loseOneOfFormat3() throws IOException {
    LivePost live = send(ana, "old", HOUR_S, "order");
    Post post = live.post();
    Post earlier =
        new Post(1, post.timeUs(), 0, post.sentUs(), post.body(), null, post.link(), null, true)
            .signedBy(ana.identity, live.header().id(Camp.GROUP, ana.identity.credential()));
    deliver(ana, new LivePost(live.header(), earlier, live.recipients()), bo);
    assertThat(held(bo)).containsExactly("old");
    camp.runFor(SECOND);
    empty(ana, SECOND);
    return live.id("ana");
  }

  private static void assertMarksAllThatIsOutOfOrder(Node node) {
    List<String> sent = List.of("go", "first", "cancel", "second");
    List<String> told = told(node).stream().filter(sent::contains).toList();
    assertThat(told).containsExactlyInAnyOrderElementsOf(sent);
    int latest = 0;
    for (String text : told) {
      latest = Math.max(latest, sent.indexOf(text));
      if (sent.indexOf(text) < latest) {
        assertThat(message(node, text).unordered()).as("%s in %s", text, told).isTrue();
      }
    }
  }

  private static PostReader.Message message(Node node, String text) {
    PostReader.Page<?> page = after(node, null);
    assertThat(words(page)).contains(text);
    return (PostReader.Message) page.entries().get(words(page).indexOf(text));
  }

  private MessageId sendAloneUnderASlowClockAndReboot(int keepS) throws IOException {
    deliver(ana, send(ana, "go", HOUR_S, "order"), bo);
    deliver(ana, send(ana, "first"), bo);
    camp.runFor(SECOND);
    empty(ana, -600 * SECOND);
    MessageId cancel = send(ana, "cancel", keepS, "order").id("ana");
    send(ana, "second");
    camp.settle();
    ana.reboot();
    meet(List.of(ana, bo, cy), List.of());
    camp.link(bo, ana, cy);
    camp.settle();
    assertThat(List.of(held(ana), held(bo), told(cy)))
        .allSatisfy(words -> assertThat(words).contains("first", "second"));
    return cancel;
  }

  private MessageId sendUnderAnOldTombstone() throws IOException {
    send(ana, "old", HOUR_S, "position");
    send(ana, "withdrawn", 2, "position");
    camp.link(ana, bo);
    camp.settle();
    empty(ana, -600 * SECOND);
    MessageId id = send(ana, "new", HOUR_S, "position").id("ana");
    send(ana, "next");
    camp.link(ana, bo);
    camp.settle();
    return id;
  }

  @Test
  void aMessageThatHasLeftTheDiskStaysWhereItIsAfterARestart() {
    send(ana, "go");
    camp.link(ana, cy);
    camp.runFor(2 * SECOND);
    send(ana, "cancel", HOUR_S, "order");
    ana.kill();
    ana.start();
    bo.wallErrorUs = 120 * SECOND;
    meet(List.of(ana, bo, cy), List.of());
    camp.link(ana, bo);
    camp.settle();
    assertThat(held(bo)).containsExactly("go", "cancel");
  }

  @Test
  void soDoesOneWhoseLiveCopyIsStillOnItsWay() {
    var body = new Body(new Payload(new byte[] {'1'}, true), HOUR_S, "", null);
    var live = ana.with(replica -> replica.kept().writer().send(body, Priority.NORMAL, null));
    bo.wallErrorUs = 120 * SECOND;
    camp.link(ana, bo, cy);
    camp.settle();
    List.of(ana, bo, cy).forEach(node -> deliver(ana, live, node));
    send(ana, "2");
    camp.settle();
    assertThat(told(bo)).containsExactly("1", "2");
  }

  @Test
  void aBackupThatIsWrittenInPlaceRevivesNoReplacedMessage() throws IOException {
    send(ana, "go", HOUR_S, "order");
    ana.kill();
    byte[] backup = Files.readAllBytes(ana.file());
    ana.start();
    meet(List.of(ana, bo, cy), List.of());
    camp.link(ana, cy);
    camp.settle();
    send(ana, "cancel", HOUR_S, "order");
    camp.settle();
    ana.kill();
    Files.write(ana.file(), backup);
    ana.start();
    bo.wallErrorUs = 120 * SECOND;
    meet(List.of(ana, bo, cy), List.of());
    camp.link(ana, bo);
    camp.settle();
    camp.link(ana, cy);
    camp.settle();

    assertThat(List.of(held(ana), held(bo), held(cy))).containsOnly(List.of("cancel"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBriefReplacementStandsIfItsSlowAuthorIsStillSendingAtTheHeal(boolean isFollowed)
      throws IOException {
    deliver(ana, send(ana, "go", HOUR_S, "order"), bo);
    empty(ana, -600 * SECOND);
    camp.settle();
    send(ana, "cancel", 3, "order");
    camp.settle();
    if (isFollowed) {
      send(ana, "wait", HOUR_S, "order");
    }
    var body = new Body(new Payload(new byte[1], true), HOUR_S, "", null);
    ana.tell(replica -> replica.kept().writer().send(body, Priority.NORMAL, null));
    camp.link(ana, bo, cy);
    camp.settle();

    assertThat(held(bo))
        .as("after its replacement")
        .isEqualTo(isFollowed ? List.of("wait") : List.of());
  }

  @Test
  void aMessageKeepsItsIdIfAnyClockInItsFirstViewIsRight() throws IOException {
    deliver(ana, send(ana, "old", HOUR_S, "position"), bo);
    empty(ana, -600 * SECOND);
    camp.settle();
    MessageId id = send(ana, "new", HOUR_S, "position").id("ana");
    cy.wallErrorUs = ana.wallErrorUs;
    cy.reboot();
    meet(List.of(ana, bo, cy), List.of());
    camp.loss = 1;
    camp.link(ana, bo);
    camp.runFor(camp.stepUs);
    camp.loss = 0;
    camp.link(ana, cy);
    camp.settle();

    assertThat(held(bo)).containsExactly("new");
    assertThatCode(() -> tally(ana, id))
        .as("the id that its sender was given")
        .doesNotThrowAnyException();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMachineThatIsRestoredWithItsEarlierCredentialStillReplacesItsMessages(
      boolean hasTombstone) {
    Node restored = camp.node(camp.ca.issue("di", List.of(Camp.GROUP), Entropy.seeded(7)), 0);
    restored.kill();
    var _ = camp.ca.appoint(List.of("di"), List.of(Camp.GROUP), camp.entropy);
    Node later =
        camp.node(EarlierAuthority.issue(camp.ca, "di", List.of(Camp.GROUP), Entropy.seeded(7)), 0);
    meet(List.of(ana, bo, cy, later), List.of());
    if (hasTombstone) {
      send(later, "wait", 2 * HOUR_S, "order");
    }
    send(later, "go", HOUR_S, "order");
    camp.link(later, ana, bo, cy);
    camp.settle();
    later.kill();
    restored.start();
    meet(List.of(ana, bo, cy, restored), List.of());
    camp.link(restored, ana);
    send(restored, "cancel", HOUR_S, "order");
    camp.settle();

    assertThat(held(bo)).containsExactly("cancel");
  }

  @Test
  void aMessageKeepsItsIdIfItsAuthorFirstMeetsAnotherSlowClock() throws IOException {
    deliver(ana, send(ana, "old", HOUR_S, "position"), bo);
    cy.wallErrorUs = -600 * SECOND;
    cy.reboot();
    empty(ana, cy.wallErrorUs);
    camp.settle();
    var id = send(ana, "new", HOUR_S, "position").id("ana");
    camp.link(ana, cy);
    camp.settle();
    camp.link(ana, bo);
    camp.settle();
    assertThatCode(() -> tally(ana, id))
        .as("the id that its sender was given")
        .doesNotThrowAnyException();
    assertThat(List.of(held(ana), held(bo), held(cy))).containsOnly(List.of("new"));
  }

  /**
   * Its disk is the same as if it had been restored from a backup that was older than the other.
   */
  @ParameterizedTest
  @ValueSource(ints = {-600, 600})
  void twoThatNobodyCanOrderBothStandUntilTheNext(int clockErrorS) throws IOException {
    MessageId old = send(ana, "old", HOUR_S, "position").id("ana");
    camp.link(ana, bo);
    camp.settle();
    empty(ana, clockErrorS * SECOND);
    MessageId later = send(ana, "new", HOUR_S, "position").id("ana");
    ana.reboot();
    meet(List.of(ana, bo, cy), List.of());
    camp.link(cy, ana, bo);
    camp.settle();
    assertThat(after(cy, null).entries())
        .map(entry -> ((PostReader.Message) entry).conflicts())
        .containsExactlyInAnyOrder(List.of(old), List.of(later));

    send(ana, "next", HOUR_S, "position");
    camp.settle();
    assertThat(List.of(held(ana), held(bo), held(cy))).containsOnly(List.of("next"));
  }
}
