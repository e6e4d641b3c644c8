package harrow.protocol.link;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.protocol.station.Agenda.TICK_US;

import harrow.protocol.congestion.Budget;
import harrow.protocol.liveness.FailureDetector;
import harrow.protocol.liveness.NetworkHealth;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.Pressure;
import harrow.protocol.station.Promised;

/** Sets the terms of a link's {@link FailureDetector} from its path and from who needs it (L6). */
final class Watch {
  /** How long an acknowledgement may wait for a packet that is going anyway. */
  static final long ACK_DELAY_US = 2 * TICK_US;

  /** Whoever needs the link watched must ask again within this time. */
  private static final long LEASE_US = 3 * Promised.FADE_US;

  /**
   * What a split's deadline leaves for a heartbeat on a network without delay. The rest is for the
   * fade, the probes that follow it, and slack for a thin uplink's share of many view changes.
   */
  private static final long HEARTBEAT_BUDGET_US = Promised.SPLIT_US - 4 * Promised.FADE_US;

  /** The round trips that it takes to give a link up, mend the tree and change the view. */
  private static final int ROUND_TRIPS_TO_RECOVER = 5;

  /** An idle link's heartbeat may take one part in this many of what the uplink carries. */
  private static final int HEARTBEAT_PARTS = 2000;

  private static final long MIN_HEARTBEAT_US = Promised.FADE_US / 2;

  /** Any more often, and two idle nodes would cost over 200 bytes a second. */
  private static final long CHEAP_HEARTBEAT_US = 2 * Budget.HEADER_BYTES * SECOND / 180;

  /**
   * Pressure tells how often an end is late, and only the outages seen tell how late. So it adds to
   * the tolerance only while a link is young: it has no history, and either end may be a cold JVM.
   */
  private static final long YOUNG_US = 4 * Promised.HEAL_US;

  /** No view waits on a link that nobody watches, so it is given this many times as long. */
  private static final int UNWATCHED_PATIENCE = 4;

  final FailureDetector detector;
  private final Agenda agenda;
  private final Path path;
  private final Uplink uplink;
  private final NetworkHealth nearHealth;
  private long untilUs = LONG_AGO;
  private long spanUs;
  private long spanSinceUs = LONG_AGO;
  private long expectedUntilUs = LONG_AGO;
  private long begunUs;
  private boolean on;

  Watch(Agenda agenda, Path path, Uplink uplink, NetworkHealth nearHealth) {
    this.agenda = agenda;
    this.path = path;
    this.uplink = uplink;
    this.nearHealth = nearHealth;
    begunUs = agenda.nowUs();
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
    return news;
  }

  /** Whoever still expects something after these will say so again. */
  void onFrames() {
    expectedUntilUs = LONG_AGO;
  }

  /** The peer has restarted. */
  void startOver() {
    begunUs = agenda.nowUs();
    detector.forget();
  }

  void end() {
    untilUs = LONG_AGO;
    detector.forget();
  }

  /** Once a poll. Returns whether the link is to be probed at all. */
  boolean review(boolean inFlight) {
    boolean wanted = agenda.nowUs() < untilUs;
    if (!inFlight && !(wanted && on)) {
      // Questions that nobody was pressing do not count.
      detector.forget();
    }
    on = wanted;
    if (on && path.isFar()) {
      uplink.onWaiting(agenda.nowUs(), detector.waitingSinceUs());
    }
    detector.tune(agenda.nowUs(), terms(inFlight));
    return on || inFlight;
  }

  private FailureDetector.Terms terms(boolean inFlight) {
    int pressure = Math.max(agenda.pressure(), path.peerPressure());
    long restUs = Pressure.restUs(pressure);
    long timeoutUs = patienceFor(path.estimator().longRttUs()) + 2 * (TICK_US + restUs);
    long ackDelayUs = Math.max(ACK_DELAY_US + restUs, path.gapUs());
    // A fade also swallows the answers to what was sent half a round trip before it. And it may end
    // on a longer route, over which the peer must have time to be heard before the probes time out.
    long detourUs = path.isFar() ? Promised.LONGEST_RTT_US / 2 - timeoutUs - 3 * ACK_DELAY_US : 0;
    long toleranceUs =
        health().outageUs(agenda.nowUs())
            + (agenda.nowUs() - begunUs < YOUNG_US ? pressure * Promised.FADE_US : 0)
            + Math.max(patienceFor(path.estimator().smoothedRttUs()) / 2, detourUs);
    long spacingUs = 2 * TICK_US + restUs;
    if (path.isFar()) {
      spacingUs = Math.max(spacingUs, Math.max(uplink.probeGapUs(), path.peerGapUs() / 3));
    }
    long heartbeatUs = on ? idleHeartbeatUs() : NEVER;
    if (inFlight || agenda.nowUs() < expectedUntilUs) {
      heartbeatUs =
          Math.min(
              heartbeatUs,
              Math.max(MIN_HEARTBEAT_US / 2, timeoutUs + (inFlight ? 1 : 3) * ackDelayUs));
    }
    return new FailureDetector.Terms(
        timeoutUs,
        ackDelayUs,
        on ? toleranceUs : UNWATCHED_PATIENCE * toleranceUs,
        spacingUs,
        path.isFar() ? uplink.probes(agenda.nowUs()) : nearHealth.probes(),
        Math.max(heartbeatUs, inFlight ? ackDelayUs : 3 * ackDelayUs));
  }

  /** As often as is cheap, and at least as often as the deadline asks. */
  private long idleHeartbeatUs() {
    double rate = Math.min(uplink.budget.controller.knownRate(), path.peerRate());
    long cheapUs = path.isFar() ? (long) (HEARTBEAT_PARTS * Budget.HEADER_BYTES * 1e6 / rate) : 0;
    long neededUs = HEARTBEAT_BUDGET_US - ROUND_TRIPS_TO_RECOVER * spanUs;
    return Math.max(MIN_HEARTBEAT_US, Math.min(neededUs, Math.max(cheapUs, CHEAP_HEARTBEAT_US)));
  }

  long patienceFor(long roundTripUs) {
    return path.isFar() ? uplink.patienceFor(roundTripUs) : roundTripUs;
  }

  NetworkHealth health() {
    return path.isFar() ? uplink.health : nearHealth;
  }

  boolean isOn() {
    return on;
  }

  boolean isOverdue() {
    return detector.overdueAtUs() <= agenda.nowUs();
  }

  boolean isSuspect() {
    return detector.suspectAtUs() <= agenda.nowUs();
  }
}
