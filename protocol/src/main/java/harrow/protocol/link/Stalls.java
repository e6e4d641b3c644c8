package harrow.protocol.link;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.station.Agenda;

/**
 * The stalls that a node should bear, of a peer or of the way to it: the worst that it has lately
 * seen (L9), and those that a network of its size is bound to have (L13). A cut loses packets; a
 * stall delivers them late. Where stalls are common, a longer one is likelier than a cut, and a
 * false verdict would load the very machines that are short of time.
 */
final class Stalls {
  private static final int SAFETY_FACTOR = 2;
  private static final long MAX_PATIENCE_US = 1500 * MS;
  private static final long MEMORY_US = 40 * SECOND;

  private static final int SMALL_NETWORK = 256;
  private static final long PER_DOUBLING_US = 650 * MS;
  private static final long PER_PRESSURE_US = 500 * MS;
  private static final long MAX_EXPECTED_US = 2200 * MS;

  /** What a view change needs of the deadline, and so cannot be spent on waiting. */
  private static final int ROUND_TRIPS_KEPT = 6;

  private final Agenda agenda;
  private long expectedUs;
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

  void expectAmong(int nodes) {
    double doublings = StrictMath.log((double) nodes / SMALL_NETWORK) / StrictMath.log(2);
    expectedUs = Math.clamp((long) (doublings * PER_DOUBLING_US), 0, MAX_EXPECTED_US);
  }

  /** How long a silence should be borne for the network's size, or for either end's pressure. */
  long expectedUs(long roundTripUs, int pressure) {
    long pressedUs = pressure == 0 ? 0 : (1 + pressure) * PER_PRESSURE_US;
    return Math.max(0, Math.max(expectedUs, pressedUs) - ROUND_TRIPS_KEPT * roundTripUs);
  }

  /** How long a silence should be borne for what has been seen. It fades evenly to nothing. */
  long patienceUs() {
    return patienceUs * Math.max(0, MEMORY_US - (agenda.nowUs() - seenUs)) / MEMORY_US;
  }
}
