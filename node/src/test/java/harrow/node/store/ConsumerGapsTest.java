package harrow.node.store;

import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.node.store.Camp.Node;
import harrow.store.Had;
import harrow.store.PostReader;
import harrow.store.Unread;
import harrow.store.kept.Cursor;
import harrow.store.kept.LivePost;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.util.List;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No acknowledgement skips a gap, and that of a gap settles just what it stood for (H12). */
class ConsumerGapsTest extends KeptCamp {
  @Test
  void aGapOutlastsTheAcknowledgementOfALaterMessage() {
    hear(ana, "evacuate", 3);
    var lasting = hear(bo, "fuel", HOUR_S);
    hear(bo, "closed", 3);
    camp.settle();
    acknowledge(cy, lasting.id("bo"));
    assertThat(unread(cy)).containsExactly("gap [ana, bo]");
  }

  @Test
  void itComesBeforeTheFirstMessageThatSkipsIt() {
    hear(ana, "go", 3);
    hear(ana, "cancel", HOUR_S);
    hear(ana, "ping", 3);
    camp.settle();
    assertThat(List.of(unread(cy), told(cy))).containsOnly(List.of("gap [ana]", "cancel"));
  }

  @Test
  void noGapIsCoveredByALaterOne() {
    hear(ana, "evacuate", 3);
    send(bo, "go");
    hear(bo, "cancel", HOUR_S);
    bo.kill();
    meet(List.of(ana, cy), List.of());
    camp.link(ana, cy);
    camp.settle();
    assertThat(unread(cy)).containsExactly("gap [ana]", "out_of_reach [bo]", "cancel");
    acknowledgeGap(gaps().getLast());
    assertThat(unread(cy)).containsExactly("gap [ana]", "cancel");
    acknowledgeGap(gaps().getFirst());
    assertThat(unread(cy)).containsExactly("cancel");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aGapDoesNotCoverAMessageThatExpiresAfterItWasTold(boolean isAcknowledgedLate) {
    hear(ana, "order", 60);
    hear(ana, "ping", 3);
    camp.settle();
    Cursor gap = gaps().getFirst();
    skip(isAcknowledgedLate ? 60 : 0);
    acknowledgeGap(gap);
    skip(60);
    assertThat(unread(cy)).containsExactly("gap [ana]");
    acknowledgeGap(gaps().getFirst());
    assertThat(unread(cy)).isEmpty();
  }

  @Test
  void norDoesItComeAgainWhenOneThatWasAcknowledgedExpires() {
    hear(ana, "ping", 3);
    hear(bo, "unhandled", HOUR_S);
    var order = hear(ana, "order", 60);
    camp.settle();
    Cursor gap = gaps().getFirst();
    acknowledge(cy, order.id("ana"));
    skip(60);
    acknowledgeGap(gap);
    assertThat(unread(cy)).containsExactly("unhandled");
    assertThat(told(cy)).as("a follower's").contains("gap [ana]");
  }

  @Test
  void thousandsOfReplacedMessagesAmongLastingOnesAreNoGap() {
    send(ana, "unhandled", HOUR_S, "first");
    ana.tell(replica -> {
      for (int i = 0; i < 2100; i++) {
        send(ana, replica, "old", HOUR_S, "key " + i);
        send(ana, replica, "new", HOUR_S, "key " + i);
      }
    });
    acknowledge(ana, send(ana, "ping", 3, "last").id("ana"));
    camp.runFor(20 * SECOND);
    assertThat(unread(ana).stream().distinct()).containsExactly("unhandled", "new");
  }

  @Test
  void aGapCanBeAcknowledgedAfterARestart() {
    hear(ana, "ping", 3);
    hear(bo, "pong", 3);
    camp.settle();
    Cursor gap = gaps().getFirst();
    cy.reboot();
    acknowledgeGap(gap);
    assertThat(unread(cy)).isEmpty();
  }

  /**
   * The files are from ae18ae94. Cy's consumer had acknowledged a gap for ana and her message
   * "handled". Ana had replaced "open" by a message that has expired, and cy had yet to hear of it.
   */
  @Test
  void storesOfTheEarlierBuildKeepTheirGapsAcknowledgementsAndTombstones() throws IOException {
    bo.kill();
    for (Node node : List.of(ana, cy)) {
      // The file is made by its first write.
      node.put("road", "open");
      node.kill();
      String name = "format-4-" + node.identity.name() + ".db.gz";
      try (InputStream in = new GZIPInputStream(getClass().getResourceAsStream(name))) {
        Files.write(node.file(), in.readAllBytes());
      }
      node.reboot();
    }
    meet(List.of(ana, cy), List.of());
    assertThat(unread(cy)).containsExactly("open", "gap [bo]", "out_of_reach [bo]", "cancel");
    assertThat(told(cy))
        .containsExactly("gap [ana, bo]", "handled", "open", "out_of_reach [bo]", "cancel");
    gaps().forEach(this::acknowledgeGap);
    assertThat(unread(cy)).containsExactly("open", "cancel");

    camp.link(ana, cy);
    camp.settle();
    assertThat(unread(cy)).containsExactly("cancel", "gap [ana]");
    assertThat(cy.summary.messages()).as("\"handled\" and \"cancel\"").isEqualTo(2);
  }

  private LivePost hear(Node author, String text, int keepS) {
    LivePost live = send(author, text, keepS, "");
    cy.tell(replica -> deliver(author, live, replica));
    return live;
  }

  private List<Cursor> gaps() {
    return cy
        .with(replica -> new Unread("").next(replica.kept(), null, new Had(), Long.MAX_VALUE))
        .entries()
        .stream()
        .filter(PostReader.Gap.class::isInstance)
        .map(gap -> Cursor.parse(gap.cursor().text()))
        .toList();
  }

  private void acknowledgeGap(Cursor gap) {
    Had had = new Had();
    had.addGap(gap);
    cy.tell(replica -> Unread.acknowledge(replica.kept(), "", had));
  }
}
