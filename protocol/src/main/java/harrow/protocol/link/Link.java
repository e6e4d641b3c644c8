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

  private static final int MAX_COPIES_BYTES = 128 << 10;
  private static final long KNOCK_GAP_US = 40 * MS;
  private static final long MAX_KNOCK_GAP_US = 240 * MS;

  /** Groups share a knock that is this recent. It is less than it takes to doubt a link. */
  private static final long SAME_KNOCK_US = 130 * MS;

  private static final long WATCH_US = 1500 * MS;
  private static final long LIVELY_US = 2 * SECOND;

  private final Links links;
  private final Agenda agenda;
  private final Line line;
  private final RoundTrip roundTrip = new RoundTrip();
  private final Window window;
  private final Detector detector;
  private final Transmitter transmitter;
  private final Cadence cadence;
  private Stream stream;
  private Contact contact;
  private @Nullable Credential credential;
  private long boot;

  private long highestEpoch;

  private long echoedSentUs = LONG_AGO;
  private long shookHandsUs = LONG_AGO;

  private long knockedUs = LONG_AGO;

  private boolean knocking;
  private boolean probeNow;
  private long watchUntilUs = LONG_AGO;
  private boolean doubted;
  private boolean watched;
  private boolean down;

  boolean active;

  Link(Links links, Contact contact) {
    this.links = links;
    this.contact = contact;
    agenda = links.station.agenda;
    line = new Line(links.sessions);
    window = new Window(roundTrip, links.pacer);
    cadence = new Cadence(agenda);
    stream = new Stream(0, roundTrip, window);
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
    if (stream.outbound.isUnused()) {
      stream.add(links.listener.preamble(this), Urgency.ROUTINE);
    }
    stream.add(frame, urgency);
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
    if (session != null && worthIt && transmitter.sendSegments(session, stream, false)) {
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
    return stream.isBacklogged() ? 0 : Math.min(links.pacer.portion(roundTrip), window.bytes());
  }

  /** Whether it is not so far behind that a copy for it had better be dropped. */
  public boolean isKeepingUp() {
    return stream.outbound.queuedBytes() < Math.max(MAX_COPIES_BYTES, window.bytes());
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
        || stream.outbound.queuedBytes() > 0
        || cadence.hasRestedFromChatter();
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
    return stream.outbound.isIdle();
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
    if (agenda.nowUs() - knockedUs >= gapUs && links.mayKnock(line.current() == null, isFar())) {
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

  /**
   * Whether a knock made at about that time, or later, was answered. Just any answer will not do:
   * over a one-way cut, a peer still echoes what it heard before the cut.
   */
  public boolean hasAnsweredKnock(long sentUs) {
    return answeredSince(sentUs) && Math.max(echoedSentUs, shookHandsUs) >= sentUs - SAME_KNOCK_US;
  }

  public boolean isLively() {
    return answeredSince(agenda.nowUs() - LIVELY_US) && !isDoubted();
  }

  /** Whether a stream has begun in either direction since the last reset. */
  public boolean isInUse() {
    return stream.isInUse();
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
      highestEpoch = Math.max(highestEpoch, stream.epoch);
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
      shookHandsUs = agenda.nowUs() - roundTripUs;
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
    if (header.epoch() > stream.epoch) {
      reset(header.epoch());
    }
    cadence.heard(header);
    long seenSentUs = takeStamps(nowUs, header);
    if (header.probe()) {
      acknowledgeWithin(0);
    }
    if (header.epoch() < stream.epoch) {
      acknowledgeWithin(Cadence.ACK_DELAY_US);
      return;
    }
    stream.outbound.acknowledge(nowUs, header, seenSentUs);
    if (stream.outbound.isReady()) {
      agenda.soon();
    }
    if (stream.take(header, packet, in)) {
      acknowledgeWithin(stream.inbound.hasGap() ? 0 : cadence.delayUs(header));
      Inbound inbound = stream.inbound;
      for (Reader frame = inbound.nextFrame();
          frame != null && inbound == stream.inbound;
          frame = inbound.nextFrame()) {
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
      long backUs = nowUs - Header.timeOf(header.stamp(), nowUs);
      if (roundTrip.echoed(nowUs, nowUs - sentUs - heldUs, backUs, links.pacer.isKnownToBeThin())) {
        window.rerouted();
      }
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

  private void acknowledgeWithin(long delayUs) {
    cadence.acknowledgeWithin(delayUs);
    links.activate(this);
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
    if (agenda.due(detector.verdictAtUs(watched)) || stream.hasOverflowed()) {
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
    reset(isInUse() ? stream.epoch + 1 : stream.epoch);
  }

  private void reset(long newEpoch) {
    boolean used = isInUse();
    stream = new Stream(newEpoch, roundTrip, window);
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
    detector.pressure(cadence.pressure(), nowUs);
    transmitter.lazy(!watched && detector.isThrifty(nowUs));
    Session session = line.current();
    boolean wanted = watched || !stream.outbound.isIdle();
    boolean probe = probeNow || (wanted && probeAtUs() <= nowUs);
    probeNow = false;
    if (probe) {
      line.dialIfInDoubt(nowUs, contact);
    }

    boolean gathering = !probe && cadence.isGathering(stream.outbound);
    boolean sent =
        session != null && !gathering && transmitter.sendSegments(session, stream, probe);

    boolean bare = !sent && (probe || cadence.mustAcknowledge());
    if (session != null && bare) {
      transmitter.transmit(session, stream, probe, probe ? stream.outbound.overdue(nowUs) : null);
    }
    if (!wanted) {
      detector.forget();
    } else if (probe || sent) {
      detector.asked(nowUs);
    }
    boolean owing = cadence.flushed(sent, session == null || sent || bare);
    if (stream.reviewBacklog(gathering)) {
      links.stir();
      agenda.soon();
    }
    if (wanted) {
      agenda.wakeAt(Math.min(probeAtUs(), detector.verdictAtUs(watched)));
      agenda.due(detector.doubtAtUs());
    }
    return wanted || owing;
  }

  private long probeAtUs() {
    return Math.min(
        detector.probeAtUs(agenda.nowUs(), watched),
        detector.settleAtUs(stream.outbound.unsettledSinceUs()));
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
