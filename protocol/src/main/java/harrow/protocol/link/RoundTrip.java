package harrow.protocol.link;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;

/** A link's round trip, smoothed as in RFC 6298, and how much of it is time spent in queues. */
final class RoundTrip {
  private static final long ASSUMED_US = 300 * MS;
  private static final long MAX_US = 3 * SECOND;
  private static final long NEAR_US = 15 * MS;

  private static final long MAX_RISE_US = 150 * MS;

  private static final long OVERFLOW_MEMORY_US = 30 * SECOND;

  private Way way;
  private Floor floor = new Floor();
  private Floor wayBack = new Floor();
  private Route route = new Route();
  private long measuredUs;
  private long sampledUs;
  private long overflowedUs = LONG_AGO;
  private boolean measured;
  private long smoothedUs = ASSUMED_US;
  private long variationUs;
  private long latestUs;
  private long backQueueUs;

  RoundTrip(Way way) {
    this.way = way;
  }

  /** The peer has proved to be in another site than was thought. */
  void goesBy(Way newWay) {
    way = newWay;
  }

  Way way() {
    return way;
  }

  void sample(long nowUs, long sampleUs) {
    if (!measured) {
      measuredUs = nowUs;
    } else if (route.hasFlippedBack(nowUs, sampleUs, floor.us(), measuredUs)) {
      startAfresh();
    }
    sampledUs = nowUs;
    // A pause at either end looks like one huge round trip, and must not slow the next verdict.
    latestUs =
        Math.clamp(sampleUs, 0, measured ? Math.min(MAX_US, longUs() + MAX_RISE_US) : MAX_US);
    // L17: a queue that stood until it became the floor would be sent more, as a long way is.
    long leastUs = way.isSpilling(nowUs) ? way.floor.limit(latestUs) : latestUs;
    way.floor.sample(nowUs, leastUs);
    floor.sample(nowUs, leastUs);
    if (!measured) {
      measured = true;
      smoothedUs = latestUs;
      variationUs = latestUs / 8;
      return;
    }
    variationUs += (Math.abs(latestUs - smoothedUs) - variationUs) / 4;
    smoothedUs += (latestUs - smoothedUs) / (latestUs < smoothedUs / 2 ? 2 : 8);
  }

  private void startAfresh() {
    measured = false;
    way.rerouted();
    floor = new Floor();
    wayBack = new Floor();
    backQueueUs = 0;
    route = new Route();
  }

  /**
   * Takes a round trip, and the time from the peer's sending of its echo until now. The clocks
   * differ, so only the changes of that mean anything, and it wraps with the stamps.
   *
   * @return whether the route has turned out to be slower than was thought
   */
  boolean echoed(long nowUs, long sampleUs, long backUs, boolean queuesLikely) {
    boolean slower =
        measured
            && route.hasLengthened(nowUs, sampleUs - floor.us(), backUs - wayBack.us())
            && !queuesLikely
            && !way.isSpilling(nowUs);
    if (slower) {
      startAfresh();
    }
    sample(nowUs, sampleUs);
    wayBack.sample(nowUs, way.isSpilling(nowUs) ? wayBack.limit(backUs) : backUs);
    backQueueUs = backUs - wayBack.us();
    return slower;
  }

  long latestQueueUs() {
    return latestUs - floor.us();
  }

  /** How long the packet last echoed was queued on its way out. */
  long queuedOutwardsUs() {
    return measured ? latestUs - floor.us() - backQueueUs : 0;
  }

  /** The way has lost much beside a queue. */
  void overflowed(long nowUs) {
    overflowedUs = nowUs;
  }

  /** Whether the way may pass through a thin uplink: it is too long to be local, or behaves so. */
  boolean isFar() {
    return floorUs() >= NEAR_US || sampledUs - overflowedUs < OVERFLOW_MEMORY_US;
  }

  boolean isVeryFar() {
    return measured && floor.us() >= Link.VERY_FAR_US && !way.hidesItsLength(sampledUs);
  }

  boolean isMeasured() {
    return measured;
  }

  long smoothedUs() {
    return smoothedUs;
  }

  long variationUs() {
    return variationUs;
  }

  /** A round trip that few exceed. */
  long longUs() {
    return smoothedUs + 2 * variationUs;
  }

  long floorUs() {
    return measured ? floor.us() : ASSUMED_US;
  }

  long queueingUs() {
    return measured ? Math.min(smoothedUs, latestUs) - floor.us() : 0;
  }
}
