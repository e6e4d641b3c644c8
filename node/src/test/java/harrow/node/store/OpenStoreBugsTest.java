package harrow.node.store;

import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import harrow.node.store.Camp.Node;
import harrow.protocol.kept.MessageId;
import harrow.testing.OpenBug;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Promises that the store still breaks. */
class OpenStoreBugsTest extends KeptCamp {
  /** The end of a deputy voids a name's earlier credentials, just as a loss does. */
  @Test
  @OpenBug(id = "B432", failsWith = "what it was owed")
  void aDeviceThatIsIssuedAgainGetsWhatItWasOwedOrAGap() {
    send(ana, "order");
    revoke(bo, ana);
    var _ = camp.ca.revoke("bo");
    Node again = camp.node("bo");
    meet(List.of(ana, again, cy), List.of());
    camp.link(again, ana, cy);
    camp.settle();
    assertThat(told(again)).as("what it was owed").isNotEmpty();
  }

  @Test
  @OpenBug(id = "B433", failsWith = "after its replacement")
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
  @OpenBug(id = "B434", failsWith = "the author's order")
  void anEmptiedDiskThatSendsAloneKeepsItsOrder() throws IOException {
    deliver(ana, send(ana, "go"), bo);
    empty(ana, SECOND);
    send(ana, "cancel");
    camp.link(bo, ana, cy);
    camp.settle();
    assertThat(told(cy)).as("the author's order").containsExactly("go", "cancel");
  }

  @Test
  @OpenBug(id = "B435", failsWith = "a day later")
  void aMessageExpiresWhileItsHolderIsSwitchedOff() {
    deliver(ana, send(ana, "order"), bo);
    bo.kill();
    skip(24 * HOUR_S);
    bo.reboot();
    assertThat(held(bo)).as("a day later").isEmpty();
  }

  @Test
  @OpenBug(id = "B436", failsWith = "after eight days")
  void aDeviceThatWasAwayForLongIsToldOfAGap() {
    send(ana, "order");
    skip(HOUR_S);
    skip(8 * 24 * HOUR_S);
    camp.link(ana, bo, cy);
    camp.settle();
    assertThat(told(bo)).as("after eight days").containsExactly("gap [ana]");
  }

  @Test
  @OpenBug(id = "B437", failsWith = "what the thief overwrote")
  void aRevocationBringsBackWhatAThiefOverwrote() {
    ana.put("road", "closed");
    camp.link(ana, bo);
    camp.settle();
    bo.put("road", "open");
    camp.settle();
    revoke(bo, ana);
    camp.settle();
    assertThat(ana.values()).as("what the thief overwrote").containsEntry("road", "closed");
  }

  @Test
  @OpenBug(id = "B438", failsWith = "the later stamp")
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
  @OpenBug(id = "B730", failsWith = "the older value")
  void anOlderValueDoesNotReturnPastOneThatAThiefOverwrote() {
    revoke(cy, ana);
    cy.start();
    ana.put("ford", "open");
    camp.link(bo, cy);
    skip(6);
    bo.put("ford", "closed");
    camp.settle();
    cy.put("ford", "still closed");
    camp.settle();
    revoke(cy, bo);
    camp.link(bo, ana);
    camp.settle();
    assertThat(bo.values()).as("the older value").doesNotContainEntry("ford", "open");
  }

  @Test
  @OpenBug(id = "B734", failsWith = "the author's order")
  void aMessageThatIsSignedAgainKeepsItsPlace() throws IOException {
    var _ = sendUnderAnOldTombstone();
    assertThat(held(bo)).as("both have come").containsExactlyInAnyOrder("new", "next");
    assertThat(held(bo)).as("the author's order").containsExactly("new", "next");
  }

  @Test
  @OpenBug(id = "B734", failsWith = "the id that its sender was given")
  void aMessageThatIsSignedAgainKeepsItsReceipts() throws IOException {
    MessageId id = sendUnderAnOldTombstone();
    assertThatCode(() -> tally(ana, id))
        .as("the id that its sender was given")
        .doesNotThrowAnyException();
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
}
