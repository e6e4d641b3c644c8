package harrow.protocol.link;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.station.Agenda;

/**
 * The worst stall that a node has lately seen, of a peer or of the way to it (L9). A cut loses
 * packets; a stall delivers them late. Where stalls are common, a longer one is likelier than a
 * cut, and a false verdict would load the very machines that are short of time.
 */
final class Stalls {
  private static final int SAFETY_FACTOR = 2;
  private static final long MAX_PATIENCE_US = 1500 * MS;
  private static final long MEMORY_US = 40 * SECOND;

  private final Agenda agenda;
  private long patienceUs;
  private long seenUs = LONG_AGO;

  Stalls(Agenda agenda) {
    this.agenda = agenda;
  }

  void echoCameLate(long byUs) {
    long wantedUs = Math.min(MAX_PATIENCE_US, SAFETY_FACTOR * byUs);
    if (wantedUs > patienceUs()) {
      patienceUs = wantedUs;
      seenUs = agenda.nowUs();
    }
  }

  /** How long a silence should be borne on that account. It fades evenly to nothing. */
  long patienceUs() {
    return patienceUs * Math.max(0, MEMORY_US - (agenda.nowUs() - seenUs)) / MEMORY_US;
  }
}
