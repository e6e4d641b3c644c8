package harrow.protocol.overlay;

import static harrow.protocol.station.Agenda.LONG_AGO;

import harrow.protocol.roster.Shape;
import harrow.protocol.station.Promised;

/**
 * Whether a root's site should feed only the group's <em>hub</em>, a much larger site, and leave
 * the other sites to that (T18). The root decides, by the mean loads of the two sites' forwarders.
 */
final class Hub {
  /** A further level between sites costs a round trip, which only a machine this full is worth. */
  private static final int FULL_PERCENT = 85;

  /** Below this the root's site could take the copies back, and still not be full. */
  private static final int ROOMY_PERCENT = 60;

  /** The move itself shifts about half of this from one site to the other. */
  private static final int OVERSHOOT_PERCENT = 10;

  /** A split takes senders away, and its heal brings them back all at once. */
  private static final long HOLD_US = 3 * Promised.HEAL_US;

  /** Until its head has said, it is taken to have no room. */
  private int percent = 100;

  private long neededUs = LONG_AGO;

  /** Whether the hub's head must tell a root how busy it is, if the root's site is so busy. */
  static boolean isOfInterest(int rootsPercent) {
    return rootsPercent > Shape.FULL_PERCENT;
  }

  void onWord(int hubsPercent) {
    percent = hubsPercent;
  }

  /** Whether it should be used from now on, by a root whose own site is so busy. */
  boolean isWanted(long nowUs, boolean isUsed, int ownPercent) {
    if (ownPercent > (isUsed ? ROOMY_PERCENT : FULL_PERCENT)) {
      neededUs = nowUs;
    }
    return isUsed
        ? nowUs - neededUs < HOLD_US
            && percent <= Math.max(ownPercent + OVERSHOOT_PERCENT, Shape.FULL_PERCENT)
        : ownPercent > FULL_PERCENT && percent < ownPercent;
  }
}
