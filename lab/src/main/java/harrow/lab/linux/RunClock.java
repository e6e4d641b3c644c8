package harrow.lab.linux;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.locks.LockSupport;

/** Microseconds since the run started. It is steady, whatever happens to the wall clock. */
public final class RunClock {
  private static volatile long originNs = System.nanoTime();

  private RunClock() {}

  /** For a run whose start is agreed with other machines. Call it before any reading. */
  public static void countFrom(Instant start) {
    originNs = System.nanoTime() + ChronoUnit.NANOS.between(Instant.now(), start);
  }

  public static long nowUs() {
    return (System.nanoTime() - originNs) / 1000;
  }

  public static void sleepUntil(long timeUs) {
    for (long leftUs = timeUs - nowUs(); leftUs > 0; leftUs = timeUs - nowUs()) {
      LockSupport.parkNanos(leftUs * 1000);
    }
  }
}
