package harrow.protocol.link;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.network.Network;
import org.junit.jupiter.api.Test;

/**
 * B65: on a long path, a burst of loss takes a frame of a roll call, and any copy just after it.
 */
class RepeatsTest {
  private static final long ONE_WAY_US = 300 * MS;
  private static final int URGENT = 5;

  private final Pair pair = new Pair(1, new Network.Weather(ONE_WAY_US, 0, 0, 0));

  /** B877. */
  @Test
  void aLostFrameOfARollCallDoesNotWaitForSpacedReceipts() {
    Pair thin = new Pair(1, Network.Weather.calm(50 * MS));
    long nowUs = thin.network.nowUs();
    thin.bob.links.budget().controller.adopt(nowUs, 800, nowUs);
    thin.network.run(3000 * MS);

    thin.ann.loseLarge(1);
    thin.ann.send(5, 400);
    thin.network.run(350 * MS);

    assertThat(thin.bob.heard).contains(5);
  }

  @Test
  void itArrivesWithoutARoundTripMore() {
    // The uplink is known to lose packets.
    pair.ann.loseLarge(1);
    pair.ann.sendMessage(1, 420);
    pair.network.run(5 * SECOND);

    pair.cutFromAnn();
    pair.ann.send(URGENT - 1, 20);
    pair.ann.send(URGENT, 100);
    pair.network.run(100 * MS);
    pair.network.heal();
    pair.network.run(ONE_WAY_US + 200 * MS);

    assertThat(pair.bob.heard).endsWith(URGENT - 1, URGENT);
  }
}
