package harrow.protocol.ordering;

import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.station.Promised;

/**
 * How fast a total grows: a moving average over a second, which stands still while the total does.
 */
final class Rate {
  private static final long SAMPLE_US = SECOND / 10;

  private double perSecond;
  private long sampledUs;
  private long sampledTotal;
  private long goal;
  private long shortestUs = Integer.MAX_VALUE;

  Rate(long nowUs) {
    sampledUs = nowUs;
  }

  /**
   * Each sample lasts until the total has passed what was under way when it began. A shorter one
   * would take acknowledgements that come in a lump for speed.
   *
   * @param eager whether a higher sample is believed at once, as BBR believes a delivery rate
   */
  void reach(long nowUs, long total, long underWay, boolean eager) {
    long elapsedUs = nowUs - sampledUs;
    if (total > sampledTotal && total > goal && elapsedUs >= SAMPLE_US) {
      double latest = (total - sampledTotal) * (double) SECOND / elapsedUs;
      perSecond += (latest - perSecond) * Math.min(1, elapsedUs / (double) SECOND);
      perSecond = eager ? Math.max(perSecond, latest) : perSecond;
      shortestUs = Math.min(shortestUs, elapsedUs);
      sampledUs = nowUs;
      sampledTotal = total;
      goal = underWay;
    }
  }

  void assume(double rate) {
    perSecond = rate;
  }

  /** No sample is shorter than it takes something new to be added to the total. */
  long shortestSampleUs() {
    return shortestUs;
  }

  /** Whether it is from before a pause, since which others may have come to share the way. */
  boolean isStale(long nowUs) {
    return nowUs - sampledUs > Promised.HEAL_US;
  }

  double perSecond() {
    return perSecond;
  }
}
