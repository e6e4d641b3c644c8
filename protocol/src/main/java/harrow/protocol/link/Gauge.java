package harrow.protocol.link;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.station.Agenda;

/**
 * What all of a node's far links together show of their uplink: what it carried, queued and lost
 * (L10). It only measures, period by period, and the {@link Pacer} draws the conclusions.
 */
final class Gauge {
  /** How long a sign of a queue is believed. */
  static final long CROWDED_US = 700 * MS;

  private static final long BEST_MEMORY_US = 4 * SECOND;
  private static final long LONGEST_QUEUE_US = 300 * MS;

  /** Loss beside a queue that is heavier than this is not the radio's. */
  private static final double OVERFLOW = 0.1;

  private static final double SPILL = 0.4;
  private static final int MIN_SIGNS = 3;

  private static final int FIRST_FLIGHT_BYTES = 24_000;
  private static final int OUTRUN = 2;
  private static final long OUTRUN_MEMORY_US = 1500 * MS;

  /** What is left of a period's bytes in the next, which makes a memory of a second or two. */
  private static final double KEPT = 0.85;

  private final Agenda agenda;

  private long periodUs;
  private long arrivedBytes;
  private int arrivals;
  private int losses;
  private int echoes;
  private int queuedEchoes;

  private double sentLately;
  private double arrivedLately;
  private long outrunUs = LONG_AGO;
  private double latestPerSecond;
  private double bestPerSecond;
  private boolean wasQueueing;
  private boolean wasSpilling;

  private long queueUs;
  private long queuedUs = LONG_AGO;

  /** What one period showed. */
  record Reading(
      long sinceUs, double perSecond, boolean queueing, boolean strained, boolean overflowing) {}

  Gauge(Agenda agenda, long periodUs) {
    this.agenda = agenda;
    this.periodUs = periodUs;
  }

  void echoed(RoundTrip way) {
    echoes++;
    queuedEchoes += way.queuedOutwardsUs() > Window.QUEUE_FORMING_US ? 1 : 0;
    queueUs += (Math.min(way.latestQueueUs(), LONGEST_QUEUE_US) - queueUs) / 4;
    if (way.queueingUs() > Window.QUEUE_FORMING_US) {

      queuedUs = agenda.nowUs();
    }
  }

  void sent(int bytes) {
    sentLately += bytes;
    outrunUs = isFarAhead() ? agenda.nowUs() : outrunUs;
  }

  /**
   * Whether far more has just been sent than has arrived, as when a burst meets a thin uplink.
   * Holding back soon evens the two out, so it stays true while the queue stands, until the losses
   * have been seen.
   */
  boolean isOutrun() {
    return isFarAhead()
        || (queueUs > Window.QUEUE_FORMING_US && agenda.nowUs() - outrunUs < OUTRUN_MEMORY_US);
  }

  private boolean isFarAhead() {
    return sentLately > FIRST_FLIGHT_BYTES + OUTRUN * arrivedLately;
  }

  void arrived(int bytes) {
    arrivedLately += bytes;
    arrivals++;
    arrivedBytes += bytes;
  }

  void lost() {
    losses++;
  }

  /** How long the present period has run. */
  long ageUs() {
    return agenda.nowUs() - periodUs;
  }

  /** Ends the period, and begins the next. */
  Reading read() {
    double perSecond = arrivedBytes * (double) SECOND / ageUs();
    bestPerSecond =
        Math.max(
            (perSecond + latestPerSecond) / 2,
            bestPerSecond * Math.max(0, 1 - ageUs() / (double) BEST_MEMORY_US));
    latestPerSecond = perSecond;
    boolean strained = isQueueing() && queuedEchoes >= MIN_SIGNS;
    Reading reading = new Reading(periodUs, perSecond, isQueueing(), strained, isOverflowing());
    wasQueueing = isQueueing();
    wasSpilling = isSpilling();
    sentLately *= KEPT;
    arrivedLately *= KEPT;
    periodUs = agenda.nowUs();
    arrivedBytes = 0;
    arrivals = losses = echoes = queuedEchoes = 0;
    return reading;
  }

  boolean isOverflowing() {
    return ((isQueueing() || wasQueueing) && hasLost(OVERFLOW)) || (wasSpilling && isSpilling());
  }

  /** A queue on a minority of links is at their far ends, and for their windows to deal with. */
  private boolean isQueueing() {
    return 2 * queuedEchoes > echoes;
  }

  /** Where a site's own links are slow enough to count as far, a majority may never see a queue. */
  private boolean isSpilling() {
    return 8 * queuedEchoes > echoes && hasLost(SPILL);
  }

  private boolean hasLost(double share) {
    return losses >= MIN_SIGNS && losses > share * (losses + arrivals);
  }

  /** The most bytes a second that have lately arrived, over two periods together. */
  double bestPerSecond() {
    return bestPerSecond;
  }

  /** The queue that the last few packets have met. */
  long queueUs() {
    return queueUs;
  }

  /** When a link last had a queue. */
  long queuedUs() {
    return queuedUs;
  }
}
