package harrow.protocol.station;

/**
 * The time, and when the node must next look at its state.
 *
 * <p>Nothing in the protocol sets or cancels a timer. Each part has a {@code poll} that works out
 * afresh what is due, and {@link #due} notes what is not due yet. Polls are a tick apart unless
 * something is urgent, which is what batches messages under load and sends at once when idle (L6).
 */
public final class Agenda {
  public static final long MS = 1_000;
  public static final long SECOND = 1_000 * MS;
  public static final long TICK_US = 8 * MS;

  /** A time after any that will be seen, with room to add to it. */
  public static final long NEVER = Long.MAX_VALUE / 4;

  /** A time before any that will be seen, with room to subtract it. */
  public static final long LONG_AGO = Long.MIN_VALUE / 4;

  private long nowUs;
  private long polledUs = LONG_AGO;
  private long wakeUs;

  public Agenda(long nowUs) {
    this.nowUs = nowUs;
    wakeUs = nowUs;
  }

  public long nowUs() {
    return nowUs;
  }

  /** Whether that time has come. If it has not, there will be a poll when it does. */
  public boolean due(long atUs) {
    if (atUs <= nowUs) {
      return true;
    }
    wakeAt(atUs);
    return false;
  }

  public void wakeAt(long atUs) {
    wakeUs = Math.min(wakeUs, Math.max(atUs, polledUs + TICK_US));
  }

  /** Asks for a poll at the next tick. */
  public void soon() {
    wakeAt(nowUs);
  }

  /** Asks for a poll as soon as the inputs at hand have been taken. */
  public void urgent() {
    wakeUs = Math.min(wakeUs, nowUs);
  }

  /** Moves the clock on, and returns how far it has passed a poll that was asked for. */
  public long moveTo(long timeUs) {
    long lateUs = timeUs - Math.max(wakeUs, nowUs);
    nowUs = Math.max(nowUs, timeUs);
    return Math.max(0, lateUs);
  }

  /** Starts a poll if one is due, forgetting all that was asked for: the poll will ask again. */
  public boolean beginPoll() {
    if (wakeUs > nowUs) {
      return false;
    }
    polledUs = nowUs;
    wakeUs = NEVER;
    return true;
  }

  /** All that was urgent is about to be sent, so the next poll can wait for its tick. */
  public void flushing() {
    wakeUs = Math.max(wakeUs, polledUs + TICK_US);
  }

  public long wakeUs() {
    return wakeUs;
  }
}
