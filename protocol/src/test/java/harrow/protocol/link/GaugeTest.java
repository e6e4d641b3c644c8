package harrow.protocol.link;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.station.Agenda;
import org.junit.jupiter.api.Test;

class GaugeTest {
  private final Agenda agenda = new Agenda(0);
  private final Gauge gauge = new Gauge(agenda, -1);

  @Test
  void aBurstOfWhichLittleArrivesHasOutrunTheUplink() {
    gauge.sent(80_000);
    gauge.arrived(10_000);

    assertThat(gauge.isOutrun()).isTrue();
  }

  @Test
  void onceItHasArrivedThatIsOverUnlessAQueueStands() {
    gauge.sent(80_000);
    gauge.arrived(40_000);
    assertThat(gauge.isOutrun()).isFalse();

    RoundTrip way = new RoundTrip(new Way("far"));
    way.sample(0, 80 * MS);
    way.sample(0, 400 * MS);
    gauge.echoed(way);
    gauge.echoed(way);
    assertThat(gauge.isOutrun()).isTrue();

    agenda.moveTo(2 * SECOND);
    assertThat(gauge.isOutrun()).isFalse();
  }

  @Test
  void aFadeOnAnUplinkThatWasCarryingItAllHasNot() {
    gauge.sent(800_000);
    gauge.arrived(800_000);
    gauge.sent(400_000);

    assertThat(gauge.isOutrun()).isFalse();
  }
}
