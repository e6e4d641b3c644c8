package harrow.protocol.link;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;

/** A link's round trip, smoothed as in RFC 6298, and how much of it is time spent in queues. */
final class RoundTrip {
  private static final long ASSUMED_US = 300 * MS;
  private static final long MAX_US = 3 * SECOND;
  private static final long NEAR_US = 15 * MS;
  private static final long MAX_RISE_US = 150 * MS;

  /** The floor is forgotten after two of these, so that a slower route is not taken for a queue. */
  private static final long FLOOR_LIFE_US = 4 * SECOND;

  private boolean measured;
  private long smoothedUs = ASSUMED_US;
  private long variationUs;
  private long latestUs;
  private long floorUs;
  private long nextFloorUs;
  private long floorSinceUs;

  void sample(long nowUs, long sampleUs) {
    // A pause at either end looks like one huge round trip, and must not slow the next verdict.
    latestUs =
        Math.clamp(sampleUs, 0, measured ? Math.min(MAX_US, longUs() + MAX_RISE_US) : MAX_US);
    if (!measured) {
      measured = true;
      smoothedUs = floorUs = nextFloorUs = latestUs;
      variationUs = latestUs / 8;
      floorSinceUs = nowUs;
      return;
    }
    variationUs += (Math.abs(latestUs - smoothedUs) - variationUs) / 4;
    smoothedUs += (latestUs - smoothedUs) / (latestUs < smoothedUs / 2 ? 2 : 8);
    if (nowUs - floorSinceUs > FLOOR_LIFE_US) {
      floorUs = nextFloorUs;
      nextFloorUs = latestUs;
      floorSinceUs = nowUs;
    }
    floorUs = Math.min(floorUs, latestUs);
    nextFloorUs = Math.min(nextFloorUs, latestUs);
  }

  /** Whether the way is too long for a local network, and so may pass through a thin uplink. */
  boolean isFar() {
    return floorUs() >= NEAR_US;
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
    return measured ? floorUs : ASSUMED_US;
  }

  long queueingUs() {
    return measured ? Math.min(smoothedUs, latestUs) - floorUs : 0;
  }
}
