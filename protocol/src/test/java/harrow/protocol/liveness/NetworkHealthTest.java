package harrow.protocol.liveness;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.station.Promised;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NetworkHealthTest {
  private final NetworkHealth health = new NetworkHealth();

  @Test
  void untilItKnowsBetterItReckonsWithTheWorstLossThatIsPromised() {
    int atFirst = health.probes();
    receive(1000, Integer.MAX_VALUE);

    assertThat(Math.pow(2 * Promised.WORST_LOSS, atFirst)).isLessThan(1e-4);
    assertThat(health.probes()).isStrictlyBetween(1, atFirst);
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 30, 10})
  void chanceAloneAlmostNeverTakesAllTheProbes(int oneLostIn) {
    receive(3000, oneLostIn);

    assertThat(Math.pow(2.0 / oneLostIn, health.probes())).isLessThan(1e-4);
  }

  @Test
  void noLossPutsAVerdictOffForEver() {
    receive(3000, 2);

    assertThat(health.probes()).isLessThan(20);
  }

  @Test
  void anOutageIsNotTakenForLoss() {
    receive(1000, Integer.MAX_VALUE);
    int before = health.probes();
    health.onPacket(500);

    assertThat(health.probes()).isLessThanOrEqualTo(before + 1);
  }

  @Test
  void reorderingIsNotTakenForLoss() {
    for (int pair = 0; pair < 1000; pair++) {
      health.onPacket(1);
      health.onPacket(-1);
    }

    assertThat(health.probes()).isLessThanOrEqualTo(new NetworkHealth().probes());
  }

  @Test
  void aFadeIsAlwaysRiddenOut() {
    health.onOutage(0, 10 * MS);

    assertThat(health.outageUs(0)).isEqualTo(Promised.FADE_US);
  }

  @Test
  void anOutageThatWasSurvivedIsAllowedForAndThenForgotten() {
    health.onOutage(0, 800 * MS);
    health.onOutage(SECOND, 10 * MS);

    assertThat(health.outageUs(5 * SECOND)).isGreaterThan(800 * MS);
    assertThat(health.outageUs(120 * SECOND)).isEqualTo(Promised.FADE_US);
  }

  @Test
  void noOutageUsesUpTheDeadlineOfASplit() {
    health.onOutage(0, 60 * SECOND);

    assertThat(health.outageUs(0)).isLessThan(Promised.SPLIT_US / 2);
  }

  @Test
  void aFreezeIsAllowedForByItsAge() {
    health.onFreeze(20 * SECOND, new Outage(SECOND, 0));

    assertThat(health.outageUs(20 * SECOND)).isEqualTo(750 * MS);
  }

  @Test
  void aFreezeTooLongToRideOutTeachesNothing() {
    health.onFreeze(0, new Outage(2 * SECOND, 0));

    assertThat(health.outageUs(0)).isEqualTo(Promised.FADE_US);
  }

  @Test
  void aSecondLongFreezeBringsFullPatienceForHalfAMinute() {
    health.onFreeze(0, new Outage(600 * MS, 0));
    health.onFreeze(SECOND, new Outage(600 * MS, SECOND));
    assertThat(health.outageUs(SECOND)).isEqualTo(900 * MS);

    health.onFreeze(20 * SECOND, new Outage(600 * MS, 20 * SECOND));
    assertThat(health.outageUs(50 * SECOND)).isEqualTo(3 * Promised.FADE_US);
    assertThat(health.outageUs(80 * SECOND)).isEqualTo(Promised.FADE_US);
  }

  private void receive(int packets, int oneLostIn) {
    for (int packet = 1; packet <= packets; packet++) {
      health.onPacket(packet % (oneLostIn - 1) == 0 ? 1 : 0);
    }
  }
}
