package harrow.protocol.link;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Counter;
import harrow.protocol.network.Network.Weather;
import harrow.protocol.station.Level;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** L12, L14: a node that polls ten times a second still fills a long and wide path. */
class BusyLinkTest {
  private static final long STEP_US = 10 * MS;

  private final Pair pair = new Pair(1, Weather.calm(70 * MS));
  private int sent;

  /** Both slow starts end, and no window has to grow. */
  @BeforeEach
  void warmUp() {
    pair.bob.machineBusy = 1;
    for (int step = 0; step < 2000; step++) {
      step(step % 50 == 0 ? 30 : 0, step % 50 == 0 ? 30 : 0);
    }
    assertThat(pair.bob.station.agenda.level()).isEqualTo(Level.FULL);
  }

  @Test
  void itSendsItsBacklogAsFastAsTheWindowAllows() {
    long before = pair.bob.count(Counter.BYTES_SENT);

    step(0, 2000);
    for (long us = 0; us < 2 * SECOND; us += STEP_US) {
      step(0, 0);
    }

    assertThat(pair.bob.count(Counter.BYTES_SENT) - before).isGreaterThan(1_000_000);
  }

  @Test
  void itsRestsAreNotTakenForALinkThatHasSlowed() {
    for (long us = 0; us < 5 * SECOND; us += STEP_US) {
      step(5, 0);
      assertThat(pair.ann.links.find("bob").isOverrun()).as("at %d ms", us / MS).isFalse();
    }
  }

  private void step(int annsKilobytes, int bobsKilobytes) {
    pair.ann.sendMessage(++sent, 30);
    pair.bob.sendMessage(sent, 30);
    for (int i = 0; i < annsKilobytes; i++) {
      pair.ann.sendMessage(++sent, 1000);
    }
    for (int i = 0; i < bobsKilobytes; i++) {
      pair.bob.sendMessage(++sent, 1000);
    }
    pair.network.run(STEP_US);
    pair.bob.station.agenda.heldUp(pair.network.nowUs(), MS);
  }
}
