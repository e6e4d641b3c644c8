package harrow.lab.sim;

import java.util.SplittableRandom;

/** Spells of standing still, at random times and of random lengths. Time must not go back. */
final class Spells {
  private final SplittableRandom dice;
  private final long meanGapUs;
  private final long longestUs;
  private long startUs;
  private long endUs;

  /** With a gap of 0 there are none. */
  Spells(SplittableRandom dice, long meanGapUs, long longestUs) {
    this.dice = dice;
    this.meanGapUs = meanGapUs;
    this.longestUs = longestUs;
  }

  /** The earliest time, from now on, that is outside a spell. */
  long overUs(long nowUs) {
    while (meanGapUs > 0 && endUs <= nowUs) {
      startUs = endUs + 1 + (long) (-StrictMath.log(1 - dice.nextDouble()) * meanGapUs);
      endUs = startUs + dice.nextLong(longestUs + 1);
    }
    return startUs <= nowUs ? Math.max(nowUs, endUs) : nowUs;
  }
}
