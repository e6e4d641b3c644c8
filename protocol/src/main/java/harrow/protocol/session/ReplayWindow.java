package harrow.protocol.session;

import harrow.protocol.api.Invariant;

/** Which recent counters have been seen: a ring of bits, as in RFC 6479. */
final class ReplayWindow {
  private static final int WORDS = 32;

  /** A packet overtaken by this many, or more, is taken for a replay. */
  static final int SPAN = (WORDS - 1) * Long.SIZE;

  private final long[] seen = new long[WORDS];
  private long highest;

  boolean fresh(long counter) {
    return counter > highest
        || (highest - counter < SPAN && (seen[word(counter)] & 1L << counter) == 0);
  }

  /**
   * Only for a fresh counter whose packet was authentic. Returns how many it skips, or -1 if it is
   * late.
   */
  int mark(long counter) {
    Invariant.check(fresh(counter), "no packet is accepted twice");
    int skipped = Math.clamp(counter - highest - 1, -1, SPAN);
    if (counter > highest) {
      long passed = Math.min(WORDS, counter / Long.SIZE - highest / Long.SIZE);
      for (int i = 1; i <= passed; i++) {
        seen[(word(highest) + i) % WORDS] = 0;
      }
      highest = counter;
    }
    seen[word(counter)] |= 1L << counter;
    return skipped;
  }

  private static int word(long counter) {
    return (int) (counter / Long.SIZE % WORDS);
  }
}
