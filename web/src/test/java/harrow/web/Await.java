package harrow.web;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.function.Supplier;

final class Await {
  /** Only keeps a broken test from hanging; no test measures speed. */
  private static final Duration PATIENCE = Duration.ofSeconds(90);

  private Await() {}

  static <T> T until(String what, Supplier<T> look, Predicate<T> isRight) {
    long endNs = System.nanoTime() + PATIENCE.toNanos();
    for (T seen = look.get(); ; seen = look.get()) {
      if (isRight.test(seen)) {
        return seen;
      }
      if (System.nanoTime() > endNs) {
        throw new AssertionError("never saw " + what + " in:\n" + seen);
      }
      LockSupport.parkNanos(30_000_000);
    }
  }
}
