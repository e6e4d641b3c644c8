package harrow.protocol.membership;

import harrow.protocol.station.Promised;

/** V5: how often a root has called again for one view, and when it first called. */
record Retries(long sinceUs, int count) {
  /** What a split's deadline leaves after the verdict, less one more call and a slow install. */
  private static final long SPARE_US = Promised.SPLIT_US - 2 * Promised.FADE_US;

  private static final int ROUND_TRIPS_NEEDED = 5;

  Retries next() {
    return new Retries(sinceUs, count + 1);
  }

  boolean allowOneForALatecomer() {
    return count == 0;
  }

  /** Where many leave at once, a member can take the second call from a leaver too. */
  boolean allowOneForADecline(long nowUs, long roundTripUs) {
    return count == 0
        || (count == 1 && nowUs - sinceUs + ROUND_TRIPS_NEEDED * roundTripUs < SPARE_US);
  }
}
