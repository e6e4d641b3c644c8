package harrow.cli.fleet;

/** A clock for ages. It runs on while the machine is suspended, and never runs back. */
final class Stopwatch {
  private static final long LEAST_SLEEP_MS = 1000;

  private long sleptMs;
  private long wallAheadMs = System.currentTimeMillis() - awakeMs();

  synchronized long nowMs() {
    long awakeMs = awakeMs();
    long aheadMs = System.currentTimeMillis() - awakeMs;
    // A wall clock that is set forward passes for a sleep, which only makes things seem older.
    sleptMs += aheadMs - wallAheadMs > LEAST_SLEEP_MS ? aheadMs - wallAheadMs : 0;
    wallAheadMs = aheadMs;
    return awakeMs + sleptMs;
  }

  private static long awakeMs() {
    return System.nanoTime() / 1_000_000;
  }
}
