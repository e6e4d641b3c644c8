package harrow.protocol.link;

import static harrow.protocol.station.Agenda.MS;

import harrow.crypto.Credential;
import harrow.protocol.api.Counter;
import harrow.protocol.api.Status;
import harrow.protocol.session.Session;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.Contact;
import harrow.protocol.wire.Reader;
import org.jspecify.annotations.Nullable;

/**
 * The way to one other node, shared by all groups. Frames arrive once and in order until the link
 * is reset, which drops all that is under way and is reported at both ends (L1).
 *
 * <p>This is the face that the layers above see. Its parts: {@link Peer} and {@link Line} know who
 * is there, {@link Stream} holds the frames, {@link Dispatcher} sends, {@link Echoes} measures, and
 * {@link Watch} and {@link Knocker} tell whether it answers.
 */
public final class Link {
  /** Every frame starts with the length of the rest. */
  public static final int LENGTH_BYTES = 3;

  public static final int MAX_FRAME_BYTES = 1 << 20;

  /** Beyond this round trip, a few more or less decide whether the deadlines are met. */
  public static final long VERY_FAR_US = 260 * MS;

  private static final int MAX_COPIES_BYTES = 128 << 10;

  private final Links links;
  private final Agenda agenda;
  private final Peer peer;
  private final Line line;
  private final RoundTrip roundTrip;
  private final Knocker knocker;
  private final Window window;
  private final Detector detector;
  private final Watch watch;
  private final Echoes echoes;
  private final Dispatcher dispatcher;
  private Stream stream;
  private long highestEpoch;
  private boolean wasDoubted;

  /** Whether {@link Links} has it among those that it polls. */
  boolean active;

  Link(Links links, Contact contact) {
    this.links = links;
    agenda = links.station.agenda;
    peer = new Peer(contact);
    line = new Line(links.sessions, peer);
    roundTrip = new RoundTrip(links.wayTo(contact.site()));
    knocker = new Knocker(roundTrip);
    window = new Window(roundTrip, links.pacer);
    stream = new Stream(0, roundTrip, window);
    boolean follows = links.station.contact().name().compareTo(contact.name()) > 0;
    detector = new Detector(roundTrip, links.stalls, links.pacer, follows);
    watch = new Watch(agenda, detector);
    echoes = new Echoes(links, roundTrip, window, detector);
    dispatcher = new Dispatcher(links, line, roundTrip, window, detector, watch);
  }

  /**
   * Queues a frame, whose array may be shared and is never changed. One that is too long is counted
   * and dropped, since the peer would reset the link for all its groups (V15).
   */
  public void send(byte[] frame, Urgency urgency) {
    if (frame.length - LENGTH_BYTES > MAX_FRAME_BYTES) {
      links.station.counters.count(Counter.FRAMES_REJECTED);
      return;
    }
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
    if (detector.carriesMessages() && !(isFar() && links.pacer.isCrowded())) {
      dispatcher.push(stream);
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
    return stream.isBacklogged() || hasOutrunUplink()
        ? 0
        : Math.min(links.pacer.portion(roundTrip), window.bytes());
  }

  /**
   * L18. What is queued must be sent, even if couriers take over. Long ways have a {@link Ramp}.
   */
  private boolean hasOutrunUplink() {
    return links.pacer.gauge.isOutrun()
        && isFar()
        && !roundTrip.isVeryFar()
        && stream.outbound.isOverdue(agenda.nowUs());
  }

  /** Whether it is not so far behind that a copy for it had better be dropped. */
  public boolean isKeepingUp() {
    return stream.outbound.queuedBytes() < Math.max(MAX_COPIES_BYTES, window.bytes());
  }

  /** V15: whether whatever is passed on for another node must wait, lest the queue overflow. */
  public boolean isFlooded() {
    return stream.outbound.queuedBytes() > Stream.FLOODED_BYTES;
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
        || dispatcher.cadence.hasRestedFromChatter();
  }

  /** Whether the way to the peer's site has lately shown a queue (L17). */
  public boolean isCrowded() {
    return way().isCrowded(agenda.nowUs());
  }

  Way way() {
    return roundTrip.way();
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
    watch.renew();
    links.activate(this);
  }

  /** Sends one probe, or one dial. The listener hears if it is answered. */
  public void knock() {
    if (knocker.isReady(agenda.nowUs()) && (hasSession() || links.mayDial())) {
      knocker.knocked(agenda.nowUs(), echoes.latestUs());
      check();
    }
  }

  public boolean wasKnockedSince(long timeUs) {
    return knocker.knockedUs() >= timeUs;
  }

  /** Knocks again at once, where waiting to see if the last was lost would cost too much. */
  public void insist() {
    knocker.hurry();
    line.hurry();
    knock();
  }

  /** Someone else has lost this peer: probes now, rather than at the next heartbeat. */
  public void suspect() {
    detector.suspect(agenda.nowUs());
    check();
  }

  private void check() {
    dispatcher.probe();
    links.activate(this);
    agenda.output();
  }

  public boolean isDoubted() {
    return watch.isDoubted();
  }

  /** When the verdict is due, if the link is in doubt and messages are waiting on it. */
  public long pressingVerdictUs() {
    return watch.pressingVerdictUs();
  }

  public boolean answeredSince(long timeUs) {
    return watch.answeredSince(timeUs);
  }

  /** Whether the peer has heard something that we sent at that time or later. */
  public boolean hasEchoed(long sentUs) {
    return echoes.latestUs() >= sentUs;
  }

  /**
   * Whether a knock made at about that time, or later, was answered. Just any answer will not do:
   * over a one-way cut, a peer still echoes what it heard before the cut.
   */
  public boolean hasAnsweredKnock(long sentUs) {
    return answeredSince(sentUs) && knocker.wasHeard(sentUs, echoes.latestUs());
  }

  /** Whether the way out has just been seen to work. That we hear the peer says nothing of that. */
  public boolean isTwoWay() {
    return knocker.isHeard(agenda.nowUs(), echoes.latestUs());
  }

  public boolean isLively() {
    return watch.isLively();
  }

  /** Whether a stream has begun in either direction since the last reset. */
  public boolean isInUse() {
    return stream.isInUse();
  }

  public boolean isWatched() {
    return watch.isOn();
  }

  public boolean isDown() {
    return watch.isDown();
  }

  public long roundTripUs() {
    return roundTrip.smoothedUs();
  }

  /** The round trip without queues, or 0 before it has been measured. */
  public long floorUs() {
    return roundTrip.isMeasured() ? roundTrip.floorUs() : 0;
  }

  public Contact contact() {
    return peer.contact();
  }

  public String name() {
    return contact().name();
  }

  /** Whether the peer has proved a credential that grants the group. */
  public boolean mayJoin(String group) {
    return peer.mayJoin(group);
  }

  public @Nullable Credential credential() {
    return peer.credential();
  }

  /** The id of the peer's run, once it has a credential. */
  public long run() {
    return peer.boot();
  }

  void hint(Contact hinted) {
    if (watch.hasLostTouch()) {
      peer.hinted(hinted);
    }
  }

  void established(Session session, Contact proved, long peerBoot, long roundTripUs) {
    if (peer.isReplacedBy(session.credential(), peerBoot)) {
      // A dead process's handshake can finish late. The live one, returning, must see a new epoch.
      boolean returns = line.isRetired(peerBoot);
      line.retire(peer.boot());
      dispatcher.transmitter.forgetStamp();
      detector.forget();
      highestEpoch = Math.max(highestEpoch, stream.epoch);
      reset(returns ? highestEpoch + 1 : 0);
    }
    peer.proved(proved, session.credential(), peerBoot);
    if (!proved.site().equals(way().site)) {
      roundTrip.goesBy(links.wayTo(proved.site()));
    }
    line.heard(agenda.nowUs(), session);
    if (roundTripUs > 0) {
      roundTrip.sample(agenda.nowUs(), roundTripUs);
    }
    knocker.shookHands(agenda.nowUs());
    if (session.initiator()) {
      knocker.dialAnswered(agenda.nowUs() - roundTripUs);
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
    way().lost(nowUs, session.skipped());
    if (header.epoch() > stream.epoch) {
      reset(header.epoch());
    }
    dispatcher.cadence.heard(header);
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
      acknowledgeWithin(stream.inbound.hasGap() ? 0 : dispatcher.cadence.delayUs(header));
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
    dispatcher.transmitter.heard(nowUs, header.stamp());
    long sentUs = Echoes.sentUs(header, nowUs);
    if (sentUs > echoes.latestUs()) {
      echoes.measure(nowUs, header, isWatched() && !isDown());
      answered(sentUs);
      if (isFar()) {
        links.pacer.gauge.echoed(roundTrip);
        way().echoed(nowUs, roundTrip.latestQueueUs());
      }
    }
    return sentUs;
  }

  private void answered(long sentUs) {
    if (isDoubted()) {
      agenda.soon();
    }
    detector.answered(agenda.nowUs(), sentUs);
    if (knocker.isWaiting() || isDown()) {
      knocker.answered();
      watch.revive();
      agenda.soon();
      links.stir();
      links.listener.onAnswer(this);
    }
  }

  private void acknowledgeWithin(long delayUs) {
    dispatcher.cadence.acknowledgeWithin(delayUs);
    links.activate(this);
  }

  /** Gives the link up if its time has come. It runs before the groups are polled. */
  void judge() {
    if (wasDoubted || (isWatched() && isDoubted())) {
      if (!wasDoubted && isFar()) {
        links.listener.onDoubt(this);
      }
      wasDoubted = isDoubted();
      links.stir();
    }
    if (agenda.due(watch.verdictAtUs()) || stream.hasOverflowed()) {
      if (isWatched()) {
        links.gaveUp(this);
      }
      watch.giveUp();
      abandon();
    }
  }

  /** Resets the link, if a stream has begun. */
  public void abandon() {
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
    watch.review();
    return dispatcher.flush(stream);
  }

  void excuse(long pausedUs) {
    detector.excuse(pausedUs, agenda.nowUs());
  }

  void hangUp() {
    line.close();
  }

  long usedUs() {
    return Math.max(line.heardUs(), knocker.knockedUs());
  }

  Status.Peer status() {
    return peer.status(watch.reach(knocker, echoes.latestUs(), line.heardUs()), roundTripUs());
  }

  @Override
  public String toString() {
    return name();
  }
}
