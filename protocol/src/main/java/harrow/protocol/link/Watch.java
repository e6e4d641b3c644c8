package harrow.protocol.link;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.TICK_US;

import harrow.protocol.liveness.FailureDetector;
import harrow.protocol.liveness.Heartbeat;
import harrow.protocol.liveness.NetworkHealth;
import harrow.protocol.liveness.Peak;
import harrow.protocol.path.PathEstimator;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.Level;
import harrow.protocol.station.Promised;

/** Sets the terms of a link's {@link FailureDetector} from its path and from who needs it (L6). */
final class Watch {
  /** How long an acknowledgement may wait for a packet that is going anyway. */
  static final long ACK_DELAY_US = 2 * TICK_US;

  /** Whoever needs the link watched must ask again within this time. */
  private static final long LEASE_US = 3 * Promised.FADE_US;

  /** A link on which something is awaited is left no longer than this without a question. */
  private static final long AWAITED_US = Promised.FADE_US / 4;

  /**
   * Ends that beat often probe at least this often while they miss each other. A fade that takes
   * either way then ends with a probe or its answer, however far off the next beat is.
   */
  private static final long SILENT_GAP_US = Promised.FADE_US / 8;

  /** An end that has stalled may next stall for this many times as long. */
  private static final int STALL_GROWTH = 4;

  /** An answer is allowed a cycle at each end, and one in which it waits for company. */
  private static final int CYCLES_ALLOWED = 3;

  /** No view waits on a link that nobody watches, so it is given this many times as long. */
  private static final int UNWATCHED_PATIENCE = 4;

  final FailureDetector detector;
  final Heartbeat heartbeat = new Heartbeat();
  private final BeatInterval interval = new BeatInterval();

  /**
   * Whether either end's site is metered (M1), and whether the sites' sentries vouch for it (M2).
   */
  boolean metered;

  boolean vouchedFor;

  /**
   * By how much the peer's packets have come later than it promised, beyond what lost ones explain.
   */
  private final Peak peerStalls = new Peak(Uplink.STALL_MEMORY_US);

  private final Agenda agenda;
  private final Path path;
  private final Uplink uplink;
  private final NetworkHealth nearHealth;
  private long untilUs = LONG_AGO;
  private long spanUs;
  private long spanSinceUs = LONG_AGO;
  private long expectedUntilUs = LONG_AGO;
  private long peerBeatUs = NEVER;
  private long heardUs = LONG_AGO;
  private long resumedUs = LONG_AGO;
  private boolean on;

  Watch(Agenda agenda, Path path, Uplink uplink, NetworkHealth nearHealth) {
    this.agenda = agenda;
    this.path = path;
    this.uplink = uplink;
    this.nearHealth = nearHealth;
    detector = new FailureDetector(terms(false));
  }

  /** For a tree whose longest round trip is that. The longest of all trees counts. */
  void renew(long treeSpanUs) {
    untilUs = agenda.nowUs() + LEASE_US;
    if (treeSpanUs >= spanUs || agenda.nowUs() - spanSinceUs > LEASE_US) {
      spanUs = treeSpanUs;
      spanSinceUs = agenda.nowUs();
    }
  }

  /** Messages wait for something that must come over this link. Returns whether that is news. */
  boolean expect() {
    boolean news = expectedUntilUs <= agenda.nowUs();
    expectedUntilUs = agenda.nowUs() + Promised.FADE_US;
    interval.onUsed(agenda.nowUs());
    return news;
  }

  /** Whoever still expects something after these will say so again. */
  void onFrames() {
    expectedUntilUs = LONG_AGO;
  }

  /** A packet has gone. It is traffic if it bears frames, or acknowledges some. */
  void onSent(boolean traffic) {
    heartbeat.onSent(agenda.nowUs());
    detector.onSent(agenda.nowUs());
    if (traffic) {
      interval.onTraffic(agenda.nowUs());
    }
  }

  /** What the next header must say of our beats. */
  long beatToTellUs() {
    return heartbeat.isKnown() ? Header.NONE : heartbeat.promisedUs();
  }

  /** A packet has come, after so many that were missing; -1 if it is one of those. */
  void onHeard(Header header, int skipped) {
    long cameUs = agenda.nowUs() - agenda.waitUs();
    // A peer that has ceased to watch says so only in its next packet.
    if (on
        && skipped >= 0
        && header.beatUs() != NEVER
        && peerBeats()
        && heardUs > agenda.resumedUs()) {
      peerStalls.add(
          cameUs,
          Math.min(cameUs - heardUs - (skipped + 1L) * peerBeatUs, Promised.DEEPEST_QUEUE_US));
    }
    if (header.means().level() == Level.OVERRUN) {
      // Its next cycle has all that came during this one to deal with, and may be far longer.
      peerStalls.add(cameUs, Promised.FADE_US);
    }
    if (!path.isFar()) {
      uplink.onHeardNearby(cameUs);
    }
    heardUs = on ? cameUs : LONG_AGO;
    if (header.beatUs() != Header.NONE && skipped >= 0) {
      peerBeatUs = header.beatUs();
    }
    heartbeat.onEchoed(path.echoedUs());
    detector.onHeard(agenda.nowUs());
    detector.expectBeats(on && peerBeats() ? peerBeatUs : NEVER);
  }

  /**
   * The peer has echoed what was sent at that time. Returns whether it was so late that a machine
   * seems to have frozen. A busy end may overrun all that its rests are allowed once more, and that
   * says nothing of any other machine (L9).
   */
  boolean onAnswered(long sentUs) {
    long outageUs = detector.onAnswered(agenda.nowUs(), sentUs);
    if (on) {
      health().onOutage(agenda.nowUs(), outageUs);
    }
    return on && outageUs > CYCLES_ALLOWED * agenda.level().max(path.peerLevel()).cycleUs();
  }

  /** The peer has restarted. */
  void startOver() {
    peerBeatUs = NEVER;
    detector.forget();
  }

  void end() {
    untilUs = LONG_AGO;
    detector.forget();
  }

  /** When the peer is to be given up. */
  long deadAtUs() {
    notePause();
    return detector.deadAtUs();
  }

  private void notePause() {
    if (resumedUs != agenda.resumedUs()) {
      resumedUs = agenda.resumedUs();
      uplink.ownStalls.add(resumedUs, Math.min(agenda.pausedUs(), Promised.FADE_US));
      detector.onPaused(Math.clamp(resumedUs - heardUs, 0, agenda.pausedUs()));
    }
  }

  /** Once a poll. Returns whether the link is to be probed at all. */
  boolean review(boolean inFlight) {
    boolean wanted = agenda.nowUs() < untilUs;
    if (!inFlight && !(wanted && on)) {
      // Questions that nobody was pressing do not count.
      detector.forget();
    }
    on = wanted;
    if (on) {
      reviewInterval();
    } else {
      heardUs = LONG_AGO;
      heartbeat.promise(NEVER);
      detector.expectBeats(NEVER);
    }
    if (on && path.isFar()) {
      uplink.onWaiting(agenda.nowUs(), detector.waitingSinceUs());
    }
    detector.tune(agenda.nowUs(), terms(inFlight));
    return on || inFlight;
  }

  private FailureDetector.Terms terms(boolean inFlight) {
    long nowUs = agenda.nowUs();
    PathEstimator estimator = path.estimator();
    boolean uplinkFailed = path.isFar() && uplink.hasFailed(nowUs);
    Level peers = uplinkFailed ? Level.IDLE : path.peerLevel();
    Level busier = agenda.level().max(peers);
    long restUs = busier.restUs();
    // A busy link meets any queue as soon as the others do.
    long queueUs = path.isFar() && peerBeatUs > BeatInterval.BUSY_US ? uplink.queuesUs(nowUs) : 0;
    long longRttUs = patienceFor(estimator.longRttUs());
    long unmeasuredUs = Math.max(0, estimator.minRttUs() + queueUs - estimator.longRttUs());
    // A standing queue delays all packets alike, and so makes no gap between them.
    long usualUs =
        Math.max(estimator.minRttUs(), estimator.smoothedRttUs() - PathEstimator.JITTER_US);
    long jitterUs = Math.max(0, longRttUs - usualUs);
    if (peerBeatUs <= BeatInterval.BUSY_US) {
      // So many packets show their gaps directly.
      jitterUs = Math.min(jitterUs, peerStalls.us(nowUs) + PathEstimator.JITTER_US);
    }
    long starvedUs = peers.cycleUs() - peers.restUs();
    long timeoutUs = longRttUs + 2 * (TICK_US + restUs) + starvedUs;
    long cycleUs = busier.cycleUs();
    long ackDelayUs = Math.max(ACK_DELAY_US + cycleUs, path.gapUs());
    long stallUs = uplinkFailed ? 0 : Math.max(uplink.ownStalls.us(nowUs), peerStalls.us(nowUs));
    long delayUs = Math.max(Promised.FADE_US + unmeasuredUs, STALL_GROWTH * stallUs);
    long toleranceUs =
        Math.max(health().outageUs(nowUs), Math.min(delayUs, Promised.DEEPEST_QUEUE_US));
    // A peer that is cut off misses us too, and hurries. A starved one cannot.
    long pauseUs = busier.isStarved() ? restUs : Math.min(restUs, Agenda.HURRIED_US - TICK_US);
    long spacingUs = (path.isFar() ? 2 : 1) * TICK_US + pauseUs;
    if (path.isFar()) {
      spacingUs = Math.max(spacingUs, Math.max(uplink.probeGapUs(), path.peerGapUs() / 3));
    }
    long askUs = on && !peerBeats() ? heartbeat.promisedUs() : NEVER;
    if (inFlight || nowUs < expectedUntilUs) {
      askUs = Math.min(askUs, Math.max(AWAITED_US, timeoutUs + (inFlight ? 1 : 3) * ackDelayUs));
    }
    boolean bothBeatOften = on && path.isFar() && beatsOften() && isOften(heartbeat.promisedUs());
    // Only a queue makes a round trip longer than is promised, and more probes would add to it.
    long silentGapUs =
        bothBeatOften && estimator.longRttUs() <= Promised.LONGEST_RTT_US
            ? Math.max(SILENT_GAP_US, Math.max(spacingUs, ackDelayUs))
            : NEVER;
    return new FailureDetector.Terms(
        timeoutUs,
        patienceFor(estimator.smoothedRttUs()) / 2,
        ackDelayUs,
        on ? toleranceUs : UNWATCHED_PATIENCE * (toleranceUs + Promised.LONGEST_RTT_US / 2),
        spacingUs,
        silentGapUs,
        path.isFar() ? uplink.probes(nowUs) : nearHealth.probes(),
        Math.max(askUs, inFlight ? ackDelayUs : 3 * ackDelayUs),
        jitterUs + TICK_US + restUs,
        health().beats(),
        uplinkFailed ? 0 : leastSilenceUs(silentGapUs),
        uplinkFailed ? 0 : detourUs(longRttUs, spacingUs));
  }

  /** A fade may end on the longest route. Where packets are frequent, the next shows that first. */
  private long leastSilenceUs(long silentGapUs) {
    return path.isFar() && beatsOften()
        ? Promised.FADE_US + Math.min(peerBeatUs, silentGapUs) + Promised.LONGEST_RTT_US / 2
        : 0;
  }

  /** Elsewhere the answer to the first probe after the fade does, and two more at least follow. */
  private long detourUs(long longRttUs, long spacingUs) {
    return path.isFar() && on && !beatsOften()
        ? Math.max(0, Promised.LONGEST_RTT_US - longRttUs - 2 * spacingUs)
        : 0;
  }

  /** Whether the peer promises beats, and about as often as our own trees need. */
  private boolean peerBeats() {
    return peerBeatUs <= Math.max(idleUs(), 3 * path.gapUs()) * 9 / 8;
  }

  private long idleUs() {
    long longestUs = BeatInterval.longestUs(spanUs);
    return isPaidFor() ? MeteredBeats.idleUs(longestUs, vouchedFor) : longestUs;
  }

  boolean isPaidFor() {
    return metered && !path.locality.isFree();
  }

  /** M1: whether it is metered and not in use. */
  boolean isThrifty() {
    return isPaidFor() && interval.unusedForUs(agenda.nowUs()) > MeteredBeats.IN_USE_US;
  }

  boolean isDormant() {
    return vouchedFor && on;
  }

  /** Each change must be told and echoed, so small ones are not made. */
  private void reviewInterval() {
    double rate = Math.min(uplink.budget.knownRate(), path.peerRate());
    long wantedUs =
        path.isFar()
            ? interval.farUs(agenda.nowUs(), spanUs, rate, uplink.busyLinks(), peerBeatUs)
            : interval.nearUs(agenda.nowUs(), spanUs);
    wantedUs = isThrifty() ? idleUs() : wantedUs;
    wantedUs = Math.max(wantedUs, Math.max(3 * path.gapUs(), TICK_US + agenda.level().cycleUs()));
    if (path.peerLevel().isStarved()) {
      wantedUs = Math.max(wantedUs, TICK_US + path.peerLevel().cycleUs());
    }
    long promisedUs = heartbeat.promisedUs();
    if (wantedUs < promisedUs || wantedUs > promisedUs + promisedUs / 8) {
      heartbeat.promise(Header.roundBeatUs(wantedUs));
    }
  }

  long patienceFor(long roundTripUs) {
    return path.isFar() ? uplink.patienceFor(roundTripUs) : roundTripUs;
  }

  NetworkHealth health() {
    return path.isFar() ? uplink.health : nearHealth;
  }

  /** Whether a silence would show by itself about as soon as a probe could show it. */
  boolean beatsOften() {
    return isOften(peerBeatUs);
  }

  private static boolean isOften(long beatUs) {
    return beatUs <= Promised.FADE_US / 2;
  }

  boolean isOn() {
    return on;
  }

  boolean isOverdue() {
    return detector.overdueAtUs() <= agenda.nowUs();
  }

  /** Whether nothing at all has come for as long as any peer that beats often may be quiet. */
  boolean isMute() {
    return isOften(peerBeatUs) && agenda.nowUs() - heardUs > Promised.FADE_US / 2;
  }

  boolean isSuspect() {
    notePause();
    return detector.suspectAtUs() <= agenda.nowUs();
  }
}
