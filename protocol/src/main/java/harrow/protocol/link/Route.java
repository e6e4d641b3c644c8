package harrow.protocol.link;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;

/**
 * Tells a slower route from a queue (L16). A queue rises and falls, and is seldom the same both
 * ways. A longer way is as much longer out as back, and as steady as the link was before.
 */
final class Route {
  private static final long STEADY_US = 600 * MS;
  private static final int STEADY_SAMPLES = 4;
  private static final long TOLERANCE_US = 6 * MS;

  /** What looked like a slower route may have been a queue, and the next would be taken for it. */
  private static final long MEMORY_US = 30 * SECOND;

  private long slowRouteUs;
  private long leftSlowRouteUs;
  private long toleranceUs = TOLERANCE_US;
  private long sinceUs = NEVER;
  private long leastUs;
  private long mostUs;
  private int samples;

  /**
   * Takes how far a round trip was above the floor, and how much of that was on the way back.
   * Returns whether the floor is that of a route which is gone.
   */
  boolean hasLengthened(long nowUs, long excessUs, long backUs) {
    if (excessUs < Window.QUEUE_FORMING_US) {
      toleranceUs += (TOLERANCE_US + 2 * Math.max(0, excessUs) - toleranceUs) / 8;
    }
    long allowedUs = Math.max(toleranceUs, excessUs / 10);
    if (excessUs < Window.QUEUE_FORMING_US || Math.abs(2 * backUs - excessUs) > allowedUs) {
      sinceUs = NEVER;
      return false;
    }
    leastUs = Math.min(leastUs, excessUs);
    mostUs = Math.max(mostUs, excessUs);
    if (sinceUs == NEVER || mostUs - leastUs > allowedUs) {
      sinceUs = nowUs;
      leastUs = mostUs = excessUs;
      samples = 0;
    }
    return ++samples >= STEADY_SAMPLES && nowUs - sinceUs >= STEADY_US;
  }

  /**
   * Takes a round trip, with the floor and when that began to be measured. Returns whether the link
   * is back on a slow route that it lately left, which needs no waiting to be recognised.
   */
  boolean hasFlippedBack(long nowUs, long sampleUs, long floorUs, long measuredUs) {
    if (floorUs >= Link.VERY_FAR_US && 3 * sampleUs < 2 * floorUs && nowUs - measuredUs > SECOND) {
      // The first to be quicker may have gone out by the old route, and come back by the new.
      slowRouteUs = Math.max(slowRouteUs, floorUs);
      leftSlowRouteUs = nowUs;
      return false;
    }
    if (nowUs - leftSlowRouteUs > MEMORY_US) {
      slowRouteUs = 0;
    }
    return 2 * floorUs < slowRouteUs && Math.abs(sampleUs - slowRouteUs) < slowRouteUs / 4;
  }
}
