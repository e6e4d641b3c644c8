package harrow.protocol.link;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.TICK_US;

/**
 * How much a link may have in flight (L4). Radios lose packets without being full, and a busy
 * processor looks like a queue, so it takes loss and a queue together to shrink the window, or
 * either one in excess.
 */
final class Window {
  private static final int SEGMENT = Outbound.MAX_SEGMENT_BYTES;
  private static final int MIN_BYTES = SEGMENT / 2;
  private static final int FIRST_BYTES = 24 * SEGMENT;

  /** What a view change may have in flight, and repeat, on an uplink that has shown no limit. */
  private static final int ROOMY_BYTES = 112 * SEGMENT;

  private static final int MAX_BYTES = Outbound.MAX_IN_FLIGHT * SEGMENT;
  private static final int MIN_BURST_BYTES = 10 * SEGMENT;
  static final long QUEUE_FORMING_US = 60 * MS;
  private static final long QUEUE_STANDING_US = 600 * MS;
  private static final long CALM_US = 2000 * MS;
  private static final double HEAVY_LOSS = 0.2;
  private static final double LOSS_MEMORY = 1 / 64.0;

  private final RoundTrip roundTrip;
  private final Pacer pacer;
  private int bytes = FIRST_BYTES;
  private int doublesUpToBytes = MAX_BYTES;
  private boolean thrifty;
  private double loss;
  private long shrunkUs = LONG_AGO;

  Window(RoundTrip roundTrip, Pacer pacer) {
    this.pacer = pacer;
    this.roundTrip = roundTrip;
  }

  void acknowledged(long nowUs, int segmentBytes, int inFlightBytes) {
    loss -= loss * LOSS_MEMORY;
    if (roundTrip.isFar()) {
      pacer.gauge.arrived(segmentBytes + Transmitter.PACKET_OVERHEAD_BYTES);
    }
    if (roundTrip.queueingUs() > QUEUE_STANDING_US
        || (thrifty && roundTrip.queuedOutwardsUs() > 2 * QUEUE_FORMING_US)) {
      shrink(nowUs, inFlightBytes);
    } else if (2 * inFlightBytes > bytes && isQueueing()) {
      bytes = Math.min(MAX_BYTES, bytes + SEGMENT * segmentBytes / bytes / 2);
    } else if (2 * inFlightBytes > bytes) {
      // Past that point it grows by a quarter in a round trip, or by two segments if that is more.
      int growth =
          bytes < doublesUpToBytes || nowUs - shrunkUs > CALM_US + 4 * roundTrip.floorUs()
              ? segmentBytes
              : Math.max(segmentBytes / 4, 2 * SEGMENT * segmentBytes / bytes);
      bytes = Math.min(MAX_BYTES, bytes + growth);
    }
  }

  void lost(long nowUs, int inFlightBytes) {
    loss += (1 - loss) * LOSS_MEMORY;
    roundTrip.way().lost(nowUs, 1);
    if (loss > HEAVY_LOSS / 2 && isQueueing()) {
      roundTrip.overflowed(nowUs);
    }
    if (roundTrip.isFar()) {
      pacer.gauge.lost();
    }
    if (isQueueing() || loss > HEAVY_LOSS) {
      shrink(nowUs, inFlightBytes);
    }
  }

  private void shrink(long nowUs, int inFlightBytes) {
    // A link that is not using its window did not cause the queue, and would gain nothing.
    if (nowUs - shrunkUs > roundTrip.smoothedUs() && 4 * inFlightBytes > bytes) {
      shrunkUs = nowUs;
      bytes = Math.max(thrifty ? MIN_BYTES : 2 * SEGMENT, bytes * 7 / 10);
      // Loss without a queue says nothing of what the way will carry once it has passed.
      doublesUpToBytes = isQueueing() ? bytes : doublesUpToBytes;
    }
  }

  void thrifty(boolean on) {
    thrifty = on;
  }

  /** What it has reached says little, now that an uplink on the way is known to be short. */
  void startAfresh() {
    bytes = Math.min(bytes, 2 * SEGMENT);
    doublesUpToBytes = MAX_BYTES;
  }

  /**
   * L16: what was taken for a queue was a longer way, so the caution that it taught is unlearned.
   */
  void rerouted() {
    bytes = thrifty ? bytes : Math.max(bytes, FIRST_BYTES);
    doublesUpToBytes = MAX_BYTES;
    pacer.reconsider();
  }

  boolean isQueueing() {
    return roundTrip.queueingUs() > QUEUE_FORMING_US;
  }

  /** How much of what is in flight it is worth sending again, only in case it is lost. */
  int repeatableBytes() {
    return pacer.hasRoomToSpare() ? ROOMY_BYTES : 4 * SEGMENT;
  }

  int bytes() {
    return bytes;
  }

  /** On a long way, a view change cannot wait for the window to grow, unless there is a queue. */
  int urgentBytes() {
    int leastBytes = pacer.hasRoomToSpare() ? ROOMY_BYTES : FIRST_BYTES;
    return roundTrip.isVeryFar() && !isQueueing() ? Math.max(bytes, leastBytes) : bytes;
  }

  /** The most to send in one tick: twice an even share of the window. */
  long burstBytes() {
    return Math.max(MIN_BURST_BYTES, 2 * bytes * TICK_US / Math.max(TICK_US, roundTrip.floorUs()));
  }
}
