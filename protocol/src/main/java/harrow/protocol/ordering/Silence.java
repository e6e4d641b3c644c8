package harrow.protocol.ordering;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.NEVER;

import harrow.protocol.api.Send;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.Promised;

/**
 * Advises patient sends to wait while the way to the sequencer is in doubt (O19). Sealed now, they
 * would be no sooner after a fade, and would end {@code unknown} after a cut.
 */
final class Silence {
  /**
   * By then even busy machines have had their verdict and their view, unless the doubt is false.
   */
  private static final long LONGEST_US = Promised.SPLIT_US / 2;

  /** A send that may be held this long can sit out a verdict and the view that follows. */
  private static final long PATIENT_MS = Promised.HEAL_US / Agenda.MS;

  private final Agenda agenda;
  private long untilUs = NEVER;

  Silence(Agenda agenda) {
    this.agenda = agenda;
  }

  void set(boolean on) {
    untilUs = on ? Math.min(untilUs, agenda.nowUs() + LONGEST_US) : NEVER;
  }

  boolean isOn() {
    return untilUs != NEVER && !agenda.due(untilUs);
  }

  boolean holds(Send send) {
    return send.holdMs() >= PATIENT_MS && isOn();
  }

  /** A send that cannot wait has come, and those ahead of it must go too. */
  void waive() {
    untilUs = untilUs == NEVER ? NEVER : LONG_AGO;
  }
}
