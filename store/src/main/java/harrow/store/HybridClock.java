package harrow.store;

import static harrow.protocol.station.Agenda.SECOND;

/**
 * One group's hybrid logical clock (X2). It starts from the wall clock, runs on elapsed time, and
 * jumps past every time that it hears of. So members that have met agree on the time, whatever
 * their wall clocks do afterwards.
 */
final class HybridClock {
  private static final long YEAR_US = 365 * 24 * 3600 * SECOND;

  /** Linux's wall clock spans 292 years, so no two honest ones differ by more. */
  private static final long FOLLOWED_US = 300 * YEAR_US;

  /**
   * No stamp is made beyond this. The bound moves with the wall clock, so whatever an honest node
   * has stamped can be replaced a moment later, and a hostile member cannot use the stamps up.
   */
  private static final long SUCCEEDED_US = 10_000 * YEAR_US;

  private final Storage storage;
  private long leadUs;
  private long lastUs;

  HybridClock(Storage storage) {
    this.storage = storage;
    leadUs = Math.max(0, storage.wallUs()) - storage.nowUs();
  }

  long nowUs() {
    return storage.nowUs() + leadUs;
  }

  long leadUs() {
    return leadUs;
  }

  /** It goes on from an earlier run, and not from the wall clock, which may have been set since. */
  void resume(long timeUs) {
    leadUs = Math.max(timeUs, lastUs) - storage.nowUs();
  }

  void follow(long timeUs) {
    lastUs = Math.max(lastUs, Math.min(timeUs, storage.wallUs() + FOLLOWED_US));
    leadUs = Math.max(leadUs, lastUs - storage.nowUs());
  }

  /** A time after all that it has given or followed. */
  long tick() {
    lastUs = Math.max(nowUs(), lastUs + 1);
    follow(lastUs);
    return lastUs;
  }

  boolean canSucceed(long timeUs) {
    return timeUs < storage.wallUs() + SUCCEEDED_US;
  }
}
