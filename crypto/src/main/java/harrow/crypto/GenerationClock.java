package harrow.crypto;

import static harrow.crypto.Credential.BLOCK;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.locks.LockSupport;

/**
 * Turns the time into a generation, as for a DNS zone's serial. Copies of an authority share
 * nothing else that could order what they sign. See journal/restored-authorities.md.
 *
 * <p>Nine digits cannot count tenths of a second for decades. So, like a floating-point number, it
 * has a fixed relative precision: a block lasts about a millionth of the authority's age.
 */
record GenerationClock(Instant born) {
  /** For an authority that does not know its age. None that is older has used this clock. */
  static final GenerationClock OF_UNKNOWN_AGE =
      new GenerationClock(Instant.parse("2027-01-01T00:00:00Z"));

  /** A clock that shows an earlier time was never set. */
  private static final Instant EARLIEST = Instant.parse("2025-01-01T00:00:00Z");

  /** Beyond all that earlier versions took from their clocks. */
  private static final int FIRST_BLOCK = 250_000;

  /** It comes after 40 years, and leaves room to go on by counting. */
  private static final int LAST_BLOCK = 8_800_000;

  private static final double PRECISION = 800_000;

  /** Less than a command takes. */
  private static final double SHORTEST_BLOCK_MS = 100;

  private static final Duration LONGEST_WAIT = Duration.ofSeconds(2);
  private static final Duration WAIT_STEP = Duration.ofMillis(10);

  static GenerationClock startedAt(Instant now) {
    return now.isBefore(EARLIEST) ? OF_UNKNOWN_AGE : new GenerationClock(now);
  }

  /** The first generation of the block of that time. */
  int generationAt(Instant time) {
    double ticks = Math.max(0, Duration.between(born, time).toMillis() / SHORTEST_BLOCK_MS);
    double blocks = ticks < PRECISION ? ticks : PRECISION * (1 + Math.log(ticks / PRECISION));
    return (int) Math.min(FIRST_BLOCK + blocks, LAST_BLOCK) * BLOCK;
  }

  /** Waits for a block that no earlier command can have had, if one is near, and gives its time. */
  Instant awaitFreshBlock(Instant now) {
    Instant fresh = now;
    if (generationAt(now.plus(LONGEST_WAIT)) > generationAt(now)) {
      long startNs = System.nanoTime();
      while (generationAt(fresh) == generationAt(now)) {
        LockSupport.parkNanos(WAIT_STEP.toNanos());
        fresh = now.plusNanos(System.nanoTime() - startNs);
      }
    }
    return fresh;
  }
}
