package harrow.protocol.ordering;

import static harrow.protocol.station.Agenda.MS;

import harrow.protocol.station.Promised;

/**
 * How fast a standing queue of held sends has been going out, and so which of them cannot (O8). One
 * sample is enough to judge a short hold, but a long one needs an overload that has lasted.
 */
final class Drain {
  /** The time constant of the rate. */
  private static final long MEMORY_US = Promised.HEAL_US;

  private boolean limited;
  private long countedUs;
  private long stoodUs;
  private double recentUs;
  private double recentWeight;

  /** Only time for which the limit keeps sends back counts, and not a wait for a view. */
  void setLimited(long nowUs, boolean on) {
    if (limited) {
      long elapsedUs = nowUs - countedUs;
      double kept = (double) MEMORY_US / (MEMORY_US + elapsedUs);
      stoodUs += elapsedUs;
      recentUs = kept * (recentUs + elapsedUs);
      recentWeight *= kept;
    }
    limited = on;
    countedUs = nowUs;
  }

  void onSent(int weight) {
    recentWeight += weight;
  }

  /** The queue has been empty, so the overload is over. */
  void forget() {
    limited = false;
    stoodUs = 0;
    recentUs = recentWeight = 0;
  }

  /** An overload is expected to go on for twice as long as it has lasted, and no longer. */
  boolean foretellsExpiry(int weightAhead, long holdMs) {
    return stoodUs > MEMORY_US / 2
        && 2 * stoodUs / MS > holdMs
        && weightAhead * recentUs > recentWeight * holdMs * MS;
  }
}
