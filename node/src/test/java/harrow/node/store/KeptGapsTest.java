package harrow.node.store;

import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.node.store.Camp.Node;
import harrow.store.kept.Cursor;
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
