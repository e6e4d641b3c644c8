package harrow.protocol.station;

import java.util.function.LongSupplier;

/**
 * The time, and when the node must next look at its state.
 *
 * <p>Nothing in the protocol sets or cancels a timer. Each part has a {@code poll} that works out
 * afresh what is due, and {@link #due} notes what is not due yet. A part is polled again when that
 * time comes, or when an input has touched it. An input is acted on at once, unless polls have
 * lately come faster than its {@link BatchClock} allows (L14).
 */
public final class Agenda {
  public static final long MS = 1_000;
  public static final long SECOND = 1_000 * MS;

  /**
   * The longest that a node batches at the lowest {@link Level}. A part that waits for room tries
   * again this often, and after every input.
   */
  public static final long TICK_US = 10 * MS;

  /** A time after any that will be seen, with room to add to it. */
  public static final long NEVER = Long.MAX_VALUE / 4;

  /** A time before any that will be seen, with room to subtract it. */
  public static final long LONG_AGO = Long.MIN_VALUE / 4;

  /** Polls that an idle node has in hand: enough for one message to go out and be confirmed. */
  private static final int SPARE_POLLS = 4;

  /**
   * Any later than this for a poll, and the node was not running. It is less than any queue that
   * counts.
   */
  private static final long PAUSE_US = 4 * TICK_US;

  /** A node that watches its sockets can only sleep for whole milliseconds. */
  private static final long TIMER_US = MS;

  /**
   * While a view changes or a peer is overdue, polls are no further apart than this. It is half of
   * what a step of a roll call takes on a short way between sites.
   */
  public static final long HURRIED_US = 25 * MS;

  final Load load;
  private final BatchClock clock;
  private long nowUs;
  private boolean polling;
  private LongSupplier slipUs = () -> 0;

  /** Two token buckets, each kept as the time at which it next has a token. */
  private long nextPollUs = LONG_AGO;

  private long nextRetryUs = LONG_AGO;
  private long polledUs = LONG_AGO;

  private long askedUs;
  private long askedByPartUs = NEVER;
  private long urgentUs = NEVER;
  private int retries;
  private boolean stirred = true;
  private long resumedUs = LONG_AGO;
  private long pausedUs;
  private long absentUntilUs = LONG_AGO;
  private long longAbsentUntilUs = LONG_AGO;
  private long cameUs = NEVER;
  private long cycleBeganUs = NEVER;

  public Agenda(long nowUs) {
    this.nowUs = nowUs;
    askedUs = nowUs;
    load = new Load(nowUs);
    clock = new BatchClock(load, nowUs);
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

  /** When the last pause ended that was long enough for its peers to give the node up (L7). */
  public long absentUntilUs() {
    return absentUntilUs;
  }

  /** The same for a pause that no peer rides out, whatever stalls it has seen (L9). */
  public long longAbsentUntilUs() {
    return longAbsentUntilUs;
  }

  public Level level() {
    return clock.level();
  }

  /**
   * The same while processor time is short. A node that only batches from thrift counts as idle.
   */
  public Level shortage() {
    return clock.isShort() ? clock.level() : Level.IDLE;
  }

  /** Whether a packet or a frame that is saved is worth a short wait. */
  public boolean isTimeDear() {
    return !load.hasSpareCore() || level() != Level.IDLE;
  }

  /**
   * A group is being polled. Its tree has that longest round trip, and so many members below, of
   * which so many are children.
   */
  public void onGroupTurn(long spanUs, int children, int descendants) {
    clock.onTurn(spanUs, children, descendants);
  }

  /** Whether that time has come. If it has not, there will be a poll when it does. */
  public boolean due(long atUs) {
    if (atUs <= nowUs) {
      return true;
    }
    ask(atUs);
    return false;
  }

  public void wakeAt(long atUs) {
    if (polling && atUs <= nowUs) {
      soon();
    } else {
      ask(atUs);
    }
  }

  /**
   * After an input, asks for a poll that includes the services. Within a poll, asks to try again:
   * after the next input, and within a tick.
   */
  public void soon() {
    if (polling) {
      retries++;
      ask(Math.max(nextRetryUs, nowUs + MS));
    } else {
      stirred = true;
      ask(nowUs);
    }
  }

  /** A link or a group has work for the next poll, or for the end of the one under way. */
  public void output() {
    if (!polling) {
      ask(nowUs);
    }
  }

  /** The same, but as soon as the inputs at hand have been taken, however busy the node is. */
  public void urgent() {
    stirred = true;
    urgentUs = Math.min(urgentUs, nowUs);
  }

  /** A datagram has come, which may make room for a part that waits to try again. */
  public void onInput() {
    if (retries > 0) {
      ask(nowUs);
    }
  }

  private void ask(long atUs) {
    askedUs = Math.min(askedUs, atUs);
    askedByPartUs = Math.min(askedByPartUs, atUs);
  }

  /** Begins the turn of a link, a group or the services. Turns do not nest. */
  public void beginTurn() {
    askedByPartUs = NEVER;
  }

  /** When the part whose turn it is has asked to be polled again. */
  public long turnDueUs() {
    return askedByPartUs;
  }

  /** How often a part has asked in this poll to try again. */
  public int retries() {
    return retries;
  }

  /**
   * Whether {@link #soon} or {@link #urgent} has asked for the services since this was last called.
   */
  public boolean takeStir() {
    boolean was = stirred;
    stirred = false;
    return was;
  }

  /** Moves the clock on, and notes how far it has passed a poll that was asked for. */
  public void moveTo(long timeUs) {
    if (timeUs <= nowUs) {
      return;
    }
    long wakeUs = wakeUs();
    long lateUs = timeUs - Math.max(wakeUs, nowUs);
    nowUs = timeUs;
    cycleBeganUs = cycleBeganUs();
    waited(timeUs, lateUs - (wakeUs == nextPollUs || lateUs > PAUSE_US ? 0 : TIMER_US));
  }

  /** When the first input came that no poll has followed yet, unless the node has slept since. */
  public long cycleBeganUs() {
    return Math.min(cycleBeganUs, nowUs);
  }

  /** L20: the cycle under way has lasted so long that the node is as starved as can be said. */
  public void onOverrun() {
    clock.onOverrun();
  }

  /** L20: whether the node has lately been badly starved for seconds on end. */
  public boolean isChronicallyStarved() {
    return clock.isChronicallyStarved();
  }

  /** The same, and it still is. */
  public boolean staysStarved() {
    return clock.staysStarved();
  }

  /** The node had been at work for so long at that time. */
  public void heldUp(long timeUs, long byUs) {
    cycleBeganUs = NEVER;
    load.onWork(timeUs, byUs);
    notePause(timeUs, byUs);
  }

  /** An input or a poll had waited for so long at that time. */
  public void waited(long timeUs, long forUs) {
    // Until its next poll the node was resting by choice.
    load.onWait(timeUs, Math.min(forUs, timeUs - nextPollUs));
    notePause(timeUs, forUs);
  }

  private void notePause(long timeUs, long byUs) {
    if (byUs > PAUSE_US) {
      resumedUs = Math.max(nowUs, timeUs);
      pausedUs = byUs;
    }
    // L20: a node that has told its peers of unbounded cycles is given longer.
    if (byUs > Promised.FADE_US && (byUs > Promised.DEEPEST_QUEUE_US || level() != Level.OVERRUN)) {
      absentUntilUs = resumedUs;
      longAbsentUntilUs = byUs > Promised.DEEPEST_QUEUE_US ? resumedUs : longAbsentUntilUs;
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
    polling = true;
    polledUs = nowUs;
    clock.onPoll(nowUs);
    nextPollUs = clock.align(spendToken(nextPollUs, clock.intervalUs()));
    nextRetryUs = spendToken(nextRetryUs, TICK_US);
    askedUs = NEVER;
    retries = 0;
    return true;
  }

  private long spendToken(long nextUs, long intervalUs) {
    return Math.clamp(nextUs, nowUs - SPARE_POLLS * Math.min(intervalUs, TICK_US), nowUs)
        + intervalUs;
  }

  /**
   * All output has been sent.
   *
   * @param uplinkIsLimited if so, each packet's header costs more than a tick's wait does
   */
  public void endPoll(boolean uplinkIsLimited) {
    polling = false;
    urgentUs = cycleBeganUs = NEVER;
    clock.setUplinkLimited(uplinkIsLimited);
  }

  public long wakeUs() {
    return Math.min(urgentUs, Math.max(askedUs, nextPollUs));
  }

  /** A link is in doubt, so the next poll must not wait for a long interval. */
  public void hurry() {
    nextPollUs = Math.min(nextPollUs, polledUs + HURRIED_US);
  }

  /**
   * Until when inputs may be left unread. If urgent ones are likely, only a node that is short of
   * processor time rests at all.
   */
  public long restsUntilUs(boolean expectsUrgent) {
    if (!expectsUrgent) {
      return nextPollUs;
    }
    return clock.isShort() ? Math.min(nextPollUs, polledUs + HURRIED_US) : LONG_AGO;
  }

  public void takeSlipFrom(LongSupplier measuredUs) {
    slipUs = measuredUs;
  }

  /** O17: how far this node's clock and its peers' have so far been seen to slip apart. */
  public long slipUs() {
    return slipUs.getAsLong();
  }
}
