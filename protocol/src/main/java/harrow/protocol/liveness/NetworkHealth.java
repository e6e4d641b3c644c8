package harrow.protocol.liveness;

import static harrow.protocol.station.Agenda.LONG_AGO;

import harrow.protocol.station.Promised;

/**
 * What a node's links have lately survived, pooled because one link sees too little. Where loss or
 * long outages are common, a silence is less likely to be a cut, and a false verdict would add load
 * just where there is trouble. This is the idea of Lifeguard's local health.
 */
public final class NetworkHealth {
  /** The odds that chance alone takes all the probes on which a verdict rests. */
  private static final double FALSE_VERDICT = 1e-5;

  private static final int MIN_PROBES = 3;
  private static final int MAX_PROBES = 12;
  private static final double LOSS_WEIGHT = 1 / 128.0;

  /** An outage loses many in a row, and says no more about chance than this many would. */
  private static final int MOST_IN_A_ROW = 3;

  /** What the deadline of a split can spare. */
  private static final long MAX_OUTAGE_US = 3 * Promised.FADE_US;

  private static final long MEMORY_US = 4 * Promised.HEAL_US;

  private final long leastOutageUs;
  private double loss = Promised.WORST_LOSS;
  private long outageUs;
  private long outageSeenUs = LONG_AGO;

  private NetworkHealth(long leastOutageUs) {
    this.leastOutageUs = leastOutageUs;
  }

  /**
   * For links that cross an uplink, where a silence may be a split and the deadline is pressing.
   */
  public static NetworkHealth betweenSites() {
    return new NetworkHealth(Promised.FADE_US);
  }

  /**
   * Within a site a silence is one machine's, which may only have frozen. A leaf has too few links
   * to learn of freezes in time, so it starts with a second fade, which a split here can spare
   * because its round trips cost nothing.
   */
  public static NetworkHealth withinSite() {
    return new NetworkHealth(2 * Promised.FADE_US);
  }

  /** A packet has come, after so many that were missing; -1 if it is one of those. */
  public void onPacket(int skipped) {
    loss += (Math.min(skipped, MOST_IN_A_ROW) - loss) * LOSS_WEIGHT;
  }

  /** A peer has answered again after an outage that long. The next may be half as long again. */
  public void onOutage(long nowUs, long lengthUs) {
    long wantedUs = Math.min(MAX_OUTAGE_US, lengthUs * 3 / 2);
    if (wantedUs > rememberedUs(nowUs)) {
      outageUs = wantedUs;
      outageSeenUs = nowUs;
    }
  }

  /** The longest outage to ride out. */
  public long outageUs(long nowUs) {
    return Math.max(leastOutageUs, rememberedUs(nowUs));
  }

  private long rememberedUs(long nowUs) {
    return outageUs * Math.max(0, MEMORY_US - (nowUs - outageSeenUs)) / MEMORY_US;
  }

  /** How many probes must time out. Each can be lost either way. */
  public int probes() {
    int probes = 0;
    for (double odds = 1; odds > FALSE_VERDICT && probes < MAX_PROBES; probes++) {
      odds *= 2 * Math.max(0, loss);
    }
    return Math.max(MIN_PROBES, probes);
  }
}
