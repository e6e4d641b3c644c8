package harrow.lab.sim;

import java.util.SplittableRandom;
import java.util.function.BiConsumer;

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
    if (meanGapUs > 0) {
      next();
    }
  }

  /** The earliest time, from now on, that is outside a spell. */
  long overUs(long nowUs) {
    while (meanGapUs > 0 && endUs <= nowUs) {
      next();
    }
    return startUs <= nowUs ? Math.max(nowUs, endUs) : nowUs;
  }

  /** Goes through all the spells that start before this time, giving the start and end of each. */
  void forEachBefore(long timeUs, BiConsumer<Long, Long> action) {
    while (startsBy(timeUs - 1)) {
      action.accept(startUs, endUs);
      next();
    }
  }

  /** Whether the spell in hand starts at this time or before. */
  boolean startsBy(long timeUs) {
    return meanGapUs > 0 && startUs <= timeUs;
  }

  long startUs() {
    return startUs;
  }

  /** Returns the length of the spell in hand, and goes on to the next. */
  long take() {
    long lengthUs = endUs - startUs;
    next();
    return lengthUs;
  }

  private void next() {
    startUs = endUs + 1 + (long) (-StrictMath.log(1 - dice.nextDouble()) * meanGapUs);
    endUs = startUs + dice.nextLong(longestUs + 1);
  }
}
