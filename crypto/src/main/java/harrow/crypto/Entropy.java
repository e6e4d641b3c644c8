package harrow.crypto;

import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.SplittableRandom;

/** The only source of randomness that Harrow's code sees, so that a simulation can replace it. */
public interface Entropy {
  void fill(byte[] bytes);

  default long nextLong() {
    byte[] bytes = new byte[Long.BYTES];
    fill(bytes);
    return ByteBuffer.wrap(bytes).getLong();
  }

  /** The operating system's generator. */
  static Entropy system() {
    return new SecureRandom()::nextBytes;
  }

  /** The same bytes for the same seed, and so guessable: for simulations and tests only. */
  static Entropy seeded(long seed) {
    return new SplittableRandom(seed).split()::nextBytes;
  }
}
