package harrow.protocol.congestion;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.path.PathEstimator;
import harrow.protocol.station.Promised;

/**
 * Paces one link's messages at twice the highest rate that it has been seen to carry (L12). What
 * our own uplink has carried to others says nothing of a thin way into this peer's site.
 */
public final class SlowStart {
  private static final long NO_QUEUE_US = PathEstimator.JITTER_US / 2;

  private final DeliveryRate delivery = new DeliveryRate();
  private double capacity = Promised.LEAST_UPLINK_RATE;
  private double ventured;
  private long venturedUs = LONG_AGO;
  private long paidUpUs = LONG_AGO;

  /** Bytes that passed the bottleneck at that time have arrived. */
  public void onDelivered(long departedUs, int bytes) {
    delivery.add(departedUs, bytes);
  }

  public void update(long nowUs) {
    capacity = Math.max(capacity, delivery.peak(nowUs, capacity));
  }

  /**
   * A packet that was sent at that time queued for so long. While none does, the pace climbs
   * towards the peer's expected rate, by steps that could each queue for half a fade at most.
   */
  public void onQueue(long nowUs, long sentUs, long queueUs, double peerRate, double expected) {
    ventured = Math.min(ventured, expected);
    if (queueUs > Budget.QUEUE_US) {
      ventured = 0;
    } else if (queueUs < NO_QUEUE_US && sentUs > venturedUs && !hasSpare(nowUs)) {
      double step =
          1 + Budget.TRUSTED_US / (double) Math.max(nowUs - sentUs, UplinkController.REPORT_US);
      ventured = Math.min(expected, step * rate(peerRate));
      venturedUs = nowUs;
    }
  }

  /** The way into a site is taken to be no thinner than its way out, which the peer tells. */
  public void spend(long nowUs, int bytes, double peerRate) {
    paidUpUs = Math.max(paidUpUs, nowUs) + (long) (bytes * SECOND / rate(peerRate));
  }

  /** How many bytes may go before a link's queue would count as too long. */
  public long room(long nowUs, double peerRate) {
    long freeUs = Budget.QUEUE_US + Budget.TRUSTED_US - Math.max(0, paidUpUs - nowUs);
    return (long) (rate(peerRate) * freeUs / SECOND);
  }

  private double rate(double peerRate) {
    return Math.max(Math.max(2 * capacity, ventured), peerRate);
  }

  /** Whether the link's messages are well within that pace. */
  public boolean hasSpare(long nowUs) {
    return paidUpUs - nowUs < Budget.QUEUE_US / 2;
  }

  /** From when more may be sent. */
  public long openAtUs() {
    return paidUpUs - Budget.TRUSTED_US;
  }
}
