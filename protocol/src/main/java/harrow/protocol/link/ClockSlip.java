package harrow.protocol.link;

import static harrow.protocol.station.Agenda.MS;

import harrow.protocol.station.Promised;

/**
 * Adds up how far this node's clock has slipped against its peers', as when a hypervisor stops a
 * machine and its clock together (O17). It cannot tell whose clock it was, so it counts either way.
 */
final class ClockSlip {
  /** A node reads its clock once for a whole batch of packets, so a stamp may be this stale. */
  private static final long TOLERANCE_US = 100 * MS;

  private long totalUs;

  /** It only grows. Over any period it grows by at least what any one link has shown. */
  long totalUs() {
    return totalUs;
  }

  /** The offset of one peer's clock. As in NTP, each round trip bounds it on both sides. */
  final class Offset {
    private boolean known;
    private int stamps;
    private long movedUs;
    private long totalSeenUs;

    /**
     * @param most our stamp at the echo's arrival less the peer's, which is the offset if the way
     *     back took no time
     */
    void onEcho(long nowUs, int most, long roundTripUs) {
      if (!known) {
        known = true;
        stamps = most - (int) (roundTripUs / 2 / Header.STAMP_UNIT_US);
        movedUs = nowUs;
      }
      long mostUs = (long) Header.between(stamps, most) * Header.STAMP_UNIT_US;
      long stepUs =
          Math.clamp(0L, mostUs - Math.max(0, roundTripUs) - TOLERANCE_US, mostUs + TOLERANCE_US);
      // Steps of a stamp or two are rounding, and would add up.
      if (Math.abs(stepUs) > 10 * MS) {
        long driftUs = (nowUs - movedUs) / Promised.CLOCK_DRIFT;
        totalUs = Math.max(totalUs, totalSeenUs + Math.abs(stepUs) - driftUs);
        stamps += (int) (stepUs / Header.STAMP_UNIT_US);
        movedUs = nowUs;
      }
      totalSeenUs = totalUs;
    }
  }
}
