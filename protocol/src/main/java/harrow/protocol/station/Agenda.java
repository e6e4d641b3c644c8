package harrow.protocol.station;

/**
 * The time, and when the node must next look at its state.
 *
 * <p>Nothing in the protocol sets or cancels a timer. Each part has a {@code poll} that works out
 * afresh what is due, and {@link #due} notes what is not due yet. Unless something is urgent, polls
 * come a tick apart on average, which batches messages under load and sends at once when idle
 * (L14).
 */
public final class Agenda {
  public static final long MS = 1_000;
  public static final long SECOND = 1_000 * MS;
  public static final long TICK_US = 10 * MS;

  /** A time after any that will be seen, with room to add to it. */
  public static final long NEVER = Long.MAX_VALUE / 4;

  /** A time before any that will be seen, with room to subtract it. */
  public static final long LONG_AGO = Long.MIN_VALUE / 4;

  /** Ticks that an idle node has in hand: enough for one message to go out and be confirmed. */
  private static final int SPARE_TICKS = 4;

  /**
   * Any later than this for a poll, and the node was not running. It is less than any queue that
   * counts.
   */
  private static final long PAUSE_US = 4 * TICK_US;

  private static final long PACKET_US = 400;

  final Load load;
  private final Pressure pressure;
  private long nowUs;
  private long nextTickUs = LONG_AGO;
  private long ticksSpentUntilUs = LONG_AGO;
  private long askedUs;
  private long overdueUs;
  private long resumedUs = LONG_AGO;
  private long pausedUs;
  private long cameUs = NEVER;
  private long outputUs = NEVER;

  public Agenda(long nowUs) {
    this.nowUs = nowUs;
    askedUs = nowUs;
    load = new Load(nowUs);
    pressure = new Pressure(nowUs);
  }

  public long nowUs() {
    return nowUs;
  }

  /** When the node last ran again after a pause. */
  public long resumedUs() {
    return resumedUs;
  }

  /** How long that pause was. */
  public long pausedUs() {
    return pausedUs;
  }

  /** From 0 to {@link Pressure#MAX_LEVEL} (L14). */
  public int pressure() {
    return pressure.level();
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
    askedUs = Math.min(askedUs, Math.max(atUs, nextTickUs));
  }

  /** Asks for a poll at the next tick. */
  public void soon() {
    wakeAt(nowUs);
  }

  /** There is something to send at the next tick, or at the end of the poll under way. */
  public void output() {
    outputUs = Math.min(outputUs, Math.max(nowUs, nextTickUs));
  }

  /** The same, but as soon as the inputs at hand have been taken. */
  public void urgent() {
    outputUs = Math.min(outputUs, nowUs);
  }

  /** A node that sends very many packets in a poll rests longer, and so sends fuller ones. */
  public void restAfter(long packets) {
    long extraUs = Math.clamp(packets * PACKET_US - tickUs(), 0, TICK_US);
    ticksSpentUntilUs += extraUs;
    nextTickUs = Math.max(nextTickUs, ticksSpentUntilUs);
    askedUs = Math.max(askedUs, nextTickUs);
    outputUs = Math.max(outputUs, nextTickUs);
  }

  /** All output is about to be sent. */
  public void flushing() {
    outputUs = NEVER;
  }

  /** Sets aside what has been asked for so far, to learn what one part asks for by itself. */
  public long setAside() {
    long earlierUs = askedUs;
    askedUs = NEVER;
    return earlierUs;
  }

  /** Takes back what was set aside, and returns what was asked for since. */
  public long takeBack(long earlierUs) {
    long sinceUs = askedUs;
    askedUs = Math.min(askedUs, earlierUs);
    return sinceUs;
  }

  /** Moves the clock on, and notes how far it has passed a poll that was asked for. */
  public void moveTo(long timeUs) {
    long lateUs = timeUs - Math.max(wakeUs(), nowUs);
    nowUs = Math.max(nowUs, timeUs);
    overdueUs += Math.max(0, lateUs);
    heldUp(nowUs, lateUs);
  }

  /** The node was late by that much at that time, whether or not a poll was due. */
  public void heldUp(long timeUs, long byUs) {
    load.onBusy(timeUs, byUs);
    if (byUs > PAUSE_US) {
      resumedUs = Math.max(nowUs, timeUs);
      pausedUs = byUs;
    }
  }

  /** The datagram in hand reached the socket at that time, or never if there is none. */
  public void cameAt(long timeUs) {
    cameUs = timeUs;
  }

  /** How long the datagram in hand is known to have waited in the socket. */
  public long waitUs() {
    return Math.max(0, nowUs - cameUs);
  }

  /** Starts a poll if one is due, forgetting all that was asked for: the poll will ask again. */
  public boolean beginPoll() {
    if (wakeUs() > nowUs) {
      return false;
    }
    pressure.polled(nowUs, overdueUs);
    overdueUs = 0;
    long spentUs = Math.clamp(ticksSpentUntilUs, nowUs - SPARE_TICKS * TICK_US, nowUs);
    ticksSpentUntilUs = spentUs + tickUs();
    nextTickUs = Math.max(ticksSpentUntilUs, nowUs + MS);
    askedUs = NEVER;
    return true;
  }

  private long tickUs() {
    return TICK_US + Pressure.restUs(pressure.level());
  }

  public long wakeUs() {
    return Math.min(askedUs, outputUs);
  }

  /** Whether a poll is due at the next tick, and none but an urgent one can come before it. */
  public boolean isTicking() {
    return wakeUs() <= nextTickUs;
  }
}
