package harrow.protocol.bulk;

import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.congestion.UplinkController;
import harrow.protocol.path.PathEstimator;
import harrow.protocol.station.Promised;

/**
 * Paces the exchange on one far link so that no queue stands, in the manner of LEDBAT (RFC 6817).
 * The link's own control fills a thin uplink's queue for seconds before it backs off, and an urgent
 * message cannot overtake what is already in a router.
 */
final class Scavenger {
  /** Half of the thinnest uplink, in bytes a second. */
  private static final double FIRST_RATE = Promised.LEAST_UPLINK_RATE / 2.0;

  /** Behind a queue that others keep standing, a piece still goes about once a second. */
  private static final double LEAST_RATE = FIRST_RATE / 4;

  /** The growth in a round trip. A queue shows one later, so doubling would queue for as long. */
  private static final double FIRST_GROWTH = 1.5;

  private static final double LATER_GROWTH = 1.1;

  private double rate;

  /** The rate that last met a queue. Growth is slow from half of it until it is well exceeded. */
  private double queuedRate;

  /** In this round trip. A burst of messages that has drained again is no standing queue. */
  private long leastQueueUs = Long.MAX_VALUE;

  private long paidUpUs;
  private long judgeUs;

  /** It starts at half of what both uplinks are known to carry, in bytes a second. */
  Scavenger(double knownRate) {
    rate = Math.max(FIRST_RATE, knownRate / 2);
  }

  boolean allows(long nowUs) {
    return nowUs >= paidUpUs;
  }

  /**
   * Pays for a piece.
   *
   * @param slackUs how late a sender may have come without losing its turn
   */
  void spend(long nowUs, int bytes, long slackUs, long roundTripUs, long queueUs) {
    leastQueueUs = Math.min(leastQueueUs, queueUs);
    if (nowUs >= judgeUs) {
      judgeUs = nowUs + roundTripUs + queueUs + slackUs;
      if (leastQueueUs > UplinkController.queueLimitUs(Promised.LEAST_UPLINK_RATE)) {
        queuedRate = rate;
        rate = Math.max(LEAST_RATE, rate / 2);
      } else if (paidUpUs >= nowUs - slackUs) {
        // Only a rate that is used up is raised, and slowly once a queue begins, as in HyStart++.
        boolean nearLimit = rate < 1.5 * queuedRate || queueUs > PathEstimator.JITTER_US;
        rate *= nearLimit ? LATER_GROWTH : FIRST_GROWTH;
      }
      leastQueueUs = Long.MAX_VALUE;
    }
    paidUpUs = Math.max(paidUpUs, nowUs - slackUs) + (long) (bytes * SECOND / rate);
  }
}
