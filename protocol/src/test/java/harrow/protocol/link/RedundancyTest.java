package harrow.protocol.link;

import static harrow.protocol.station.Agenda.MS;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Counter;
import harrow.protocol.congestion.UplinkRate;
import harrow.protocol.network.Network.Weather;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** L4, between two machines that are half busy and each send a message every 20 ms. */
class RedundancyTest {
  private static final long ONE_WAY_US = 100 * MS;
  private static final long GAP_US = 20 * MS;
  private static final int BYTES = 420;

  private final Pair pair = new Pair(1, Weather.calm(ONE_WAY_US));
  private int sent;

  @BeforeEach
  void talkOnALossyLink() {
    for (End end : new End[] {pair.ann, pair.bob}) {
      end.machineBusy = 0.5;
      end.links.budget().controller.expect(UplinkRate.declared(10_000_000));
      end.sendMessage(++sent, 20_000);
    }
    pair.network.run(3000 * MS);
    assertThat(pair.ann.packetBytes()).isGreaterThan(3 * BYTES);
    pair.ann.loseLarge(2);
    exchange(100);
  }

  @Test
  void aCopyRidesWithTheNextMessage() {
    long before = pair.ann.count(Counter.PACKETS_SENT);

    exchange(50);

    assertThat(pair.ann.count(Counter.PACKETS_SENT) - before).isBetween(50L, 55L);
  }

  /** Each of those would otherwise put it off by its whole delay. */
  @Test
  void orWithABeat() {
    pair.ann.sendAndAwait(++sent, 0);
    pair.bob.sendAndAwait(sent, 0);
    exchange(100);
    assertThat(pair.ann.promisedUs()).isLessThan(GAP_US);

    pair.ann.loseLarge(1);
    pair.ann.sendMessage(++sent, BYTES);
    pair.network.run(ONE_WAY_US + 50 * MS);

    assertThat(pair.bob.heard).contains(sent);
  }

  private void exchange(int rounds) {
    for (int round = 0; round < rounds; round++) {
      pair.ann.sendMessage(++sent, BYTES);
      pair.bob.sendMessage(sent, BYTES);
      pair.network.run(GAP_US);
    }
  }
}
