package harrow.node.store;

import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Neighbour;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Priority;
import harrow.protocol.bulk.Piece;
import harrow.store.Had;
import harrow.store.PostReader;
import harrow.store.Unread;
import harrow.store.kept.Body;
import java.util.List;
import org.junit.jupiter.api.Test;

/** H13: a gap ends when its message comes, so a later reader learns of the order from a mark. */
class OvertakenTest extends KeptCamp {
  @Test
  void aMessageThatComesAfterALaterOneIsMarked() {
    deliver(ana, send(ana, "open"), bo);
    var closed = send(ana, "closed");
    cy.tell(replica -> deliver(ana, closed, replica));
    ana.kill();
    meet(List.of(cy), List.of());
    skip(10);
    assertThat(told(cy)).containsExactly("out_of_reach [ana]", "closed");

    meet(List.of(bo, cy), List.of());
    camp.link(bo, cy);
    camp.settle();

    var page = cy.with(it -> new Unread("job").next(it.kept(), null, new Had(), Long.MAX_VALUE));
    assertThat(words(page)).containsExactly("closed", "open");
    assertThat(page.entries())
        .map(entry -> ((PostReader.Message) entry).unordered())
        .containsExactly(false, true);
  }

  @Test
  void oneThatWasSkippedAsReplacedAwaitsItsReplacement() {
    skipOneAsReplaced();
    assertThat(told(bo)).containsExactly("low", "order");

    ana.tamper = piece -> piece;
    skip(40);
    assertThat(told(bo)).containsExactly("low", "order", "there");
  }

  /** A member's word alone removes no message. */
  @Test
  void andIsToldIfNobodyInReachHasThat() {
    skipOneAsReplaced();
    ana.kill();
    meet(List.of(bo, cy), List.of());
    camp.settle();

    assertThat(told(bo)).containsSubsequence("order", "here");
  }

  /** Bo stands still for a moment, and so takes the first for younger than the last. */
  @Test
  void noMessageOvertakesALaterOneOfItsOwnFeed() {
    camp.link(ana, bo, cy);
    camp.settle();
    camp.cut(ana, bo);
    var first = send(ana, "one");
    send(ana, "two");
    var body = new Body(new Payload(new byte[] {'3'}, true), HOUR_S, "", null);
    var last = ana.with(replica -> replica.kept().writer().send(body, Priority.BULK, null));
    camp.runFor(5 * SECOND);
    deliver(ana, first, bo);
    camp.link(ana, bo);
    camp.settle();
    deliver(ana, last, bo);
    camp.settle();

    assertThat(told(bo)).containsExactly("one", "two", "3");
  }

  private void skipOneAsReplaced() {
    camp.link(ana, bo, cy);
    camp.settle();
    camp.cut(bo, cy);
    ana.tamper = piece -> Piece.isOf(Piece.Topic.REPLY, piece) ? new byte[0] : piece;
    var low = send(ana, "low", HOUR_S, "fuel");
    List.of(bo, cy).forEach(node -> deliver(ana, low, node));
    deliver(ana, send(ana, "here", HOUR_S, "position"), cy);
    deliver(ana, send(ana, "order"), bo);
    send(ana, "there", HOUR_S, "position");
    camp.settle();
    assertThat(told(bo)).containsExactly("low", "order");

    camp.link(Neighbour.Way.NEAR, bo, cy);
    camp.settle();
    assertThat(held(bo)).contains("here");
  }
}
