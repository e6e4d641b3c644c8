package harrow.node.store;

import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.node.store.Camp.Node;
import harrow.store.PostReader;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a node has known to be replaced or expired never comes back there (H15). */
class FinalFateTest extends KeptCamp {
  private static final String KEY = "ford";

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHolderThatWasOffBringsNothingBackAfterItsReplacementHasExpired(boolean isInOtherFeed) {
    deliver(ana, send(ana, "open", 60, KEY), bo);
    bo.kill();
    if (isInOtherFeed) {
      reboot(ana);
    }
    send(ana, "closed", 60, KEY);
    meet(List.of(ana, cy), List.of());
    camp.link(ana, cy);
    camp.settle();
    assertThat(told(cy)).containsExactly("closed");
    skip(60);
    ana.kill();
    // No clock shows that the first is old.
    cy.wallErrorUs = -HOUR_S * SECOND;
    reboot(bo);
    assertNeverHolds(cy, bo);
  }

  @Test
  void norToADeviceThatHasOnlyHeardOfTheReplacement() {
    deliver(ana, send(ana, "open", 60, KEY), bo);
    bo.kill();
    send(ana, "closed", 60, KEY);
    skip(70);
    camp.link(ana, cy);
    camp.settle();
    ana.kill();
    reboot(bo);
    assertNeverHolds(cy, bo);
    assertThat(held(bo)).as("at the holder, which has heard of it too").isEmpty();
  }

  @Test
  void norAfterAGapForItsExpiry() {
    deliver(ana, send(ana, "order", 60, ""), bo);
    bo.kill();
    skip(70);
    meet(List.of(ana, cy), List.of());
    camp.link(ana, cy);
    camp.settle();
    assertThat(told(cy)).containsExactly("gap [ana]");
    ana.kill();
    cy.wallErrorUs = -HOUR_S * SECOND;
    reboot(bo);
    assertNeverHolds(cy, bo);
    assertThat(lacking(cy)).containsExactly("gap [ana]");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBuriedMessageStaysAwayWhenItsTombstoneEnds(boolean missesOneBetween) {
    deliver(ana, send(ana, "open", 100, KEY), bo);
    bo.kill();
    if (missesOneBetween) {
      send(ana, "deep", 100, KEY);
    }
    send(ana, "closed", 5, KEY);
    skip(50);
    reboot(bo);
    camp.link(ana, bo);
    camp.settle();
    camp.cut(ana, bo);
    skip(40);
    bo.wallErrorUs = -HOUR_S * SECOND;
    assertThat(held(bo)).isEmpty();
    assertThat(bo.summary.messages()).isZero();
  }

  @Test
  void aVisitorThatWasOffForWeeksBringsNothingOfAForgottenFeedBack() {
    meet(List.of(ana, bo), List.of(cy), List.of());
    var order = send(ana, "order");
    List.of(bo, cy).forEach(node -> deliver(ana, order, node));
    cy.kill();
    meet(List.of(ana, bo), List.of());
    deliver(ana, send(ana, "later"), bo);
    camp.link(ana, bo);
    for (int day = 0; day < 30; day++) {
      skip(24 * HOUR_S);
    }
    ana.kill();
    cy.reboot();
    meet(List.of(bo), List.of(cy), List.of());
    assertNeverHolds(bo, cy);
    assertThat(held(cy)).as("at the holder, which has heard of the expiry").isEmpty();
  }

  @Test
  void aDeviceThatRejoinsDropsWhatWasReplacedMeanwhile() {
    deliver(ana, send(ana, "open", HOUR_S, KEY), cy);
    meet(List.of(ana, bo), List.of(), List.of(cy));
    send(ana, "closed", HOUR_S, KEY);
    meet(List.of(ana, bo, cy), List.of());
    camp.link(ana, bo, cy);
    camp.settle();
    assertThat(held(cy)).isEmpty();
    assertThat(held(bo)).containsExactly("closed");
  }

  @Test
  void aVisitorMeetsItsLostMessageAndReplacesIt() throws IOException {
    meet(List.of(ana, bo), List.of(cy), List.of());
    deliver(cy, send(cy, "open", HOUR_S, KEY), ana);
    empty(cy, 0);
    meet(List.of(), List.of(cy), List.of());
    send(cy, "closed", HOUR_S, KEY);
    meet(List.of(ana, bo), List.of(cy), List.of());
    camp.link(bo, ana, cy);
    camp.settle();
    assertThat(List.of(held(ana), held(bo))).containsOnly(List.of());
    assertThat(held(cy)).containsExactly("closed");
  }

  @Test
  void anAuthorDoesSoAfterAFailedTransactionToo() throws IOException {
    deliver(ana, send(ana, "open", HOUR_S, KEY), bo);
    empty(ana, 0);
    send(ana, "closed", HOUR_S, KEY);
    ana.full = true;
    ana.tell(replica -> replica.put(Camp.draft("river", "4.2"), 0));
    ana.full = false;
    camp.link(ana, bo, cy);
    camp.runFor(30 * SECOND);
    assertThat(List.of(held(ana), held(bo))).containsOnly(List.of("closed"));
  }

  @Test
  void aConflictOutlastsARivalThatIsReplacedByAMessageWhichNeverComes() throws IOException {
    deliver(ana, send(ana, "open", HOUR_S, KEY), bo);
    empty(ana, 0);
    deliver(ana, send(ana, "deep", HOUR_S, KEY), bo);
    var closed = send(ana, "closed", 5, KEY);
    skip(10);
    camp.link(ana, cy);
    camp.settle();
    ana.kill();
    meet(List.of(bo, cy), List.of());
    camp.link(bo, cy);
    camp.runFor(20 * SECOND);
    assertThat(after(bo, null).entries())
        .filteredOn(PostReader.Message.class::isInstance)
        .map(open -> ((PostReader.Message) open).conflicts())
        .containsExactly(List.of(closed.id("ana")));
  }

  private void assertNeverHolds(Node node, Node holder) {
    camp.link(node, holder);
    for (long endUs = camp.nowUs + 20 * SECOND; camp.nowUs < endUs; ) {
      camp.runFor(camp.stepUs);
      assertThat(held(node)).isEmpty();
    }
  }

  private void reboot(Node node) {
    node.reboot();
    meet(List.of(ana, bo, cy), List.of());
  }
}
