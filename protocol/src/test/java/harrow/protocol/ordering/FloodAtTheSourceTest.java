package harrow.protocol.ordering;

import static harrow.protocol.station.Agenda.MS;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Priority;
import harrow.protocol.station.Agenda;
import org.junit.jupiter.api.Test;

/** B68: what a sender seals is beyond its {@code hold_ms}. None of a flood has come back yet. */
class FloodAtTheSourceTest {
  private static final int SEALED = 500_000;

  private final Admission admission = new Admission(new Agenda(0));

  @Test
  void itSealsNoMoreOnceTheOldestIsLate() {
    assertThat(admission.admits(Priority.NORMAL, -600 * MS, SEALED, 0)).isFalse();
  }
}
