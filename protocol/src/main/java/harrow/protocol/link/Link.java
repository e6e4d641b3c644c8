package harrow.protocol.link;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.crypto.Credential;
import harrow.protocol.api.Status;
import harrow.protocol.session.Session;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.Contact;
import harrow.protocol.station.Pressure;
import harrow.protocol.wire.MalformedException;
import harrow.protocol.wire.Reader;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The way to one other node, shared by all groups. Frames arrive once and in order until the link
 * is reset, which drops all that is under way and is reported at both ends (L1).
 */
public final class Link {
  /** Every frame starts with the length of the rest. */
  public static final int LENGTH_BYTES = 3;

  public static final int MAX_FRAME_BYTES = 1 << 20;

  /** Beyond this round trip, a few more or less decide whether the deadlines are met. */
  public static final long VERY_FAR_US = 260 * MS;

  static final long ACK_DELAY_US = 24 * MS;
  static final long LAZY_ACK_DELAY_US = 200 * MS;

  /** Overflow resets the link. The groups' own windows keep honest traffic well below it. */
  private static final long MAX_QUEUED_BYTES = 12 << 20;

  static final int BACKLOG_BYTES = 2 << 10;
  private static final int MAX_COPIES_BYTES = 128 << 10;
  private static final long CHATTER_GAP_US = 100 * MS;

  private static final long KNOCK_GAP_US = 40 * MS;
  private static final long MAX_KNOCK_GAP_US = 240 * MS;
  private static final long WATCH_US = 1500 * MS;
  private static final long LIVELY_US = 2 * SECOND;

  private final Links links;
  private final Agenda agenda;
  private final Line line;
  private final RoundTrip roundTrip = new RoundTrip();
  private final Window window;
  private final Detector detector;
  private final Transmitter transmitter;
  private Outbound outbound;
  private Inbound inbound = new Inbound();
  private Contact contact;
  private @Nullable Credential credential;
  private long boot;
  private long epoch;
  private long highestEpoch;

  private long echoedSentUs = LONG_AGO;
  private long acknowledgeAtUs = NEVER;
  private long knockedUs = LONG_AGO;
  private long segmentUs = LONG_AGO;
  private int peerPressure;
  private boolean knocking;
  private boolean probeNow;
  private long watchUntilUs = LONG_AGO;
  private boolean doubted;
  private boolean watched;
  private boolean down;
  private boolean overflowed;
  private boolean backlogged;
  boolean active;

  Link(Links links, Contact contact) {
    this.links = links;
    this.contact = contact;
    agenda = links.station.agenda;
    line = new Line(links.sessions);
    window = new Window(roundTrip, links.pacer);
    outbound = new Outbound(roundTrip, window);
    detector =
        new Detector(
            roundTrip,
            links.stalls,
            links.pacer,
            links.station.contact().name().compareTo(contact.name()) > 0);
    transmitter = new Transmitter(links, roundTrip, window, detector);
  }

  /** Queues a frame, whose array may be shared and is never changed. */
  public void send(byte[] frame, Urgency urgency) {
    if (outbound.isUnused()) {
      outbound.add(links.listener.preamble(this), Urgency.ROUTINE);
    }
    if (outbound.queuedBytes() > MAX_QUEUED_BYTES) {
      overflowed = true;
    }
    if (!overflowed) {
      outbound.add(frame, urgency);
    }
    if (urgency == Urgency.MESSAGES) {
      carriedMessages();
    }
    links.activate(this);
    if (urgency == Urgency.URGENT) {
      agenda.urgent();
    } else {
      agenda.output();
    }
  }

  /**
   * Sends what is queued without waiting for the rest of the inputs at hand, if messages are
   * waiting on it and there is room for the smaller packets that this makes.
   */
  public void push() {
    Session session = line.current();
    boolean worthIt = detector.carriesMessages() && !(isFar() && links.pacer.isCrowded());
    if (session != null
        && worthIt
        && transmitter.sendSegments(
            session, new Transmitter.Streams(epoch, outbound, inbound), false)) {
      detector.asked(agenda.nowUs());
    }
  }

  /** The more messages a link carries, the more probes a quick verdict on it is worth. */
  public void carriedMessages() {
    detector.carriedMessages(agenda.nowUs());
  }

  /** A view is changing over this link: for a while, it is watched more closely than when idle. */
  public void alert() {
    if (!links.pacer.isCrowded()) {
      detector.alert(agenda.nowUs());
    }
  }

  /** How far apart its probes are, and so how much of a hurry its users are in. */
  public long paceUs() {
    return detector.paceUs();
  }

  /**
   * How many more bytes of messages each group should queue now. A backlog belongs in the view's
   * log, where it does not stand in the way of a view change, and is dropped if the child moves.
   */
  public int room() {
    return backlogged ? 0 : Math.min(links.pacer.portion(roundTrip), window.bytes());
  }

  /** Whether it is not so far behind that a copy for it had better be dropped. */
  public boolean isKeepingUp() {
    return outbound.queuedBytes() < Math.max(MAX_COPIES_BYTES, window.bytes());
  }

  /** L12: for a while, bytes are dearer on this link than time. */
  public void economise() {
    if (!detector.isThrifty(agenda.nowUs())) {
      window.startAfresh();
    }
    detector.economise(agenda.nowUs());
  }

  /** Whether a small frame that a later one would supersede is worth sending now. */
  public boolean mayChatter() {
    return !detector.isThrifty(agenda.nowUs())
        || outbound.queuedBytes() > 0
        || agenda.due(segmentUs + CHATTER_GAP_US);
  }

  public boolean isFar() {
    return roundTrip.isFar();
  }

  /** Whether a knock would be a small packet rather than a handshake. */
  public boolean hasSession() {
    return line.current() != null;
  }

  /** Whether all that was sent has arrived. */
  public boolean isDrained() {
    return outbound.isIdle();
  }

  /** Keeps the link under close watch for a while. Whoever needs it must keep asking. */
  public void watch() {
    watchUntilUs = agenda.nowUs() + WATCH_US;
    links.activate(this);
  }

  /** Sends one probe, or one dial. The listener hears if it is answered. */
  public void knock() {
    long gapUs =
        knocking ? Math.min(MAX_KNOCK_GAP_US, roundTrip.longUs() + KNOCK_GAP_US) : KNOCK_GAP_US;
    if (agenda.nowUs() - knockedUs >= gapUs && links.mayKnock(line.current() == null)) {
      knockedUs = agenda.nowUs();
      knocking = true;
      check();
    }
  }

  public boolean wasKnockedSince(long timeUs) {
    return knockedUs >= timeUs;
  }

  /** Knocks again at once, where waiting to see if the last was lost would cost too much. */
  public void insist() {
    knockedUs = LONG_AGO;
    line.hurry();
    knock();
  }

  /** Someone else has lost this peer: probes now, rather than at the next heartbeat. */
  public void suspect() {
    detector.suspect(agenda.nowUs());
    check();
  }

  private void check() {
    probeNow = true;
    links.activate(this);
    agenda.output();
  }

  public boolean isDoubted() {
    return detector.doubtAtUs() <= agenda.nowUs();
  }

  /** When the verdict is due, if the link is in doubt and messages are waiting on it. */
  public long pressingVerdictUs() {
    return isDoubted() && detector.carriesMessages() ? detector.verdictAtUs(true) : NEVER;
  }

  public boolean answeredSince(long timeUs) {
    return !down && detector.answeredUs() >= timeUs;
  }

  /** Whether the peer has heard something that we sent at that time or later. */
  public boolean hasEchoed(long sentUs) {
    return echoedSentUs >= sentUs;
  }

  public boolean isLively() {
    return answeredSince(agenda.nowUs() - LIVELY_US) && !isDoubted();
  }

  /** Whether a stream has begun in either direction since the last reset. */
  public boolean isInUse() {
    return !outbound.isUnused() || !inbound.isUnused();
  }

  public boolean isWatched() {
    return watched;
  }

  public boolean isDown() {
    return down;
  }

  public long roundTripUs() {
    return roundTrip.smoothedUs();
  }

  /** The round trip without queues, or 0 before it has been measured. */
  public long floorUs() {
    return roundTrip.isMeasured() ? roundTrip.floorUs() : 0;
  }

  public Contact contact() {
    return contact;
  }

  public String name() {
    return contact.name();
  }

  /** Whether the peer has proved a credential that grants the group. */
  public boolean mayJoin(String group) {
    return credential != null && credential.grants(group);
  }

  public @Nullable Credential credential() {
    return credential;
  }

  void hint(Contact hinted) {
    if (!answeredSince(agenda.nowUs() - 2 * LIVELY_US)) {
      contact = hinted;
    }
  }

  void established(Session session, Contact proved, long peerBoot, long roundTripUs) {
    if (credential != null && (peerBoot != boot || !credential.equals(session.credential()))) {
      // A dead process's handshake can finish late. The live one, returning, must see a new epoch.
      boolean returns = line.isRetired(peerBoot);
      line.retire(boot);
      transmitter.forgetStamp();
      detector.forget();
      highestEpoch = Math.max(highestEpoch, epoch);
      reset(returns ? highestEpoch + 1 : 0);
    }
    boot = peerBoot;
    contact = proved;
    credential = session.credential();
    line.heard(agenda.nowUs(), session);
    if (roundTripUs > 0) {
      roundTrip.sample(agenda.nowUs(), roundTripUs);
    }
    knocking = true;
    if (session.initiator()) {
      check();
      answered(agenda.nowUs());
    }
  }

  void receive(Session session, byte[] packet, int offset, int length) {
    long nowUs = agenda.nowUs();
    Reader in = new Reader(packet, offset, length);
    Header header = Header.read(in);
    line.heard(nowUs, session);
    detector.heard(nowUs);
    if (header.epoch() > epoch) {
      reset(header.epoch());
    }
    peerPressure = header.pressure();
    long seenSentUs = takeStamps(nowUs, header);
    if (header.probe()) {
      acknowledgeBy(nowUs);
    }
    if (header.epoch() < epoch) {
      acknowledgeBy(nowUs + ACK_DELAY_US);
      return;
    }
    outbound.acknowledge(nowUs, header, seenSentUs);
    if (outbound.isReady()) {
      agenda.soon();
    }
    if (header.segment() != Header.NONE || header.spare() != Header.NONE) {
      MalformedException.require(header.spareBytes() <= in.remaining(), "cut short");
      inbound.add(header.spare(), packet, in.position(), header.spareBytes());
      inbound.add(
          header.segment(),
          packet,
          in.position() + header.spareBytes(),
          in.remaining() - header.spareBytes());
      acknowledgeBy(
          inbound.hasGap()
              ? nowUs
              : nowUs + (header.lazy() ? LAZY_ACK_DELAY_US : ACK_DELAY_US + restUs()));
      for (Reader frame = inbound.nextFrame(); frame != null; frame = inbound.nextFrame()) {
        links.listener.onFrame(this, frame);
      }
    }
  }

  /** Returns when we sent the newest packet that the peer had seen. */
  private long takeStamps(long nowUs, Header header) {
    transmitter.heard(nowUs, header.stamp());
    if (header.echo() == Header.NONE) {
      return LONG_AGO;
    }
    long sentUs = Header.timeOf(header.echo(), nowUs);
    if (sentUs > echoedSentUs) {
      echoedSentUs = sentUs;
      long heldUs = (long) header.held() * Header.STAMP_UNIT_US;
      if (watched
          && !down
          && (!isFar() || (detector.carriesMessages() && links.pacer.hasRoomToSpare()))) {
        links.stalls.echoCameLate(nowUs - sentUs - heldUs - roundTrip.longUs());
      }
      roundTrip.sample(nowUs, nowUs - sentUs - heldUs);
      roundTrip.sampleWayBack(nowUs, nowUs - Header.timeOf(header.stamp(), nowUs));
      answered(sentUs);
      if (isFar()) {
        links.pacer.echoed(roundTrip);
      }
    }
    return sentUs;
  }

  private void answered(long sentUs) {
    if (isDoubted()) {
      agenda.soon();
    }
    detector.answered(agenda.nowUs(), sentUs);
    if (knocking || down) {
      knocking = false;
      down = false;
      agenda.soon();
      links.stir();
      links.listener.onAnswer(this);
    }
  }

  private void acknowledgeBy(long timeUs) {
    acknowledgeAtUs = Math.min(acknowledgeAtUs, timeUs);
    links.activate(this);
    agenda.wakeAt(acknowledgeAtUs);
  }

  /** Gives the link up if its time has come. It runs before the groups are polled. */
  void judge() {
    if (doubted || (watched && isDoubted())) {
      if (!doubted && isFar()) {
        links.listener.onDoubt(this);
      }
      doubted = isDoubted();
      links.stir();
    }
    if (agenda.due(detector.verdictAtUs(watched)) || overflowed) {
      if (watched) {
        links.gaveUp(this);
      }
      down = true;
      watchUntilUs = LONG_AGO;
      abandon();
    }
  }

  void abandon() {
    detector.forget();
    reset(isInUse() ? epoch + 1 : epoch);
  }

  private void reset(long newEpoch) {
    boolean used = isInUse();
    epoch = newEpoch;
    outbound = new Outbound(roundTrip, window);
    inbound = new Inbound();
    overflowed = false;
    backlogged = false;
    if (used) {
      agenda.urgent();
      links.stir();
      links.listener.onReset(this);
    }
  }

  /** Sends what is due, and returns whether the link needs further polls. */
  boolean flush() {
    long nowUs = agenda.nowUs();
    if (!watched && nowUs < watchUntilUs) {
      detector.forget();
    }
    watched = nowUs < watchUntilUs;
    window.thrifty(detector.isThrifty(nowUs));
    detector.pressure(Math.max(peerPressure, agenda.pressure()));
    transmitter.lazy(!watched && detector.isThrifty(nowUs));
    Session session = line.current();
    boolean wanted = watched || !outbound.isIdle();
    boolean probe = probeNow || (wanted && probeAtUs() <= nowUs);
    probeNow = false;
    if (probe) {
      line.dialIfInDoubt(nowUs, contact);
    }
    Transmitter.Streams streams = new Transmitter.Streams(epoch, outbound, inbound);
    boolean gathering = !probe && isGathering();
    boolean sent =
        session != null && !gathering && transmitter.sendSegments(session, streams, probe);
    segmentUs = sent ? nowUs : segmentUs;
    boolean bare = !sent && (probe || acknowledgeAtUs <= nowUs);
    if (session != null && bare) {
      transmitter.transmit(session, streams, probe, probe ? outbound.overdue(nowUs) : null);
    }
    if (!wanted) {
      detector.forget();
    } else if (probe || sent) {
      detector.asked(nowUs);
    }
    if (session == null || sent || bare) {
      acknowledgeAtUs = NEVER;
    }
    if (backlogged && outbound.queuedBytes() < BACKLOG_BYTES) {
      links.stir();
      agenda.soon();
    }
    backlogged = !gathering && outbound.queuedBytes() >= BACKLOG_BYTES;
    agenda.wakeAt(acknowledgeAtUs);
    if (wanted) {
      agenda.wakeAt(Math.min(probeAtUs(), detector.verdictAtUs(watched)));
      agenda.due(detector.doubtAtUs());
    }
    return wanted || acknowledgeAtUs != NEVER;
  }

  /** L14: a peer that is short of time is sent fewer and fuller packets. */
  private boolean isGathering() {
    return peerPressure > 0
        && acknowledgeAtUs > agenda.nowUs()
        && outbound.isReady()
        && outbound.canWait()
        && !agenda.due(segmentUs + Agenda.TICK_US + restUs());
  }

  private long restUs() {
    return Pressure.restUs(peerPressure);
  }

  private long probeAtUs() {
    return Math.min(
        detector.probeAtUs(agenda.nowUs(), watched),
        detector.settleAtUs(outbound.unsettledSinceUs()));
  }

  void excuse(long pausedUs) {
    detector.excuse(pausedUs, agenda.nowUs());
  }

  void hangUp() {
    line.close();
  }

  long usedUs() {
    return Math.max(line.heardUs(), knockedUs);
  }

  Status.Peer status() {
    Status.Reach reach;
    if (isLively()) {
      reach = Status.Reach.UP;
    } else if (down || (knocking && agenda.nowUs() - knockedUs > SECOND)) {
      reach =
          agenda.nowUs() - line.heardUs() < 3 * LIVELY_US
                  && line.heardUs() > detector.answeredUs() + SECOND
              ? Status.Reach.ONE_WAY
              : Status.Reach.NO_ANSWER;
    } else {
      reach = knocking || detector.isWaiting() ? Status.Reach.PROBING : Status.Reach.IDLE;
    }
    List<String> grants = credential == null ? List.of() : credential.grants();
    return new Status.Peer(
        name(),
        contact.site(),
        contact.address(),
        reach,
        credential == null ? 0 : roundTripUs(),
        grants);
  }

  @Override
  public String toString() {
    return name();
  }
}
