package harrow.protocol.session;

import harrow.crypto.Entropy;

/**
 * Picks about a set number of arrivals a second, giving each the same chance. A token bucket would
 * not do: a steady flood takes every token at the instant that it appears.
 */
final class Lottery {
  private static final long ROUND_US = 100_000;

  private final long prizes;
  private final Entropy entropy;
  private long round;
  private long entrants;
  private long lastEntrants;

  Lottery(int perSecond, Entropy entropy) {
    this.prizes = perSecond * ROUND_US / 1_000_000;
    this.entropy = entropy;
  }

  boolean wins(long nowUs) {
    long current = Math.floorDiv(nowUs, ROUND_US);
    if (current != round) {
      lastEntrants = current == round + 1 ? entrants : 0;
      entrants = 0;
      round = current;
    }
    long expected = Math.max(++entrants, lastEntrants);
    return expected <= prizes || Math.floorMod(entropy.nextLong(), expected) < prizes;
  }
}
