package harrow.protocol.congestion;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.protocol.station.Agenda.TICK_US;

import harrow.protocol.api.Protocol;
import harrow.protocol.path.PathEstimator;
import harrow.protocol.station.Promised;

/**
 * The congestion controller for all of a node's far links together, which share a bottleneck (RFC
 * 3124). As in BBR, the rate is a gain times the capacity, and the capacity is the highest delivery
 * rate that has been seen. The gain follows AIMD, so that the nodes of a site share fairly.
 *
 * <p>There is no limit until the uplink shows congestion: queueing delay on most links, or far more
 * loss than a radio has. What is optional is held to {@link #knownRate} from the start.
 */
public final class UplinkController {
  /** Each link reports at most this often, so that a busy one does not outvote the rest. */
  public static final long REPORT_US = 100 * MS;

  /** A queue is the uplink's, and not one peer's, if all but one of so many reports show it. */
  private static final int QUEUE_REPORTS = 6;

  private static final double LOSS_WEIGHT = 1 / 32.0;
  private static final double CONGESTIVE_LOSS = 4 * Promised.WORST_LOSS;

  /** Less will do while a known limit is pressed: a short queue shows it by nothing but loss. */
  private static final double PROBING_LOSS = CONGESTIVE_LOSS / 2;

  private static final double DECREASE = 0.8;
  private static final double MIN_GAIN = 1 / 16.0;

  /** A gain below this is not explained by the site's other nodes, so the capacity has fallen. */
  private static final double SHARED_GAIN = 0.25;

  private static final double GAIN_PER_SECOND = 0.25;

  private static final int LINGER = 4;

  /** The gain at which more capacity is looked for just after congestion, which is BBR's. */
  private static final double PROBING_GAIN = 1.25;

  /** Without congestion the capacity is trusted twice as far after each such time. */
  private static final long DOUBLING_US = 30 * SECOND;

  /** After this many doublings the limit is forgotten. */
  private static final int DOUBLINGS_REMEMBERED = 4;

  private static final double MAX_TRUST = 1 << DOUBLINGS_REMEMBERED;

  /** A tenth of the thinnest uplink that the promises cover. */
  private static final double MIN_CAPACITY = Promised.LEAST_UPLINK_RATE / 10.0;

  /** No packet should occupy the uplink for longer, if it can be made smaller. */
  private static final long PACKET_US = 40 * MS;

  private final DeliveryRate delivery = new DeliveryRate();
  private double capacity = Promised.LEAST_UPLINK_RATE;
  private UplinkRate expected = UplinkRate.UNKNOWN;
  private double gain = 1;
  private double sharedGain = SHARED_GAIN;
  private double trust = MAX_TRUST;
  private double loss;
  private int queuedReports;
  private long congestedUs = LONG_AGO;
  private double congestedCapacity;
  private boolean doubted;

  /** Whether there has been congestion since the expected rate was given. */
  private boolean refuted;

  private long queuedUs = LONG_AGO;
  private long decreasedUs = LONG_AGO;
  private long saturatedUs = LONG_AGO;
  private long updatedUs = LONG_AGO;

  /** The uplink should carry that, though no traffic has shown it. The operator's word stays. */
  public void expect(UplinkRate rate) {
    if (expected.source() != UplinkRate.Source.DECLARED) {
      refuted = isLimited();
      expected = refuted ? UplinkRate.UNKNOWN : rate;
    }
  }

  public UplinkRate expected() {
    return expected;
  }

  /**
   * The best word on the uplink's rate. The operator's stands unless twice as much has been
   * carried, and any other until more has, or the uplink is congested.
   */
  public UplinkRate uplinkRate() {
    boolean stands =
        expected.source() == UplinkRate.Source.DECLARED
            ? capacity <= Math.max(2 * expected.bytesPerSecond(), Promised.LEAST_UPLINK_RATE)
            : capacity <= expected.bytesPerSecond() && !refuted;
    return stands ? expected : new UplinkRate(capacity, UplinkRate.Source.MEASURED);
  }

  /** Bytes that left the uplink at that time have arrived. */
  public void onDelivered(long departedUs, int bytes) {
    delivery.add(departedUs, bytes);
  }

  /** So many nodes are known to share the uplink. Fewer explain less of a fall in the gain. */
  public void shareAmong(int nodes) {
    sharedGain = Math.max(SHARED_GAIN, DECREASE * DECREASE / nodes);
  }

  /** The rate has kept something waiting. */
  void onSaturated(long nowUs) {
    saturatedUs = nowUs;
  }

  /** A link reports how long a packet that it sent at that time was queued. */
  public void onQueue(long nowUs, long sentUs, long queueUs) {
    boolean queued = queueUs > queueLimitUs(capacity);
    queuedUs = queued ? nowUs : LONG_AGO;
    if (sentUs > decreasedUs) {
      queuedReports = queuedReports << 1 | (queued ? 1 : 0);
      if (Integer.bitCount(queuedReports & ((1 << QUEUE_REPORTS) - 1)) >= QUEUE_REPORTS - 1) {
        if (queueUs > Promised.DEEPEST_QUEUE_US && capacity <= Promised.LEAST_UPLINK_RATE) {
          // The uplink may be thinner than was presumed, and full of the packets that no rate
          // holds.
          capacity /= 2;
        }
        decrease(
            nowUs, Math.clamp(2 * queueLimitUs(capacity) / (double) queueUs, 0.5, DECREASE), true);
      }
    }
  }

  /** A link reports what share it lost of the packets that it sent up to that time. */
  public void onLoss(long nowUs, long sentUs, double share) {
    if (sentUs > decreasedUs) {
      loss += (share - loss) * LOSS_WEIGHT;
      boolean probing = isNearLimit(nowUs) && isSaturated(nowUs);
      if (loss > (probing ? PROBING_LOSS : CONGESTIVE_LOSS)) {
        decrease(nowUs, DECREASE, false);
      }
    }
  }

  /** What was sent before a decrease says nothing of it, so there is one in a round trip. */
  private void decrease(long nowUs, double factor, boolean queueing) {
    capacity = doubted ? Math.min(capacity, Promised.LEAST_UPLINK_RATE) : capacity;
    doubted = false;
    double peak = delivered(nowUs);
    // A node that sends little is not the cause, and what it delivers is no measure of the uplink.
    boolean heavy = isSaturated(nowUs) || peak > capacity / 2;
    double believed = heavy && queueing && gain < sharedGain ? DECREASE * capacity : capacity;
    capacity = Math.max(MIN_CAPACITY, Math.max(peak, believed));
    gain = Math.max(MIN_GAIN, factor * Math.min(1, gain));
    congestedUs = decreasedUs = nowUs;
    congestedCapacity = capacity;
    trust = 1;
    queuedReports = 0;
    loss = 0;
    refute();
  }

  private void refute() {
    expect(UplinkRate.UNKNOWN);
    refuted = true;
  }

  /** Slow start needs a quick measure. Near a known limit that would be too high, and stay so. */
  private double delivered(long nowUs) {
    return isNearLimit(nowUs)
        ? delivery.sustained(nowUs, capacity)
        : delivery.peak(nowUs, capacity);
  }

  private boolean isNearLimit(long nowUs) {
    return nowUs - congestedUs < DOUBLING_US;
  }

  /** Whether the rate is what holds this node back. */
  private boolean isSaturated(long nowUs) {
    return nowUs - saturatedUs < SECOND;
  }

  /** The capacity may rest on a lie. It is measured afresh at the next congestion, if any comes. */
  public void doubt() {
    doubted = true;
    expect(UplinkRate.UNKNOWN);
  }

  /** Another node of the site has found this of the uplink, which was congested at that time. */
  public void adopt(long nowUs, double bytesPerSecond, long sinceUs) {
    capacity = Math.max(MIN_CAPACITY, Math.max(bytesPerSecond, delivered(nowUs)));
    congestedCapacity = sinceUs > congestedUs + SECOND ? capacity : congestedCapacity;
    congestedUs = Math.max(congestedUs, sinceUs);
    updatedUs = Math.min(updatedUs, nowUs - REPORT_US);
  }

  void update(long nowUs) {
    if (nowUs - updatedUs >= REPORT_US) {
      capacity = Math.max(capacity, delivered(nowUs));
      double doublings =
          Math.min((nowUs - congestedUs) / (double) DOUBLING_US, DOUBLINGS_REMEMBERED);
      trust = StrictMath.pow(2, doublings);
      if (isLimited()) {
        refute();
      }
      // The gain recovers with time, unless the latest word is of a queue.
      long recoveryUs = nowUs - Math.max(updatedUs, queuedUs + Promised.DEEPEST_QUEUE_US);
      double step = GAIN_PER_SECOND * Math.max(0, recoveryUs) / SECOND;
      // Like CUBIC it lingers near the rate that was too much, unless that has been far outgrown.
      boolean outgrown = capacity > 2 * congestedCapacity;
      // As in RFC 7661, a rate that is not used is not raised: the next burst would overflow.
      if (gain <= DECREASE || isSaturated(nowUs) || !isNearLimit(nowUs)) {
        gain += gain > DECREASE && !outgrown ? step / LINGER : step;
      }
      gain = Math.min(gain, PROBING_GAIN * (outgrown ? 2 * trust : trust));
      updatedUs = nowUs;
    }
  }

  /** Whether congestion is remembered, so that there is a rate to keep to. */
  public boolean isLimited() {
    return trust < MAX_TRUST;
  }

  /** The bytes a second that may be sent while {@link #isLimited}. */
  public double rate() {
    return gain * capacity;
  }

  /**
   * The bytes a second to plan on. After congestion it is half of the capacity, which leaves room
   * for bursts and for the site's other nodes. It grows to twice, which is slow start. That begins
   * from half of the rate that is expected.
   */
  public double knownRate() {
    return refuted ? shownRate() : Math.max(shownRate(), expected.bytesPerSecond() / 2);
  }

  /** The same, by what traffic alone has shown. */
  public double shownRate() {
    return capacity * Math.min(1, gain) * Math.min(trust / 2, 2);
  }

  /** The highest rate that the uplink has been seen to carry, in bytes a second. */
  public double capacity() {
    return capacity;
  }

  public long congestedUs() {
    return congestedUs;
  }

  /** The largest packet that suits an uplink of that rate. */
  public static int packetBytes(double bytesPerSecond) {
    return Math.clamp(
        (long) (bytesPerSecond * PACKET_US / SECOND),
        Promised.LEAST_DATAGRAM_BYTES,
        Protocol.MAX_DATAGRAM_BYTES);
  }

  /** More delay than this is neither jitter nor a packet's own time on the uplinks at both ends. */
  public static long queueLimitUs(double bytesPerSecond) {
    return PathEstimator.JITTER_US
        + 2 * TICK_US
        + (long) (1.5 * packetBytes(bytesPerSecond) * SECOND / bytesPerSecond);
  }
}
