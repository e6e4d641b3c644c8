package harrow.protocol.link;

import static harrow.protocol.link.Distance.NEAR_US;
import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.congestion.Budget;
import harrow.protocol.congestion.CongestionWindow;
import harrow.protocol.congestion.CongestionWindow.Queue;
import harrow.protocol.congestion.SlowStart;
import harrow.protocol.congestion.StandingQueue;
import harrow.protocol.congestion.UplinkController;
import harrow.protocol.congestion.UplinkRate;
import harrow.protocol.path.PathEstimator;
import harrow.protocol.path.PathMtu;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.Level;
import harrow.protocol.station.Promised;
import org.jspecify.annotations.Nullable;

/**
 * Reads the peer's headers (L2): keeps its clock to echo, and passes what they show of delay, loss
 * and size to the estimator and the congestion controllers.
 */
final class Path implements Outbound.Fates {
  private static final long ECHO_LIFE_US = 60 * SECOND;

  /** An echo shows that one packet arrived. No more than this many before it are presumed to. */
  private static final int HEADERS_PRESUMED = 4;

  final PathMtu mtu = new PathMtu();
  final CongestionWindow window = new CongestionWindow();
  final Straggler straggler = new Straggler();
  final SlowStart slowStart = new SlowStart();

  /** L15: what such a peer shows of delay and loss concerns its own link alone. */
  boolean bystander;

  /** L15: the peer is not granted all of this node's groups, so its word alone slows none. */
  boolean outsider;

  final Locality locality = new Locality();
  Distance distance = new Distance();

  private final Transit transit = new Transit();
  private final StandingQueue standing = new StandingQueue();
  private final Uplink uplink;
  private PathEstimator estimator = new PathEstimator();
  private StarvedWindow starvedWindow = new StarvedWindow();
  private Header.Means means = Header.Means.UNKNOWN;
  private ClockSlip.Offset peerClock;

  private int peerStamp = Header.NONE;
  private long peerStampUs = LONG_AGO;
  private boolean stampWaited;
  private int clockOffset = Header.NONE;
  private long echoedUs = LONG_AGO;
  private long reportedUs = LONG_AGO;
  private int unechoedHeaders;
  private boolean contradicted;

  /** Null unless the route leads through a relay. */
  private @Nullable SharedLeg leg;

  private int paddedEchoed;

  /** Whether the newest echo was a sample. If not, the estimator's queue is an old one. */
  private boolean timed;

  /** The part of that sample's queue that neither end has owned up to. */
  private long delayUs;

  private int arrived;
  private int arrivedBytes;
  private int lost;
  private int packetsArrived;
  private int packetsLost;
  private int largeArrived;
  private int largeLost;
  private int arrivedSinceReport;
  private int lostSinceReport;

  Path(Uplink uplink) {
    this.uplink = uplink;
    peerClock = uplink.slip.new Offset();
    review();
  }

  /** The peer has restarted, on another clock and perhaps in another place, or the route is new. */
  void startOver() {
    peerStamp = Header.NONE;
    clockOffset = Header.NONE;
    peerClock = uplink.slip.new Offset();
    locality.startOver();
    distance = new Distance();
    starvedWindow = new StarvedWindow();
    straggler.forget();
    estimator = new PathEstimator();
    review();
  }

  /** The route is new, and begins with that leg to a relay, or with none. */
  void setLeg(@Nullable SharedLeg toRelay) {
    leg = toRelay;
    locality.relayed = leg != null;
    mtu.reserve(leg != null ? RoutePacket.Relayed.OVERHEAD_BYTES : 0);
  }

  /** A node that is pressed works through the replies late, which is no queue at its uplink. */
  void onHandshake(long nowUs, long roundTripUs, long resumedUs, boolean pressed) {
    estimator.onRoundTrip(nowUs, roundTripUs);
    measure(nowUs, roundTripUs);
    classify(roundTripUs);
    if (measuresUplink() && !pressed && nowUs - roundTripUs >= resumedUs) {
      // No floor is known yet, but whatever exceeds the longest round trip is a queue.
      reportQueue(nowUs, nowUs - roundTripUs, roundTripUs - Promised.LONGEST_RTT_US);
    }
  }

  /** Before a flush. */
  void review() {
    estimator.assume(uplink.roundTripUs());
  }

  /** A packet is leaving, so much later than now. Returns the dwell for its header. */
  int onLeaving(long nowUs, long lagUs) {
    transit.onSent(Header.stampAt(nowUs), lagUs);
    return locality.isLabelled() ? 0 : transit.dwellMs(nowUs, lagUs);
  }

  void onPacketSent() {
    unechoedHeaders = Math.min(unechoedHeaders + 1, HEADERS_PRESUMED);
  }

  /**
   * Returns whether the header echoes a newer packet of ours than any before it.
   *
   * @param overtaken whether a later packet has come already. Stamps cannot tell, since they wrap,
   *     and this node's clock stands still while it sleeps.
   * @param resumedUs when this node last ran again after a pause. What waited in its socket
   *     meanwhile is no measure of the path, for it or for the peer.
   * @param waitUs how long this packet is known to have waited there
   */
  boolean onHeader(long nowUs, Header header, boolean overtaken, long resumedUs, long waitUs) {
    if (stampToEcho(nowUs) == Header.NONE || (!overtaken && header.stamp() != peerStamp)) {
      peerStamp = header.stamp();
      // If it is known how long a pause kept the packet waiting, that is part of the hold.
      peerStampUs = nowUs == resumedUs ? nowUs - waitUs : nowUs;
      stampWaited = nowUs == resumedUs && waitUs == 0;
      transit.onStamp(nowUs, waitUs);
      means = header.means();
      starvedWindow.onHeader(nowUs, peerLevel());
    }
    if (header.sizeHeard() > 0) {
      mtu.onConfirmed(header.sizeHeard());
      paddedEchoed = overtaken ? paddedEchoed : header.paddedHeard();
    }
    int offset = Header.between(header.stamp(), Header.stampAt(nowUs));
    if (clockOffset != Header.NONE && measuresUplink()) {
      uplink.inbound.onPacket(nowUs, believedUs(estimator.queueBackUs(backUs(offset) - waitUs)));
    }
    long sentUs = header.echoedUs(nowUs);
    if (sentUs <= echoedUs) {
      return false;
    }
    echoedUs = sentUs;
    timed = sentUs >= resumedUs && header.held() != Header.UNKNOWN_HOLD;
    long transitUs =
        locality.isLabelled() ? Agenda.NEVER : transit.roundTripUs(nowUs, header, waitUs);
    if (transitUs < NEAR_US) {
      estimator.onTransit(nowUs, transitUs);
    }
    long sampleUs = nowUs - sentUs - (long) header.held() * Header.STAMP_UNIT_US;
    if (nowUs - resumedUs < Uplink.STALL_MEMORY_US) {
      locality.onStall();
    }
    if (!timed) {
      // A starved node must go on measuring. It takes off what it knows of its own lateness. The
      // rest may be its own too, and so is no sign of a queue.
      if (header.held() != Header.UNKNOWN_HOLD && (waitUs > 0 || nowUs > resumedUs)) {
        transitUs = Math.min(transitUs, sampleUs - transit.ownDelayUs(header, waitUs));
        estimator.onRoundTrip(nowUs, sampleUs - transit.ownDelayUs(header, waitUs));
      }
      if (transitUs < distance.us()) {
        measure(nowUs, transitUs);
      }
      if (transitUs < NEAR_US) {
        classify(transitUs);
      }
      return true;
    }
    clockOffset = clockOffset == Header.NONE ? offset & ~1 : clockOffset;
    estimator.onEcho(nowUs, sampleUs, backUs(offset));
    delayUs = Math.max(0, Math.min(estimator.queueUs(), transitUs - estimator.minRttUs()));
    standing.onSample(sentUs, delayUs);
    if (!bystander) {
      peerClock.onEcho(nowUs, offset, sampleUs);
    }
    if (Math.min(estimator.minRttUs(), transitUs) - 2 * PathEstimator.JITTER_US > distance.us()
        && peerLevel() == Level.IDLE) {
      // The estimator is the quicker to tell a longer route from a queue.
      distance = new Distance();
    }
    measure(nowUs, Math.min(sampleUs, transitUs));
    classify(Math.min(sampleUs, transitUs));
    if (measuresUplink()) {
      uplink.outbound.onPacket(nowUs, believedUs(estimator.queueUs()));
      controller().onDelivered(departedUs(sentUs), unechoedHeaders * Budget.HEADER_BYTES);
    }
    unechoedHeaders = 0;
    return true;
  }

  private void measure(long nowUs, long sampleUs) {
    boolean wasPassing = distance.mayBePassing();
    boolean falls = Distance.reachFrom(sampleUs) < distance.us();
    distance.onRoundTrip(nowUs, sampleUs);
    if (distance.mayBePassing() && !wasPassing && !outsider && !bystander) {
      uplink.shortenedUs = nowUs;
    } else if (falls && nowUs - uplink.shortenedUs < Promised.SPLIT_US / 2) {
      distance.doubt();
    }
  }

  /** L15: a peer that feigns a queue must not put off other groups' verdicts by much. */
  private long believedUs(long queueUs) {
    return outsider ? Math.min(queueUs, Promised.FADE_US / 2) : queueUs;
  }

  /** How long a packet from the peer took, give or take a constant. */
  private long backUs(int offset) {
    return (long) Header.between(clockOffset, offset) * Header.STAMP_UNIT_US;
  }

  private void classify(long sampleUs) {
    locality.onRoundTrip(sampleUs, estimator.minRttUs(), peerLevel(), distance.mayBePassing());
    if (measuresUplink()) {
      uplink.onRoundTrip(estimator.longRttUs());
    }
  }

  /** After an outage, what was lost says nothing of congestion. */
  void onReceipts(long nowUs, Header header, Stream stream, boolean afterOutage) {
    Header.Receipts receipts = header.receipts();
    if (receipts == null) {
      return;
    }
    arrived = arrivedBytes = lost = packetsArrived = packetsLost = largeArrived = largeLost = 0;
    int inFlightBytes = stream.inFlightBytes();
    long lostBeforeUs = header.echoedUs(nowUs) - estimator.reorderingUs();
    stream.expressOut.acknowledge(receipts.express(), lostBeforeUs, this);
    stream.controlOut.acknowledge(receipts.control(), lostBeforeUs, this);
    int messageBytes = stream.messagesOut.inFlightBytes();
    int controlBytes = arrivedBytes;
    stream.messagesOut.acknowledge(receipts.messages(), lostBeforeUs, this);
    if (arrived > 0) {
      long lateUs = nowUs - echoedUs - estimator.minRttUs();
      starvedWindow.onReceipt(
          nowUs, peerLevel(), messageBytes, arrivedBytes - controlBytes, lateUs);
    }
    if (largeArrived + largeLost > 0) {
      mtu.onLargePackets(largeArrived > 0);
    }
    if (afterOutage) {
      lost = packetsLost = 0;
    }
    if (arrived + lost > 0) {
      window.onAcknowledgement(
          nowUs,
          new CongestionWindow.Sample(
              estimator.smoothedRttUs(),
              inFlightBytes,
              arrivedBytes,
              packetsArrived,
              packetsLost,
              queue()));
      distance.onReceipt(nowUs, isFull());
    }
    if (measuresUplink()) {
      report(nowUs);
    }
  }

  /** A wait at a peer that is short of processor time says nothing of the network. */
  private boolean isFull() {
    return peerLevel() == Level.IDLE
        && (window.isLossy() || (timed && estimator.queueUs() > 2 * PathEstimator.JITTER_US));
  }

  /** The window is the second line of defence, so it bears half as much again as the uplink. */
  private Queue queue() {
    double thinner = Math.min(controller().capacity(), peerRate());
    return timed && delayUs > UplinkController.queueLimitUs(thinner) * 3 / 2 ? cause() : Queue.NONE;
  }

  /**
   * L11. A thin link queues for seconds if it is overrun for a moment, so there the first delay
   * counts. On a wide one that is more likely a stall, and a busy peer's stalls follow each other.
   */
  private Queue cause() {
    boolean isWide =
        !isFar() || (controller().uplinkRate().isAmple() && UplinkRate.isAmple(peerRate()));
    if (standing.stands()) {
      return Queue.PROVEN;
    } else if (peerLevel() == Level.IDLE) {
      return !isWide || standing.outlastsOneStall() ? Queue.PROVEN : Queue.POSSIBLE;
    }
    return !isWide && (peerGapUs() > 0 || controller().isLimited()) ? Queue.PROVEN : Queue.NONE;
  }

  private void reportQueue(long nowUs, long sentUs, long queueUs) {
    uplink.onQueues.note(
        this, nowUs, queueUs > UplinkController.queueLimitUs(controller().capacity()));
    contradicted = outsider && uplink.onQueues.contradicts(this, nowUs);
    if (!contradicted) {
      controller().onQueue(nowUs, sentUs, queueUs);
    }
  }

  /** L15: whether a queue on this path counts for nothing until other links show it too. */
  boolean needsSecondOpinion() {
    return contradicted && queue() == Queue.PROVEN;
  }

  private void report(long nowUs) {
    arrivedSinceReport += arrived;
    lostSinceReport += lost;
    if (lost > 0) {
      uplink.onLoss(nowUs);
    }
    if (echoedUs - reportedUs >= UplinkController.REPORT_US) {
      reportedUs = echoedUs;
      slowStart.update(nowUs);
      if (timed) {
        slowStart.onQueue(nowUs, echoedUs, delayUs, peerShownRate(), means.expected());
        reportQueue(nowUs, echoedUs, cause() == Queue.PROVEN ? delayUs : 0);
      }
      int settled = arrivedSinceReport + lostSinceReport;
      // An idle link has no chunks to lose, but its heartbeat has come back.
      uplink.onLosses.note(this, nowUs, lostSinceReport > 0);
      if (settled > 0 && !(outsider && uplink.onLosses.contradicts(this, nowUs))) {
        if (leg != null) {
          leg.onReport(controller(), nowUs, echoedUs, settled, lostSinceReport);
        } else {
          controller().onLoss(nowUs, echoedUs, lostSinceReport / (double) settled);
        }
      }
      arrivedSinceReport = lostSinceReport = 0;
    }
  }

  @Override
  public void onArrived(Outbound.Sent sent) {
    straggler.onArrived(sent);
    arrived++;
    packetsArrived += sent.firstInPacket ? 1 : 0;
    arrivedBytes += sent.chunk.length();
    largeArrived += sent.inLargePacket ? 1 : 0;
    if (measuresUplink()) {
      controller().onDelivered(departedUs(sent.sentUs), sent.chunk.length());
      slowStart.onDelivered(departedUs(sent.sentUs), sent.chunk.length());
    }
  }

  @Override
  public void onLost(Outbound.Sent sent) {
    straggler.onLost(sent);
    lost++;
    packetsLost += sent.firstInPacket ? 1 : 0;
    largeLost += sent.inLargePacket ? 1 : 0;
  }

  private long departedUs(long sentUs) {
    return sentUs + Math.min(estimator.queueUs(), estimator.longRttUs() - estimator.minRttUs());
  }

  private UplinkController controller() {
    return uplink.budget.controller;
  }

  int stampToEcho(long nowUs) {
    return nowUs - peerStampUs < ECHO_LIFE_US ? peerStamp : Header.NONE;
  }

  /** How long we have had that stamp, in its own units. */
  int held(long nowUs) {
    return stampWaited ? Header.UNKNOWN_HOLD : (int) ((nowUs - peerStampUs) / Header.STAMP_UNIT_US);
  }

  /** When we sent the newest packet that the peer has echoed. */
  long echoedUs() {
    return echoedUs;
  }

  /** How many padded packets the peer says that it has had, which wraps at 256. */
  int paddedEchoed() {
    return paddedEchoed;
  }

  PathEstimator estimator() {
    return estimator;
  }

  /** Whether the path leaves the site, or may. */
  boolean isFar() {
    return locality.isFar();
  }

  boolean measuresUplink() {
    return isFar() && !bystander;
  }

  /** L12, L20: how many bytes of messages may be in flight. */
  int messageWindow() {
    return Math.min(window.bytes(), starvedWindow.bytes(peerLevel()));
  }

  Level peerLevel() {
    return means.level();
  }

  /** What the peer's uplink is known to carry. Until it has said, ours is the best guess. */
  double peerRate() {
    return means.rate() > 0 ? Math.max(means.rate(), means.expected()) : controller().knownRate();
  }

  /**
   * The same by its traffic alone. A site whose way out is only said to be wide may have a thin way
   * in.
   */
  double peerShownRate() {
    return means.rate() > 0 ? means.rate() : controller().shownRate();
  }

  /**
   * The same, for handing the peer work. One that has met no limit is still in slow start, and says
   * four times what it would otherwise. It is believed only as far as our own uplink bears it out.
   */
  double courierRate() {
    double said = peerRate();
    return means.gapUs() > 0 ? said : Math.max(said / 4, Math.min(said, controller().knownRate()));
  }

  double peerExpectedRate() {
    return means.expected();
  }

  long peerGapUs() {
    return isFar() ? Math.min(means.gapUs(), SECOND) : 0;
  }

  /** How far apart the packets that carry no messages must be, for the poorer of the two ends. */
  long gapUs() {
    return isFar() ? Math.max(Math.min(uplink.gapUs(), SECOND), peerGapUs()) : 0;
  }
}
