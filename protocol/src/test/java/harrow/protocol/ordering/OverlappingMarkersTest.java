package harrow.protocol.ordering;

import static harrow.protocol.station.Agenda.MS;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.station.Agenda;
import org.junit.jupiter.api.Test;

/** O13: a further verdict costs one confirmation from then, and not the rest of the first too. */
class OverlappingMarkersTest {
  private static final long ROUND_TRIP_US = 600 * MS;

  private final Agenda agenda = new Agenda(0);
  private final SendHold hold = new SendHold(agenda);

  @Test
  void theSecondGoesBeforeTheFirstIsProvedAndAloneEndsTheHold() {
    hold.impose();
    hold.admitsSend();
    hold.onMarkerSent(1, 0);
    hold.onMarkerOrdered(1, 7);
    hold.impose();
    hold.admitsSend();
    assertThat(hold.needsMarker(ROUND_TRIP_US)).isFalse();

    agenda.moveTo(1100 * MS);
    assertThat(hold.needsMarker(ROUND_TRIP_US)).isTrue();
    hold.onMarkerSent(2, agenda.nowUs());

    hold.onProved(7);
    assertThat(hold.admitsSend()).isFalse();
    hold.onMarkerOrdered(2, 8);
    hold.onProved(8);
    assertThat(hold.admitsSend()).isTrue();
  }
}
