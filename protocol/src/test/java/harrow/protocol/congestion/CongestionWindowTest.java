package harrow.protocol.congestion;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import harrow.protocol.congestion.CongestionWindow.Queue;
import harrow.protocol.station.Promised;
import org.junit.jupiter.api.Test;

class CongestionWindowTest {
  private static final long RTT_US = 100 * MS;
  private static final int PACKET_BYTES = 1000;

  private final CongestionWindow window = new CongestionWindow();
  private final int initial = window.bytes();
  private long nowUs;

  @Test
  void aWindowThatIsUsedDoublesEachRoundTripUpToABound() {
    roundTrip(0, false);
    assertThat(window.bytes()).isCloseTo(2 * initial, withinPercentage(5));

    roundTrips(6, 0, false);
    int most = window.bytes();
    roundTrip(0, false);
    assertThat(window.bytes()).isEqualTo(most);
  }

  @Test
  void aWindowThatIsNotUsedDoesNotGrow() {
    trickle(5 * SECOND, false);

    assertThat(window.bytes()).isEqualTo(initial);
  }

  @Test
  void queueingShrinksItOnceInARoundTrip() {
    roundTrip(0, true);

    assertThat(window.bytes()).isBetween(initial / 2, initial * 9 / 10);
  }

  @Test
  void lastingQueueingShrinksItToAFewPacketsAndNoFurther() {
    roundTrips(100, 0, true);

    assertThat(window.bytes()).isBetween(2 * PACKET_BYTES, 5 * PACKET_BYTES);
  }

  @Test
  void aLinkWithLittleInFlightIsNotBlamedForTheQueue() {
    trickle(5 * SECOND, true);

    assertThat(window.bytes()).isEqualTo(initial);
    assertThat(window.isCalm(nowUs)).isFalse();
  }

  @Test
  void aRadiosLossChangesNothing() {
    roundTrips(20, Promised.WORST_LOSS, false);

    assertThat(window.bytes()).isGreaterThan(initial);
    assertThat(window.isCalm(nowUs)).isTrue();
  }

  @Test
  void heavyLossShrinksIt() {
    roundTrips(20, 0.5, false);

    assertThat(window.bytes()).isLessThan(initial / 2);
  }

  @Test
  void itGrowsSlowlyJustAfterADecreaseAndThenFast() {
    roundTrips(10, 0, true);
    int decreased = window.bytes();

    roundTrip(0, false);
    assertThat(window.bytes()).isStrictlyBetween(decreased, decreased * 3 / 2);
    roundTrips(9, 0, false);
    assertThat(window.bytes()).isGreaterThan(initial);
  }

  @Test
  void aLongCalmRestoresItThoughItWasNotUsed() {
    roundTrips(10, 0, true);
    trickle(Promised.HEAL_US / 2, false);
    assertThat(window.bytes()).isLessThan(initial);

    trickle(Promised.HEAL_US, false);
    assertThat(window.bytes()).isEqualTo(initial);
  }

  private void roundTrips(int count, double loss, boolean queueing) {
    for (int i = 0; i < count; i++) {
      roundTrip(loss, queueing);
    }
  }

  /** A full window's packets are acknowledged one by one, with losses spread evenly among them. */
  private void roundTrip(double loss, boolean queueing) {
    int packets = window.bytes() / PACKET_BYTES;
    for (int packet = 0; packet < packets; packet++) {
      nowUs += RTT_US / packets;
      int lost = (int) ((packet + 1) * loss) - (int) (packet * loss);
      acknowledge(window.bytes(), lost, queueing);
    }
  }

  /** One packet is in flight at a time. */
  private void trickle(long forUs, boolean queueing) {
    for (long endUs = nowUs + forUs; nowUs < endUs; nowUs += RTT_US) {
      acknowledge(PACKET_BYTES, 0, queueing);
    }
  }

  private void acknowledge(int inFlightBytes, int lost, boolean queueing) {
    int arrived = 1 - lost;
    window.onAcknowledgement(
        nowUs,
        new CongestionWindow.Sample(
            RTT_US,
            inFlightBytes,
            arrived * PACKET_BYTES,
            arrived,
            lost,
            queueing ? Queue.PROVEN : Queue.NONE));
  }
}
