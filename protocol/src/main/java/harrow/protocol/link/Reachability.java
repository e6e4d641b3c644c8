package harrow.protocol.link;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.api.Status;
import harrow.protocol.station.Promised;

/** What a link's probes, and the answers to them, say of its peer (L6, L7). */
final class Reachability {
  /** Groups share a probe that is this recent. It is less than it takes to suspect a link. */
  private static final long SAME_PROBE_US = Promised.FADE_US / 5;

  /** A link is up, for people, if it has answered within the longest heartbeat. */
  private static final long LIVELY_US = Promised.SPLIT_US - SECOND;

  /** Only a verdict leads into the last two, and only an answer or a handshake leads out. */
  enum State {
    /** No probe awaits an answer. A link that has never been tried is here too. */
    SETTLED,
    /** A probe has gone out, and nothing that was sent since then has been answered. */
    PROBING,
    /** The peer has been given up, and no probe awaits an answer. */
    DOWN,
    /** The peer has been given up, and a probe awaits an answer. */
    RETRYING
  }

  private State state = State.SETTLED;

  /** When we sent the newest packet or dial that the peer has answered, and when that came. */
  private long confirmedUs = LONG_AGO;

  private long answeredUs = LONG_AGO;
  private long probedUs = LONG_AGO;
  private long firstUnansweredUs = LONG_AGO;
  private long unheardUs = LONG_AGO;
  private long inTouchSinceUs = LONG_AGO;
  private long returnedUs = LONG_AGO;

  /** When the outage began for which this run of the peer was last given up. */
  private long downSinceUs = LONG_AGO;

  void onProbeSent(long nowUs) {
    probedUs = nowUs;
    if (!awaitsAnswer() || confirmedUs >= firstUnansweredUs) {
      firstUnansweredUs = nowUs;
    }
    expectAnswer();
  }

  /** The next answer is news, as if a probe had asked for it. */
  void expectAnswer() {
    state = isDown() ? State.RETRYING : State.PROBING;
  }

  /** The peer has answered what was sent at that time. {@link #settle} must follow. */
  void onAnswer(long nowUs, long sentUs) {
    boolean returns =
        isDown()
            || (probedUs > confirmedUs
                && nowUs - Math.max(firstUnansweredUs, answeredUs) >= LIVELY_US);
    returnedUs = returns ? nowUs : returnedUs;
    boolean wasCut =
        probedUs > confirmedUs
            && sentUs - Math.max(firstUnansweredUs, confirmedUs) > Promised.FADE_US + SAME_PROBE_US;
    inTouchSinceUs = hasAnsweredLately(nowUs) && !wasCut ? inTouchSinceUs : nowUs;
    confirmedUs = Math.max(confirmedUs, sentUs);
    answeredUs = nowUs;
  }

  /** Moves to the state that an answer leads to, and returns whether that answer was news. */
  boolean settle() {
    if (state == State.SETTLED) {
      return false;
    }
    state = confirmedUs < probedUs ? State.PROBING : State.SETTLED;
    return true;
  }

  /** A verdict on a peer that has been silent since then. A repeated one keeps the first time. */
  void giveUp(long silentSinceUs) {
    downSinceUs = isDown() ? downSinceUs : silentSinceUs;
    state = awaitsAnswer() ? State.RETRYING : State.DOWN;
  }

  /** The silence was no outage of the network: the peer has restarted, or has been revoked. */
  void forgetOutage() {
    downSinceUs = LONG_AGO;
  }

  /** S5: its dials arrive, and it takes no notice of our answers. Only status reads this. */
  void onUnheard(long nowUs) {
    unheardUs = nowUs;
  }

  boolean isDown() {
    return state == State.DOWN || state == State.RETRYING;
  }

  boolean awaitsAnswer() {
    return state == State.PROBING || state == State.RETRYING;
  }

  /** Whether a probe has gone out that serves for one that is asked for at that time. */
  boolean wasProbedFor(long askedUs) {
    return probedUs >= askedUs - SAME_PROBE_US;
  }

  boolean mayProbeAgain(long nowUs) {
    return nowUs - probedUs >= SAME_PROBE_US;
  }

  boolean hasAnswered(long sinceUs) {
    return !isDown() && confirmedUs >= sinceUs - SAME_PROBE_US;
  }

  boolean hasAnsweredLately(long nowUs) {
    return !isDown() && nowUs - answeredUs < LIVELY_US;
  }

  long confirmedUs() {
    return confirmedUs;
  }

  long answeredUs() {
    return answeredUs;
  }

  long inTouchSinceUs() {
    return inTouchSinceUs;
  }

  long returnedUs() {
    return returnedUs;
  }

  long probedUs() {
    return probedUs;
  }

  long firstUnansweredUs() {
    return firstUnansweredUs;
  }

  long downSinceUs() {
    return downSinceUs;
  }

  /** What people are told of a peer whose last packet came at {@code packetUs}. */
  Status.Reach reach(long nowUs, long packetUs, long roundTripUs, boolean lively) {
    if (isDown() || (awaitsAnswer() && nowUs - firstUnansweredUs > SECOND + roundTripUs)) {
      long heardUs = Math.max(packetUs, unheardUs);
      boolean deaf = nowUs - heardUs < LIVELY_US && heardUs > confirmedUs + SECOND;
      return deaf ? Status.Reach.ONE_WAY : Status.Reach.NO_ANSWER;
    }
    return lively ? Status.Reach.UP : awaitsAnswer() ? Status.Reach.PROBING : Status.Reach.IDLE;
  }
}
