package harrow.protocol.link;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.station.Agenda;
import org.junit.jupiter.api.Test;

class GaugeTest {
  private final Gauge gauge = new Gauge(new Agenda(0), -1);

  @Test
  void aBurstOfWhichLittleArrivesHasOutrunTheUplink() {
    gauge.sent(80_000);
    gauge.arrived(10_000);

    assertThat(gauge.isOutrun()).isTrue();
  }

  @Test
  void aFadeOnAnUplinkThatWasCarryingItAllHasNot() {
    gauge.sent(800_000);
    gauge.arrived(800_000);
    gauge.sent(400_000);

    assertThat(gauge.isOutrun()).isFalse();
  }
}
