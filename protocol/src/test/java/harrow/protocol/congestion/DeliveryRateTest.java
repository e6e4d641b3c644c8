package harrow.protocol.congestion;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeliveryRateTest {
  private static final int PACKET_BYTES = 500;
  private static final double RATE = 100_000;

  private final DeliveryRate delivery = new DeliveryRate();

  @ParameterizedTest
  @ValueSource(doubles = {2_400, 8_000, 100_000, 5_000_000})
  void aSteadyFlowIsMeasuredHoweverThin(double rate) {
    depart(0, 10 * SECOND, rate);

    assertThat(delivery.peak(10 * SECOND, rate)).isCloseTo(rate, withinPercentage(10));
  }

  @Test
  void aBurstIsNotAveragedWithTheQuietAroundIt() {
    depart(0, SECOND, RATE / 10);
    depart(SECOND, 1500 * MS, RATE);
    depart(1500 * MS, 3 * SECOND, RATE / 10);

    assertThat(delivery.peak(3 * SECOND, RATE)).isCloseTo(RATE, withinPercentage(10));
  }

  @Test
  void bytesCountByWhenTheyLeftHoweverLateTheyAreAcknowledged() {
    depart(0, 2 * SECOND, RATE / 2);
    depart(0, 2 * SECOND, RATE / 2);

    assertThat(delivery.peak(2 * SECOND, RATE)).isCloseTo(RATE, withinPercentage(10));
  }

  @Test
  void anOldPeakIsForgottenEvenIfItIsAcknowledgedNow() {
    depart(0, 5 * SECOND, RATE);
    assertThat(delivery.peak(15 * SECOND, RATE)).isZero();

    depart(0, 5 * SECOND, RATE);
    assertThat(delivery.peak(15 * SECOND, RATE)).isZero();
  }

  private void depart(long fromUs, long untilUs, double rate) {
    for (long atUs = fromUs; atUs < untilUs; atUs += (long) (PACKET_BYTES * SECOND / rate)) {
      delivery.add(atUs, PACKET_BYTES);
    }
  }
}
