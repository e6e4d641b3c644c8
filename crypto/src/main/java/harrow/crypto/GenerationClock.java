package harrow.crypto;

import static harrow.crypto.Credential.BLOCK;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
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

  private static final byte[] MARK = "born:".getBytes(StandardCharsets.US_ASCII);

  /** Beyond all that earlier versions took from their clocks. */
  private static final int FIRST_BLOCK = 250_000;

  /** It comes after 40 years, and leaves room to go on by counting. */
  private static final int LAST_BLOCK = 8_800_000;

  private static final double PRECISION = 800_000;

  /** Less than a command takes. */
  private static final double SHORTEST_BLOCK_MS = 100;

  private static final Duration LONGEST_WAIT = Duration.ofSeconds(2);
  private static final Duration WAIT_STEP = Duration.ofMillis(10);

  /**
   * A new authority's seed. It begins with the time, since the key is the one thing that every copy
   * has. That leaves 184 random bits, for a key whose strength is 128.
   */
  static Secret seedBornAt(Instant now, Entropy entropy) {
    byte[] seed = new byte[Secret.BYTES];
    entropy.fill(seed);
    if (now.isAfter(EARLIEST)) {
      ByteBuffer.wrap(seed).put(MARK).putInt((int) now.getEpochSecond());
    }
    return new Secret(seed);
  }

  static GenerationClock of(Secret seed) {
    byte[] whole = seed.bytes();
    ByteBuffer bytes = ByteBuffer.wrap(Arrays.copyOf(whole, MARK.length + Integer.BYTES));
    Arrays.fill(whole, (byte) 0);
    return bytes.slice(0, MARK.length).equals(ByteBuffer.wrap(MARK))
        ? new GenerationClock(
            Instant.ofEpochSecond(Integer.toUnsignedLong(bytes.getInt(MARK.length))))
        : OF_UNKNOWN_AGE;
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
      while (generationAt(fresh) == generationAt(now)) {
        LockSupport.parkNanos(WAIT_STEP.toNanos());
        fresh = fresh.plus(WAIT_STEP);
      }
    }
    return fresh;
  }
}
