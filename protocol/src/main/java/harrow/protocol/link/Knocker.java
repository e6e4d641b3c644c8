package harrow.protocol.link;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.MS;

/**
 * A link's knocks: single questions, which a search asks of a peer that nothing may be watching.
 */
final class Knocker {
  private static final long GAP_US = 40 * MS;
  private static final long MAX_GAP_US = 240 * MS;

  /** Groups share a knock that is this recent. It is less than it takes to doubt a link. */
  private static final long SAME_KNOCK_US = 130 * MS;

  /** A little more than a near heartbeat. */
  private static final long FRESH_US = 350 * MS;

  private static final long IGNORED_US = 1000 * MS;

  private final RoundTrip roundTrip;
  private long knockedUs = LONG_AGO;
  private long firstUnheardUs = LONG_AGO;
  private long dialledUs = LONG_AGO;
  private long shookUs = LONG_AGO;
  private boolean waiting;

  Knocker(RoundTrip roundTrip) {
    this.roundTrip = roundTrip;
  }

  /** Whether the last knock has had its chance. */
  boolean isReady(long nowUs) {
    long gapUs = waiting ? Math.min(MAX_GAP_US, roundTrip.longUs() + GAP_US) : GAP_US;
    return nowUs - knockedUs >= gapUs;
  }

  void knocked(long nowUs, long echoedUs) {
    if (wasHeard(firstUnheardUs, echoedUs)) {
      firstUnheardUs = nowUs;
    }
    knockedUs = nowUs;
    waiting = true;
  }

  /** Lets the next knock go, however recent the last. */
  void hurry() {
    knockedUs = LONG_AGO;
  }

  /** Whoever began it, a new session's first answer is news. */
  void shookHands(long nowUs) {
    shookUs = nowUs;
    waiting = true;
  }

  /** The peer has answered a dial that we made at that time. */
  void dialAnswered(long sentUs) {
    dialledUs = sentUs;
  }

  void answered() {
    waiting = false;
  }

  /** Whether a knock of about that time got through, given the latest that the peer has echoed. */
  boolean wasHeard(long sentUs, long echoedUs) {
    return Math.max(echoedUs, dialledUs) >= sentUs - SAME_KNOCK_US;
  }

  /** Whether the peer has heard us about as lately as the round trip lets us know. */
  boolean isHeard(long nowUs, long echoedUs) {
    return Math.max(echoedUs, shookUs) >= nowUs - roundTrip.longUs() - FRESH_US;
  }

  /** Whether no knock has got through for a while, however recent the last one is. */
  boolean isIgnored(long nowUs, long echoedUs) {
    return !wasHeard(firstUnheardUs, echoedUs)
        && nowUs - firstUnheardUs > IGNORED_US + roundTrip.smoothedUs();
  }

  boolean isWaiting() {
    return waiting;
  }

  long knockedUs() {
    return knockedUs;
  }
}
