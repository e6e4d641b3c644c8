package harrow.node.store;

import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.node.store.Camp.Node;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Priority;
import harrow.store.kept.Body;
import harrow.store.kept.Cursor;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Of an author's kept messages with one key, the later stands (H1). */
class KeyedTest extends KeptCamp {
  private static final String KEY = "position";

  @Test
  void aMessageDoesNotOutliveItsReplacementAtADeviceThatWasAway() {
    deliver(ana, send(ana, "old", HOUR_S, KEY), bo);
    send(ana, "new", 5, KEY);
    skip(10);
    camp.link(ana, bo);
    camp.settle();
    camp.link(bo, cy);
    camp.settle();

    assertThat(List.of(held(bo), held(cy))).containsOnly(List.of());
  }

  @Test
  void oneFromAnEmptiedDiskWithASlowClockStillReplacesTheLast() throws IOException {
    deliver(ana, send(ana, "old", HOUR_S, KEY), bo);
    empty(ana, -600 * SECOND);
    send(ana, "new", HOUR_S, KEY);
    camp.link(ana, bo, cy);
    camp.settle();

    assertThat(List.of(held(ana), held(bo), told(cy))).containsOnly(List.of("new"));
  }

  @Test
  void oneThatExpiresUnfetchedIsAGapAndOneThatIsReplacedIsNot() {
    send(ana, "brief", 5, KEY);
    send(bo, "replaced", HOUR_S, KEY);
    send(bo, "lasting", HOUR_S, KEY);
    skip(10);
    camp.link(ana, bo, cy);
    camp.settle();

    assertThat(unread(cy)).containsExactlyInAnyOrder("gap [ana]", "lasting");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void thatHoldsAlthoughALaterOneHasOvertakenItAndExpiredToo(boolean isReplaced) {
    deliver(ana, send(ana, "first", HOUR_S, "first"), bo);
    send(ana, "overtaken", 60, isReplaced ? KEY : "stock");
    deliver(ana, send(ana, "later", 60, KEY), bo);
    if (isReplaced) {
      camp.link(ana, cy, bo);
      camp.settle();
    }
    skip(10);
    Cursor followed = after(bo, null).next();
    skip(100);
    if (!isReplaced) {
      camp.link(ana, cy, bo);
    }
    camp.runFor(30 * SECOND);

    List<String> lost = isReplaced ? List.of() : List.of("gap [ana]");
    assertThat(words(after(bo, followed))).as("a follower's").isEqualTo(lost);
    assertThat(unread(bo)).as("a consumer's").isEqualTo(lost);
  }

  @Test
  void aRevokedDeviceCannotSuppressItsReplacementsMessage() {
    ana.wallErrorUs = 600 * SECOND;
    deliver(ana, send(ana, "false", HOUR_S, KEY), bo);
    revoke(ana, bo);
    var _ = camp.ca.revoke("ana");
    Node replacement = camp.node("ana");
    meet(List.of(replacement, bo, cy), List.of());
    send(replacement, "true", HOUR_S, KEY);
    camp.link(replacement, bo);
    camp.settle();

    assertThat(held(bo)).containsExactly("true");
  }

  @Test
  void aListenersFastClockDoesNotUpsetTheLog() {
    cy.wallErrorUs = 3600 * SECOND;
    cy.reboot();
    meet(List.of(ana, bo, cy), List.of());
    camp.link(ana, cy, bo);
    camp.settle();
    for (int i = 0; i < 4; i++) {
      send(i % 2 == 0 ? ana : bo, "" + i);
      camp.settle();
    }
    assertThat(held(ana)).containsExactly("0", "1", "2", "3");
  }

  @Test
  void oneFromAnEmptiedDiskIsNotBuriedByAnOlderTombstone() throws IOException {
    send(ana, "old", HOUR_S, KEY);
    send(ana, "withdrawn", 2, KEY);
    camp.link(ana, bo);
    camp.settle();
    empty(ana, -600 * SECOND);
    send(ana, "new", HOUR_S, KEY);
    camp.link(ana, bo, cy);
    camp.settle();
    // The expired one had waited for its turn, and stays for a while to be read.
    skip(10);

    assertThat(List.of(held(ana), held(bo))).containsOnly(List.of("new"));
  }

  @Test
  void aRestoredDiskDoesNotSayAgainWhatWasReplacedAfterItsBackup() throws IOException {
    ana.wallErrorUs = 600 * SECOND;
    send(ana, "old", HOUR_S, KEY);
    ana.wallErrorUs = 0;
    replaceAndRestore(HOUR_S);
    assertThat(List.of(held(ana), held(bo))).containsOnly(List.of("new"));
  }

  @Test
  void norDoesThatHoldUpItsLaterMessages() throws IOException {
    send(ana, "old", HOUR_S, KEY);
    replaceAndRestore(2);
    send(ana, "order");
    camp.link(bo, cy);
    camp.runFor(30 * SECOND);
    assertThat(told(cy)).contains("order").doesNotContain("old");
  }

  private void replaceAndRestore(int keepS) throws IOException {
    ana.kill();
    byte[] backup = Files.readAllBytes(ana.file());
    ana.start();
    meet(List.of(ana, bo, cy), List.of());
    send(ana, "new", keepS, KEY);
    camp.link(ana, bo);
    camp.settle();
    ana.kill();
    Files.write(ana.file(), backup);
    ana.start();
    meet(List.of(ana, bo, cy), List.of());
    camp.link(ana, bo);
    camp.settle();
  }

  @Test
  void aKeptSendInASplitDoesNotMoveTheGroupsClock() {
    camp.link(ana, bo);
    camp.settle();
    camp.cut(ana, bo);
    ana.wallErrorUs = 600 * SECOND;
    send(ana, "order");
    long earlierUs = ana.put("k", "earlier").record().stamp().timeUs();
    camp.nowUs += 10 * SECOND;
    assertThat(bo.put("k", "later").record().stamp().timeUs())
        .as("the later stamp")
        .isGreaterThan(earlierUs);
  }

  @Test
  void aReplacementByALaterCredentialOfItsAuthorStands() {
    deliver(ana, send(ana, "go", HOUR_S, KEY), bo);
    ana.kill();
    var _ = camp.ca.appoint(List.of("ana"), List.of(Camp.GROUP), camp.entropy);
    Node again = camp.node("ana");
    meet(List.of(again, bo, cy), List.of());
    camp.link(again, bo);
    camp.settle();
    camp.cut(again, bo);
    send(again, "cancel", 3, KEY);
    camp.settle();
    camp.link(again, bo);
    camp.settle();
    assertThat(held(bo)).isEmpty();
  }

  @Test
  void readingPastARevokedAuthorsTombstoneWritesNothing() {
    send(cy, "old", HOUR_S, KEY);
    send(cy, "new", 60, KEY);
    camp.link(cy, ana, bo);
    camp.settle();
    revoke(cy, ana);
    boolean wrote =
        ana.with(replica -> {
          assertThat(words(replica.kept().reader().after(null, Long.MAX_VALUE))).contains("new");
          return ana.storage.database.isWriting();
        });
    assertThat(wrote).isFalse();
  }

  @Test
  void aMessageDoesNotOutliveAReplacementThatWasOldWhenItWasSent() {
    deliver(ana, send(ana, "go", 60, KEY), bo);
    var cancel = new Body(new Payload(new byte[1], true), 120, KEY, null);
    ana.tell(replica ->
        replica
            .kept()
            .live()
            .onOutcome(
                replica
                    .kept()
                    .writer()
                    .send(cancel, Priority.NORMAL, null, 115 * SECOND)
                    .id("ana")));
    camp.settle();
    camp.link(ana, bo);
    camp.settle();
    assertThat(held(bo)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4, 5, 9})
  void aDeviceThatMissedManyRunsFindsNoConflict(int runs) {
    deliver(ana, send(ana, "old", HOUR_S, KEY), bo);
    for (int run = 1; run <= runs; run++) {
      ana.reboot();
      meet(List.of(ana, bo, cy), List.of());
      send(ana, "run " + run, HOUR_S, KEY);
    }
    camp.link(ana, cy);
    camp.settle();
    ana.kill();
    camp.link(cy, bo);
    camp.settle();
    assertThat(held(bo)).containsExactly("run " + runs);
  }
}
