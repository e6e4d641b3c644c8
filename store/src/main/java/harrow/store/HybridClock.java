package harrow.store;

import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;

/**
 * One group's hybrid logical clock (X2). It starts from the wall clock, runs on elapsed time, and
 * jumps past every time that it hears of. So members that have met agree on the time, whatever
 * their wall clocks do afterwards.
 *
 * <p>Until it is <i>settled</i> it is only a newcomer's guess, which gives way to the group's time.
 * Otherwise it would carry one side of a split ahead of the other.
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

  /** New clocks that have met only each other wait this long for a settled one beyond them. */
  private static final long SETTLING_US = 5 * SECOND;

  private final Storage storage;
  private long leadUs;

  /** The last time that it has given, or seen in a record. It never goes back beyond that. */
  private long lastUs;

  private long settledUs = NEVER;
  private boolean hasGoneBack;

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

  void settle() {
    settledUs = Math.min(settledUs, storage.nowUs());
  }

  boolean isSettled() {
    return storage.nowUs() >= settledUs;
  }

  /** Whether the group's time has proved to be behind this node's guess. */
  boolean hasGoneBack() {
    return hasGoneBack;
  }

  /** Another member's clock shows that time. */
  void meet(long timeUs, boolean isTheirsSettled) {
    if (isTheirsSettled && !isSettled()) {
      long guessUs = nowUs();
      resume(bounded(timeUs));
      hasGoneBack = nowUs() < guessUs - SECOND;
      settle();
    } else if (isTheirsSettled || !isSettled()) {
      advanceTo(timeUs);
      settledUs = Math.min(settledUs, storage.nowUs() + SETTLING_US);
    }
  }

  void follow(long timeUs) {
    lastUs = Math.max(lastUs, bounded(timeUs));
    leadUs = Math.max(leadUs, lastUs - storage.nowUs());
  }

  /** The same for a time that no record bears. */
  void advanceTo(long timeUs) {
    leadUs = Math.max(leadUs, bounded(timeUs) - storage.nowUs());
  }

  private long bounded(long timeUs) {
    return Math.clamp(timeUs, 0, Math.max(0, storage.wallUs()) + FOLLOWED_US);
  }

  /** A time after all that it has given or followed. */
  long tick() {
    settle();
    lastUs = Math.max(nowUs(), lastUs + 1);
    follow(lastUs);
    return lastUs;
  }

  boolean canSucceed(long timeUs) {
    return timeUs < storage.wallUs() + SUCCEEDED_US;
  }
}
