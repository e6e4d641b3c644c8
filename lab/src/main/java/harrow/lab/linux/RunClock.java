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

  /**
   * The first tick at or after a time. All the lab's threads on a machine count ticks from the same
   * instant, so that they wake it together. Other machines count from other instants.
   */
  public static long tickAt(long timeUs, long tickUs) {
    return timeUs + Math.floorMod(-(timeUs + originNs / 1000), tickUs);
  }

  /** The first tick that is still to come. */
  public static long nextTick(long tickUs) {
    return tickAt(nowUs() + 1, tickUs);
  }

  public static void sleepUntil(long timeUs) {
    for (long leftUs = timeUs - nowUs(); leftUs > 0; leftUs = timeUs - nowUs()) {
      LockSupport.parkNanos(leftUs * 1000);
    }
  }
}
