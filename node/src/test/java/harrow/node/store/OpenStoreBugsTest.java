package harrow.node.store;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.store.PostReader;
import harrow.testing.OpenBug;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Promises that the store still breaks. */
class OpenStoreBugsTest extends KeptCamp {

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
  @OpenBug(id = "B435", failsWith = "a day later")
  void aValueExpiresWhileItsHolderIsSwitchedOff() {
    bo.put(Camp.expiring("ford", "low", HOUR_S));
    bo.kill();
    skip(24 * HOUR_S);
    bo.reboot();
    assertThat(bo.values()).as("a day later").isEmpty();
  }

  @Test
  @OpenBug(id = "B435", failsWith = "the time left")
  void whatHasExpiredWhileItsHolderWasOffPassesAsFreshNowhere() {
    deliver(ana, send(ana, "order"), bo);
    ana.kill();
    bo.kill();
    skip(24 * HOUR_S);
    bo.reboot();
    meet(List.of(ana, bo, cy), List.of());
    camp.link(bo, cy);
    camp.settle();
    assertThat(List.of(bo, cy))
        .map(node -> ((PostReader.Message) after(node, null).entries().getLast()).leftUs())
        .as("the time left")
        .containsOnly(0L);
  }
}
