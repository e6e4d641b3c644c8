package harrow.node.store;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.store.Had;
import harrow.store.PostReader;
import harrow.store.Unread;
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
}
