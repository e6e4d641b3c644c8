package harrow.protocol.link;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Counter;
import harrow.protocol.congestion.UplinkRate;
import harrow.protocol.network.Network.Weather;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** L11 and L12: what a busy node on an ample network must not take for congestion. */
class FalseCongestionTest {
  private final Pair pair = new Pair(1, Weather.calm(40 * MS));
  private int sent;
  private boolean bobIsBusy;

  FalseCongestionTest() {
    pair.ann.links.budget().controller.expect(UplinkRate.declared(10_000_000));
    pair.bob.links.budget().controller.expect(UplinkRate.declared(10_000_000));
  }

  @Test
  void oneLostPacketOfManyFramesIsNotHeavyLoss() {
    talk(70 * SECOND);
    pair.ann.loseLarge(1);
    for (int frame = 0; frame < 40; frame++) {
      pair.ann.sendMessage(++sent, 16);
    }
    talk(SECOND);

    assertThat(pair.ann.count(Counter.RETRANSMISSIONS)).isPositive();
    assertThat(pair.ann.isCongested()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"false, 250, true", "true, 250, false", "true, 600, true"})
  void onTheWayToABusyPeerOnlyALongDelayIsAQueue(boolean busy, int peakMs, boolean congested) {
    bobIsBusy = busy;
    talk(5 * SECOND);
    for (int step = -peakMs; step <= peakMs; step += 10) {
      pair.network.set(Weather.calm((40 + peakMs - Math.abs(step)) * MS));
      talk(20 * MS);
    }
    talk(SECOND);

    assertThat(pair.ann.isCongested()).isEqualTo(congested);
  }

  /** The network holds all packets until the same moment, as a tunnel does that lacks its core. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStallOnAWidePathIsNoQueue(boolean busy) {
    bobIsBusy = busy;
    talk(5 * SECOND);
    for (int stall = 0; stall < 3; stall++) {
      for (long leftUs = 400 * MS; leftUs >= 0; leftUs -= 20 * MS) {
        pair.network.set(Weather.calm(40 * MS + leftUs));
        pair.ann.sendMessage(++sent, 1000);
        talk(20 * MS);
      }
      talk(SECOND);
    }

    assertThat(pair.ann.isCongested()).isFalse();
  }

  private void talk(long forUs) {
    for (long leftUs = forUs; leftUs > 0; leftUs -= 20 * MS) {
      pair.ann.sendMessage(++sent, 50);
      pair.network.run(20 * MS);
      if (bobIsBusy) {
        pair.bob.station.agenda.heldUp(pair.bob.station.nowUs(), 4 * MS);
      }
    }
  }
}
