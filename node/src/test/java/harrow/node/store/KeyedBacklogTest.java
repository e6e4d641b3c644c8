package harrow.node.store;

import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.store.kept.LivePost;
import harrow.store.kept.Spans;
import harrow.testing.OpenBug;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** H9: cy returns to the author of many keyed messages, some replaced and half of them brief. */
class KeyedBacklogTest extends KeptCamp {
  @Test
  void nothingIsOutOfReachBesideItsAuthor() {
    assertOnlyExpiryIsLackingOf(2000);
  }

  @Test
  void howeverLargeTheBacklog() {
    assertOnlyExpiryIsLackingOf(10_000);
  }

  @Test
  void evenIfItsAuthorNoLongerKnowsWhichOfTheFirstHaveExpired() {
    assertOnlyExpiryIsLackingOf(40_000);
  }

  /** Cy misses only the first, and has the rest live, with no exchange in all that time. */
  @Test
  @OpenBug(id = "B2554", failsWith = "(?s)what cy lacks.*gap")
  void oneThatLacksOnlyAReplacedMessageFromThereGetsNoGap() {
    send(ana, "x", HOUR_S, "position");
    List<LivePost> rest = new ArrayList<>();
    ana.tell(replica -> {
      for (int i = 0; i <= Spans.MAX_SPANS; i++) {
        rest.add(send(ana, replica, "x", HOUR_S, "position"));
        rest.add(send(ana, replica, "x", 2, "m" + i));
      }
    });
    cy.tell(replica -> rest.forEach(live -> deliver(ana, live, replica)));
    skip(10);
    camp.link(bo, ana, cy);
    camp.runFor(30 * SECOND);

    assertThat(lacking(cy)).as("what cy lacks").isEmpty();
  }

  private void assertOnlyExpiryIsLackingOf(int count) {
    Random draw = new Random(1);
    for (int sent = 0; sent < count; sent += 250) {
      ana.tell(replica -> {
        for (int i = 0; i < 250; i++) {
          String key = "m" + draw.nextInt(count * 8 / 10);
          send(ana, replica, "x", draw.nextBoolean() ? 2 : HOUR_S, key);
        }
      });
      camp.runFor(SECOND / 4);
    }
    skip(10);
    camp.link(bo, ana, cy);
    camp.runFor(90 * SECOND);

    assertThat(held(cy)).hasSameSizeAs(held(ana));
    assertThat(lacking(cy)).as("what cy lacks").containsExactly("gap [ana]");
  }
}
