package harrow.protocol.ordering;

import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Priority;
import harrow.protocol.station.Agenda;
import org.junit.jupiter.api.Test;

/**
 * B170: a bulk message was starved by a flood, which is over. Six more are held behind its rest.
 */
class AdmissionTest {
  private static final long DEFAULT_HOLD_US = 30 * SECOND;

  private final Admission admission = new Admission(new Agenda(0));

  @Test
  void aRestThatWillBeForgottenRefusesNoPlainSend() {
    admission.onNumbered(Priority.BULK, 20 * SECOND);

    assertThat(admission.expectedWaitUs(Priority.BULK, 6)).isLessThan(DEFAULT_HOLD_US);
  }

  @Test
  void norDoesAShorterOne() {
    admission.onNumbered(Priority.BULK, 8 * SECOND);

    assertThat(admission.expectedWaitUs(Priority.BULK, 6))
        .as("the wait that is expected")
        .isLessThan(DEFAULT_HOLD_US);
  }
}
