package harrow.protocol.ordering;

import static harrow.protocol.station.Agenda.MS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RateTest {
  private final Rate rate = new Rate(0);

  @Test
  void anEagerRateRisesAtOnceAndFallsOverASecond() {
    rate.reach(250 * MS, 24_000, 24_000, true);
    assertThat(rate.perSecond()).isEqualTo(96_000);
    rate.reach(500 * MS, 28_000, 28_000, true);
    assertThat(rate.perSecond()).isEqualTo(76_000);
  }

  @Test
  void aCautiousOneRisesOverASecondToo() {
    rate.reach(250 * MS, 24_000, 24_000, false);
    assertThat(rate.perSecond()).isEqualTo(24_000);
  }
}
