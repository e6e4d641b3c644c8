package harrow.protocol.link;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.congestion.Budget;
import harrow.protocol.station.Promised;

/**
 * How often a watched link should beat (L6): as often as its traffic makes worthwhile and its ends
 * can afford, and at least as often as the deadline of a split needs.
 */
final class BeatInterval {
  private static final long SHORTEST_US = 10 * MS;

  /** A link is busy while its traffic's packets are this close together, on average. */
  private static final long BUSY_GAP_US = 40 * MS;

  /** It then beats at least this often, if its uplinks can afford that. */
  static final long BUSY_US = BUSY_GAP_US * 3 / 2;

  /** With this, a link that is in use but quiet notices a cut in little over a second. */
  private static final long QUIET_US = Promised.FADE_US / 2;

  /** A link is in use for so long after its last message or roll call. */
  private static final long IN_USE_US = 30 * SECOND;

  /** The beats of two near nodes then take 180 bytes a second. */
  private static final long NEAR_US = 2 * Budget.HEADER_BYTES * SECOND / 180;

  /**
   * With the backbone's pulses (D2), any more would take two idle nodes over 200 bytes a second.
   */
  private static final long NEAR_IDLE_US = 800 * MS;

  /**
   * What a split's deadline leaves for a beat on a network without delay. The rest is for the fade,
   * the probes that follow it, and slack for a thin uplink's share of many view changes.
   */
  private static final long LONGEST_US = Promised.SPLIT_US - 4 * Promised.FADE_US;

  /** The round trips that it takes to give a link up, mend the tree and change the view. */
  private static final int ROUND_TRIPS_TO_RECOVER = 5;

  /** One link's beats may take one part in so many of the thinner uplink. A site has dozens. */
  private static final int BUSY_PARTS = 200;

  private static final int QUIET_PARTS = 2000;

  /** A node's busy links together beat about once in this time, for its processor's sake. */
  private static final long NODE_US = 4 * MS;

  private long trafficGapUs = QUIET_US;
  private long trafficUs = LONG_AGO;
  private long usedUs = LONG_AGO;

  /** A packet has gone that was no mere beat or probe. */
  void onTraffic(long nowUs) {
    if (nowUs > trafficUs) {
      trafficGapUs += (Math.min(nowUs - trafficUs, QUIET_US) - trafficGapUs) / 32;
      trafficUs = nowUs;
    }
  }

  void onUsed(long nowUs) {
    usedUs = nowUs;
  }

  long unusedForUs(long nowUs) {
    return nowUs - usedUs;
  }

  /** What the deadline allows in a tree whose longest round trip is that. */
  static long longestUs(long spanUs) {
    return Math.max(QUIET_US, LONGEST_US - ROUND_TRIPS_TO_RECOVER * spanUs);
  }

  /** On a local network a probe is answered at once, so quicker beats would gain little. */
  long nearUs(long nowUs, long spanUs) {
    boolean idle = nowUs - usedUs > IN_USE_US && trafficGapUs > QUIET_US - QUIET_US / 16;
    return Math.min(idle ? NEAR_IDLE_US : NEAR_US, longestUs(spanUs));
  }

  /** For one of so many far links that have lately sent, where the thinner uplink has that rate. */
  long farUs(long nowUs, long spanUs, double bytesPerSecond, int links, long peersUs) {
    if (nowUs - usedUs > IN_USE_US) {
      return longestUs(spanUs);
    }
    double beatUs = Budget.HEADER_BYTES * SECOND / bytesPerSecond;
    // Beats at most triple the traffic's packets, and on a node of many links add under a third.
    long busyUs = Math.clamp(links * NODE_US, trafficGapUs / 3, trafficGapUs * 3 / 2);
    // The peer's own interval says how many it can afford to read.
    busyUs =
        Math.max(
            Math.max(busyUs, Math.min(peersUs, QUIET_US / 2) / 2),
            Math.max(SHORTEST_US, (long) (BUSY_PARTS * beatUs)));
    long quietUs = Math.max(QUIET_US, (long) (QUIET_PARTS * beatUs));
    // Slower beats would be overtaken by the probes that traffic sets off.
    boolean busy =
        trafficGapUs <= BUSY_GAP_US
            && nowUs - trafficUs < Promised.FADE_US
            && busyUs < QUIET_US / 2;
    return Math.min(longestUs(spanUs), busy ? busyUs : quietUs);
  }
}
