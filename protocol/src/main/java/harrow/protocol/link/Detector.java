package harrow.protocol.link;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.TICK_US;

import harrow.protocol.station.Pressure;
import java.util.Arrays;

/**
 * Says when to probe a link, when to doubt it and when to give it up (L7 to L9).
 *
 * <p>Only an echo of our own clock counts as an answer, so a one-way link is down. Deadlines run
 * from the third question without one: two may be lost by chance, just before a fade begins.
 */
final class Detector {
  /** The longest cut or pause that must change nothing. */
  private static final long FADE_US = 500 * MS;

  /** Time for the peer's delayed acknowledgement before a fade, and for the ticks at both ends. */
  private static final long SLACK_US = Cadence.ACK_DELAY_US + 2 * TICK_US;

  private static final int PROBES_AFTER_FADE = 3;
  private static final long LONGEST_ROUND_TRIP_US = 650 * MS;
  private static final long DOUBT_US = 150 * MS;
  private static final long UNWATCHED_PATIENCE_US = 2000 * MS;
  private static final long FASTEST_PACE_US = 16 * MS;
  private static final long SLOWEST_PACE_US = 120 * MS;
  private static final long SLOWEST_FAR_PACE_US = 50 * MS;
  private static final long BUSY_PROBE_US = 64 * MS;
  private static final long THRIFTY_PROBE_US = 200 * MS;
  private static final long THRIFT_US = 3000 * MS;
  private static final long SOFT_PROBE_US = 280 * MS;

  private static final long JAM_PROBE_US = 500 * MS;
  private static final long JAM_DOUBT_US = 1500 * MS;
  private static final long JAM_PATIENCE_US = 3000 * MS;

  /**
   * Up to the first round trip a deadline has room for half of that, and at the second for none.
   */
  private static final long ROOMY_US = 150 * MS;

  private static final long TIGHT_US = 600 * MS;
  private static final long NEAR_HEARTBEAT_US = 300 * MS;
  private static final long PATIENT_HEARTBEAT_US = 1000 * MS;
  private static final long BUSY_GAP_US = 120 * MS;
  private static final long QUIET_GAP_US = 600 * MS;
  private static final long ALERT_US = 1000 * MS;
  private static final long ALERT_HEARTBEAT_US = 400 * MS;

  /** A node that is short of time is a little late for every poll, and yet hears and probes. */
  private static final long LITTLE_LATE_US = 200 * MS;

  private static final long MAX_LITTLE_EXCUSES_US = 300 * MS;
  private static final long MAX_EXCUSES_US = 1000 * MS;
  private static final int BY_CHANCE = 2;
  private static final int MAX_QUESTIONS = 512;

  private final RoundTrip roundTrip;
  private final Stalls stalls;
  private final Pacer pacer;
  private final boolean follows;
  private long[] askedUs = new long[4];
  private int unanswered;
  private long lastAskedUs = LONG_AGO;
  private int pressure;
  private long excusedUs;
  private long answeredUs = LONG_AGO;

  private long suspectedUs = LONG_AGO - 1;
  private long alertUntilUs = LONG_AGO;
  private long thriftUntilUs = LONG_AGO;
  private long heardUs = LONG_AGO;
  private long resumedUs = LONG_AGO;
  private long lastMessageUs = LONG_AGO;
  private long messageGapUs = QUIET_GAP_US;

  /** Of the two ends of an idle link, one leads with its heartbeat and the other follows. */
  Detector(RoundTrip roundTrip, Stalls stalls, Pacer pacer, boolean follows) {
    this.pacer = pacer;
    this.stalls = stalls;
    this.roundTrip = roundTrip;
    this.follows = follows;
  }

  /** We sent something that the peer must answer. A burst counts once: it shares one fate. */
  void asked(long nowUs) {
    if ((unanswered == 0 || nowUs - askedUs[unanswered - 1] >= TICK_US)
        && unanswered < MAX_QUESTIONS) {
      if (unanswered == askedUs.length) {
        askedUs = Arrays.copyOf(askedUs, 2 * unanswered);
      }
      askedUs[unanswered++] = nowUs;
    }
    lastAskedUs = nowUs;
  }

  /** The peer has heard what we sent at that time. */
  void answered(long nowUs, long sentUs) {
    int settled = 0;
    while (settled < unanswered && askedUs[settled] <= sentUs) {
      settled++;
    }
    unanswered -= settled;
    System.arraycopy(askedUs, settled, askedUs, 0, unanswered);
    answeredUs = nowUs;
    excusedUs = 0;
  }

  void carriedMessages(long nowUs) {
    if (nowUs - lastMessageUs >= TICK_US / 2) {
      messageGapUs += (Math.min(QUIET_GAP_US, nowUs - lastMessageUs) - messageGapUs) / 4;
      lastMessageUs = nowUs;
    }
  }

  void economise(long nowUs) {
    thriftUntilUs = nowUs + THRIFT_US;
  }

  boolean isThrifty(long nowUs) {
    return nowUs < thriftUntilUs;
  }

  /**
   * That of whichever end is shorter of time. The work that a silence causes does not prolong it.
   */
  void pressure(int level, long nowUs) {
    pressure = level > pressure && doubtAtUs() <= nowUs ? pressure : level;
  }

  void suspect(long nowUs) {
    suspectedUs = nowUs;
  }

  void alert(long nowUs) {
    alertUntilUs = nowUs + ALERT_US;
  }

  /** We were not running for this long, so the silence may be our own. */
  void excuse(long pausedUs, long nowUs) {
    long limitUs = pausedUs < LITTLE_LATE_US ? MAX_LITTLE_EXCUSES_US : MAX_EXCUSES_US;
    // A short delay matters if it holds up the probes that would show a fade to have ended.
    boolean harmless = pausedUs < LITTLE_LATE_US && pressure == 0 && !isDeciding(nowUs);
    if (unanswered == 0 || excusedUs >= limitUs || harmless) {
      return;
    }
    excusedUs += pausedUs;
    for (int i = 0; i < unanswered; i++) {
      askedUs[i] = Math.min(nowUs, askedUs[i] + pausedUs);
    }
  }

  private boolean isDeciding(long nowUs) {
    return nowUs + roundTrip.longUs() > verdictAtUs(true) - marginUs();
  }

  void forget() {
    excusedUs = 0;
    unanswered = 0;
  }

  long probeAtUs(long nowUs, boolean watched) {
    if (isInJam()) {
      return Math.max(
          wantedProbeUs(nowUs, watched),
          lastAskedUs + Math.min(JAM_PROBE_US, forJam(JAM_DOUBT_US)));
    }
    boolean overdue = unanswered > 1 && lastAskedUs >= askedUs[0] + replyUs();
    if (watched
        && unanswered > 0
        && unanswered <= BY_CHANCE
        && (overdue || suspectedUs >= answeredUs)) {
      // Deadlines run from the third question, so once there is cause it is not put off.
      return lastAskedUs + FASTEST_PACE_US;
    }
    long wantedUs = wantedProbeUs(nowUs, watched);
    return roundTrip.isFar() && pacer.isCrowded() && !carriesMessages()
        ? Math.max(wantedUs, lastAskedUs + SOFT_PROBE_US)
        : wantedUs;
  }

  /** When to ask after a segment that was sent too close to an echoed packet to be called lost. */
  long settleAtUs(long sentUs) {
    return unanswered > 0 ? NEVER : sentUs + replyUs();
  }

  private long wantedProbeUs(long nowUs, boolean watched) {
    if (!watched) {
      return lastAskedUs
          + (isThrifty(nowUs) ? Cadence.LAZY_ACK_DELAY_US : 0)
          + Math.min(2 * SOFT_PROBE_US, replyUs() << Math.min(BY_CHANCE, unanswered / 2));
    }
    boolean busy = messageGapUs < BUSY_GAP_US && nowUs - lastMessageUs < QUIET_GAP_US;
    long busyUs = isThrifty(nowUs) ? THRIFTY_PROBE_US : BUSY_PROBE_US + restUs();
    if (unanswered == 0) {
      return busy
          ? Math.max(lastAskedUs, answeredUs - roundTrip.smoothedUs()) + busyUs
          : answeredUs + heartbeatUs();
    }
    long overdueUs = Math.max(askedUs[0] + replyUs(), lastAskedUs + hardProbeUs(nowUs));
    return Math.min(overdueUs, lastAskedUs + (busy ? busyUs : softProbeUs()));
  }

  private long softProbeUs() {
    if (roundTrip.isVeryFar()) {
      return pacer.hasRoomToSpare() ? SOFT_PROBE_US / 2 : SOFT_PROBE_US;
    }
    // Probes closer together than a queue lets them be answered would never stop.
    return unanswered > BY_CHANCE ? SOFT_PROBE_US : Math.max(SOFT_PROBE_US, replyUs());
  }

  /** Probes are dense where they decide something: the first few, and those after a fade. */
  private long hardProbeUs(long nowUs) {
    boolean deciding =
        unanswered <= BY_CHANCE
            || nowUs + roundTrip.smoothedUs() > verdictAtUs(true) - 2 * marginUs();
    return deciding ? paceUs() : Math.max(paceUs(), BUSY_PROBE_US);
  }

  /**
   * The time between hard probes. On a long way it follows the traffic, or the probes of many idle
   * links would fill a thin uplink and so bring about the silence that they look into.
   */
  long paceUs() {

    long gapUs = roundTrip.isFar() ? Math.max(messageGapUs, idleUs()) : 0;
    long wantedUs = answeredUs < alertUntilUs ? Math.min(gapUs / 4, BUSY_PROBE_US) : gapUs / 4;
    return Math.clamp(
        Math.max(wantedUs, Math.max(roundTrip.queueingUs(), restUs()) / 2),
        FASTEST_PACE_US,
        roundTrip.isVeryFar() ? SLOWEST_FAR_PACE_US : SLOWEST_PACE_US);
  }

  boolean carriesMessages() {
    return messageGapUs < 4 * SLOWEST_PACE_US && idleUs() < QUIET_GAP_US;
  }

  /** How long there had been no message when the present silence, if any, began. */
  private long idleUs() {
    return (unanswered > 0 ? askedUs[0] : lastAskedUs) - lastMessageUs;
  }

  private long marginUs() {
    return SLACK_US + PROBES_AFTER_FADE * paceUs();
  }

  /** L17: probes that a jam drops bring more probes, and searches, which would keep it up. */
  private boolean isInJam() {
    return unanswered > 0
        && roundTrip.isFar()
        && !carriesMessages()
        && roundTrip.way().excusesSilenceSince(askedUs[0]);
  }

  /** As much of an allowance for a jam as there is cause for, and the deadline has room for. */
  private long forJam(long allowanceUs) {
    if (!isInJam()) {
      return 0;
    }
    long roomUs = TIGHT_US - Math.clamp(roundTrip.floorUs(), ROOMY_US, TIGHT_US);
    return roundTrip.way().hasSpilledAbout(askedUs[0]) && !roundTrip.isVeryFar()
        ? allowanceUs
        : allowanceUs / 2 * roomUs / (TIGHT_US - ROOMY_US);
  }

  /** The longer the way, the less of the deadline can be spent on not noticing. */
  private long heartbeatUs() {
    long floorUs = roundTrip.floorUs();
    long periodUs =
        !roundTrip.isFar()
            ? NEAR_HEARTBEAT_US
            : Math.clamp(2000 * MS - 3 * floorUs, 250 * MS, 1600 * MS);
    if (pacer.isShared()) {
      periodUs = roundTrip.isFar() && !roundTrip.isVeryFar() ? periodUs * 4 / 3 : periodUs;
    }
    if (stalls.expectedUs(floorUs, pressure) > 2 * FADE_US) {
      // What a large network spends on patience, it makes up by asking sooner.
      periodUs = Math.min(periodUs, PATIENT_HEARTBEAT_US);
    }
    if (answeredUs < alertUntilUs) {
      periodUs = Math.min(periodUs, ALERT_HEARTBEAT_US);
    }
    // One end's probe and its answer serve both ends, if the other end waits a little longer.
    return follows && floorUs < SOFT_PROBE_US ? periodUs + replyUs() + TICK_US : periodUs;
  }

  private long replyUs() {
    // A queue that other links have met is ahead of this one too, and probes would only add to it.
    long wayUs =
        roundTrip.isFar()
            ? Math.max(roundTrip.longUs(), roundTrip.floorUs() + pacer.queueUs())
            : roundTrip.longUs();
    return wayUs + Cadence.ACK_DELAY_US + 2 * TICK_US + restUs();
  }

  /** What the longer ticks of both ends may add to an answer's way (L14). */
  private long restUs() {
    return 2 * Pressure.restUs(pressure);
  }

  long doubtAtUs() {
    return silentSinceUs() + (1 + pressure) * DOUBT_US + forJam(JAM_DOUBT_US);
  }

  long verdictAtUs(boolean watched) {

    if (!watched) {
      return silentSinceUs() + UNWATCHED_PATIENCE_US + forJam(JAM_PATIENCE_US);
    }
    long patienceUs =
        Math.max(Math.max(FADE_US + marginUs(), forJam(JAM_PATIENCE_US)), patienceUs() - excusedUs);
    return Math.max(silentSinceUs() + wayBackUs() + patienceUs + graceUs(), slowReturnUs());
  }

  /**
   * A fade also swallows the answers to what was sent half a round trip before it. A busy peer
   * makes up for those unasked, as soon as the fade is over.
   */
  private long wayBackUs() {
    boolean peerIsBusy =
        messageGapUs < BUSY_GAP_US / 2 && idleUs() < BUSY_GAP_US && thriftUntilUs < lastAskedUs;
    return peerIsBusy ? 0 : roundTrip.smoothedUs() / 2;
  }

  /** A fade may end on the slowest of routes. That is waited for, unless many messages wait too. */
  private long slowReturnUs() {
    boolean pressing = messageGapUs < BUSY_GAP_US / 2 && idleUs() < BUSY_GAP_US;
    return pressing
        ? LONG_AGO
        : Math.min(heardUs, silentSinceUs()) + FADE_US + LONGEST_ROUND_TRIP_US / 2 + SLACK_US;
  }

  /**
   * A peer that is heard again after a silence may have come back by a slower route. If the link is
   * one-way, the deaf end gives it up in the usual time, and says so.
   */
  private long graceUs() {
    boolean backAgain = unanswered > BY_CHANCE && resumedUs > silentSinceUs();
    return backAgain ? Math.max(0, LONGEST_ROUND_TRIP_US - roundTrip.smoothedUs()) : 0;
  }

  void heard(long nowUs) {
    resumedUs = nowUs - heardUs > DOUBT_US ? nowUs : resumedUs;
    heardUs = nowUs;
  }

  private long patienceUs() {
    return Math.max(stalls.patienceUs(), stalls.expectedUs(roundTrip.floorUs(), pressure));
  }

  private long silentSinceUs() {
    return unanswered > BY_CHANCE ? askedUs[BY_CHANCE] + roundTrip.longUs() : NEVER;
  }

  boolean isWaiting() {
    return unanswered > 0;
  }

  long answeredUs() {
    return answeredUs;
  }
}
