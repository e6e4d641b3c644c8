package harrow.node.store;

import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.node.store.Camp.Node;
import harrow.store.PostReader;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The time that is truly left lies between the two that a reader is told (X3). */
class FreshnessTest extends KeptCamp {
  @Test
  void theBoundsHoldOverSlowHopsAndARestart() {
    long endUs = camp.nowUs + HOUR_S * SECOND;
    send(ana, "order");
    ana.kill();
    skip(600);
    ana.start();
    meet(List.of(ana, bo, cy), List.of());
    camp.stepUs = SECOND / 2;
    camp.link(ana, bo, cy);
    camp.runFor(60 * SECOND);
    long leftUs = endUs - camp.nowUs;
    for (Node node : List.of(ana, bo, cy)) {
      assertThat(message(node).freshUs()).isBetween(leftUs - 10 * SECOND, leftUs);
      assertThat(message(node).leftUs()).isGreaterThanOrEqualTo(leftUs);
    }
  }

  @Test
  void whatHasExpiredWhileItsHolderWasOffIsSurelyFreshNowhere() {
    deliver(ana, send(ana, "order"), bo);
    ana.kill();
    bo.kill();
    skip(24 * HOUR_S);
    bo.reboot();
    meet(List.of(bo, cy), List.of());
    send(bo, "news");
    camp.link(bo, cy);
    camp.settle();
    for (Node node : List.of(bo, cy)) {
      assertThat(after(node, null).entries())
          .map(entry ->
              ((PostReader.Message) entry).id().author()
                  + " "
                  + (((PostReader.Message) entry).freshUs() > 0))
          .containsExactlyInAnyOrder("ana false", "bo true");
    }
  }

  @Test
  void aValueHasBoundsTooUntilItsHolderIsRebooted() {
    long endUs = camp.nowUs + HOUR_S * SECOND;
    ana.put(Camp.expiring("ford", "low", HOUR_S));
    camp.link(ana, bo);
    camp.settle();
    long leftMs = (endUs - camp.nowUs) / 1000;
    assertThat(List.of(freshMs(ana), freshMs(bo)))
        .allSatisfy(ms -> assertThat(ms).isBetween(leftMs - 2000, leftMs));

    ana.kill();
    bo.kill();
    skip(24 * HOUR_S);
    bo.reboot();
    camp.link(bo, cy);
    camp.settle();
    assertThat(List.of(freshMs(bo), freshMs(cy))).containsOnly(0L);
  }

  private static long freshMs(Node node) {
    return node.page().values().getLast().freshMs();
  }

  private static PostReader.Message message(Node node) {
    return (PostReader.Message) after(node, null).entries().getLast();
  }
}
