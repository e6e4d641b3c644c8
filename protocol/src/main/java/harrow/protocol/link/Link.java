package harrow.protocol.link;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.crypto.Credential;
import harrow.protocol.api.Address;
import harrow.protocol.api.Counter;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Protocol;
import harrow.protocol.api.Status;
import harrow.protocol.liveness.Outage;
import harrow.protocol.path.PathEstimator;
import harrow.protocol.session.Session;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.Contact;
import harrow.protocol.station.Promised;
import harrow.protocol.wire.Reader;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The connection to one other node, shared by all groups. Every frame arrives once until the link
 * is reset, which drops all that is under way and is reported at both ends (L1).
 *
 * <p>{@link Peer} and {@link Line} know who is there, {@link Stream} holds the frames, {@link
 * Sender} makes packets, {@link Path} reads the peer's, and {@link Watch} tells whether it answers.
 */
public final class Link {
  public static final int MAX_FRAME_BYTES = 1 << 20;

  /** Groups share a probe that is this recent. It is less than it takes to suspect a link. */
  private static final long SAME_PROBE_US = Promised.FADE_US / 5;

  /** A link is up, for people, if it has answered within the longest heartbeat. */
  private static final long LIVELY_US = Promised.SPLIT_US - SECOND;

  /** What may be queued beyond the window, so that a link that opens has something to send. */
  private static final int STOCK_BYTES = 2 << 10;

  /** More than the others leave queued: the stock, and a batch that ends in a long piece. */
  private static final int URGENT_BYTES = 5 * STOCK_BYTES;

  /** Who still waits renews a claim at every poll, and even a busy node polls as often as this. */
  private static final long CLAIM_US = Promised.FADE_US / 5;

  /** A second of the thinnest uplink. A measured rate would not do: a peer can inflate it. */
  private static final long FAR_CONTROL_BYTES = Promised.LEAST_UPLINK_RATE;

  private final Links links;
  private final Agenda agenda;
  private final Peer peer;
  private final Line line;
  private final Path path;
  private final Watch watch;
  private final Sender sender;
  private final Latest<Long> fillers = new Latest<>();
  private Stream stream = new Stream(0);
  private long highestEpoch;

  /** When we sent the newest packet or dial that the peer has answered, and when that came. */
  private long confirmedUs = LONG_AGO;

  private long answeredUs = LONG_AGO;
  private long overrunUs = LONG_AGO;
  private long probedUs = LONG_AGO;
  private long firstUnansweredUs = LONG_AGO;
  private long unheardUs = LONG_AGO;
  private long claimedUs = LONG_AGO;
  private boolean hurriedsTurn;
  private boolean probeWanted;

  /** Whether the probe that is wanted is so likely to be in vain that its dial is a bare header. */
  private boolean dialsBriefly;

  private boolean answerAwaited;
  private boolean detecting;
  private boolean wasSuspect;
  private boolean wasFlooded;
  private long asideBefore;
  private boolean wasFar = true;
  private boolean down;

  /** When the outage began for which this run of the peer was last given up. */
  private long downSinceUs = LONG_AGO;

  /** Whether a namesake has been refused since the peer last answered or was given up. */
  private boolean contested;

  private long contestedUs;
  private boolean namesakeProved;
  private long dialledBackUs = LONG_AGO;

  /** Where the namesake that was last refused is. Its own dials grow rare while it is kept out. */
  private @Nullable Address namesake;

  private long namesakeUs = LONG_AGO;

  /** Whether {@link Links} has it among those that it polls. */
  boolean active;

  /** When it last had a turn at the uplink. */
  long turn;

  Link(Links links, Contact contact) {
    this.links = links;
    agenda = links.station.agenda;
    peer = new Peer(contact);
    line = new Line(links.sessions, peer);
    path = new Path(links.uplink);
    watch = new Watch(agenda, path, links.uplink, links.nearHealth);
    sender = new Sender(links.station, links.uplink, path, watch, links.scratch);
  }

  /**
   * Queues a frame, whose array may be shared and is never changed. One that is too long is counted
   * and dropped, since the peer would reset the link for all its groups (V15).
   */
  public void send(byte[] bytes, Urgency urgency) {
    byte[] frame = Slices.escape(bytes);
    if (frame.length > MAX_FRAME_BYTES) {
      links.station.counters.count(Counter.FRAMES_REJECTED);
      return;
    }
    begin();
    if (asideFor(frame, urgency) instanceof String group) {
      stream.putAside(group, new Siding.Waiting(frame, urgency, null));
    } else {
      stream.add(frame, urgency);
      hurriedsTurn |= urgency == Urgency.MESSAGES;
      if (drawsOnBudget()) {
        links.uplink.budget.addQueued(frame.length);
      }
    }
    if (urgency == Urgency.URGENT && drawsOnBudget()) {
      links.uplink.onUrgent(agenda.nowUs());
      sender.onUrgent();
      stream.hurry();
    }
    if (urgency == Urgency.URGENT || urgency == Urgency.EXPRESS) {
      agenda.urgent();
    }
  }

  /** L17: the group in whose name the frame must wait in the siding, if it must. */
  private @Nullable String asideFor(byte[] frame, Urgency urgency) {
    if (urgency == Urgency.MESSAGES) {
      return asideBytes() > 0 ? links.actingFor : null;
    }
    boolean counts = frame.length > Siding.SHORT_BYTES && isFar();
    if ((counts || stream.siding.bytes() > 0)
        && links.listener.groupOf(frame) instanceof String group) {
      boolean shared = !links.groups.stream().allMatch(group::equals);
      return stream.siding.bytesOf(group) > 0
              || (counts
                  && shared
                  && stream.siding.exceedsShare(agenda.nowUs(), group, frame.length))
          ? group
          : null;
    }
    return null;
  }

  /** What the group for which the node is acting has waiting in the siding. */
  private long asideBytes() {
    return stream.siding.bytesOf(links.actingFor);
  }

  /** V15: passes on a hint that came that way. If this one is far, it waits for its turn. */
  public void passOn(List<Integer> way, String subject, byte[] hint) {
    if (isFar()) {
      links.hearsay.add(way, this, subject, hint);
    } else if (!isFlooded()) {
      send(hint, Urgency.ROUTINE);
    }
  }

  /** Whether the uplink's budget pays for its packets (L10, L15). */
  boolean drawsOnBudget() {
    return isFar() && !isBystander();
  }

  /**
   * Queues a small frame for the message lane, in place of any of that key that has not left yet.
   * On a thin uplink it waits a little for a packet that is going anyway (L5).
   */
  public void post(long key, byte[] bytes) {
    byte[] note = Slices.escape(bytes);
    begin();
    if (links.actingFor instanceof String group && asideBytes() > 0) {
      stream.putAside(group, new Siding.Waiting(note, Urgency.MESSAGES, key));
    } else {
      stream.post(key, () -> note);
    }
  }

  /** The same for a frame that is written only as it leaves, and can gather news until then. */
  public void post(long key, Supplier<byte[]> frame) {
    begin();
    if (links.actingFor instanceof String group && asideBytes() > 0) {
      stream.putAside(
          group, new Siding.Waiting(Slices.escape(frame.get()), Urgency.MESSAGES, null));
    } else {
      stream.post(key, () -> Slices.escape(frame.get()));
    }
  }

  private void begin() {
    if (stream.controlOut.isUnused()) {
      stream.add(links.listener.preamble(this), Urgency.ROUTINE);
    }
    links.activate(this);
    agenda.output();
  }

  /**
   * Sends what is queued without waiting for the rest of the inputs at hand, if it costs nothing.
   */
  public void push() {
    if (need().compareTo(Sender.Need.CONTROL) <= 0
        && !(isFar() && links.uplink.budget.controller.isLimited())) {
      sendNext();
    }
  }

  /**
   * How many more bytes of messages should be queued now. A backlog belongs in the view's log,
   * where it is dropped if the child moves, or at the sender, where it can still be refused.
   */
  public int room() {
    return room(false);
  }

  /** The same, or more for those that must cross by the deadline of a change of view (L12). */
  public int room(boolean hurried) {
    if (stream.fillsPeersHold() || asideBytes() > 0) {
      return 0;
    }
    long room =
        path.window.bytes()
            + STOCK_BYTES
            - stream.messagesOut.inFlightBytes()
            - stream.queuedBytes();
    room = Math.min(room, sender.pacedRoom(stream, hurried));
    if (hurried && hurriedsTurn && !stream.isFlooded()) {
      // Other groups would take the room as it comes. One batch follows each of theirs.
      room = Math.max(room, 1);
    }
    return (int) Math.max(0, isFar() ? Math.min(room, links.uplink.budget.room()) : room);
  }

  /** L12: the messages that have been queued so far have such a deadline. */
  public void hurry() {
    hurriedsTurn = false;
    stream.hurry();
  }

  boolean isHurried() {
    return stream.isHurried();
  }

  /** O14: urgent messages may be queued a little beyond that, whatever else fills the uplink. */
  public boolean hasRoomForUrgent(boolean hurried) {
    return !isFlooded()
        && asideBytes() == 0
        && (room(hurried) > 0 || stream.messagesOut.queuedBytes() < URGENT_BYTES);
  }

  /** O14: something that ranks above bulk waits, for this link or for the uplink, if it is full. */
  public void claimRoom() {
    if (room() == 0 && asideBytes() == 0) {
      claimedUs = agenda.nowUs();
      if (isFar() && links.uplink.budget.room() <= 0) {
        links.uplink.claimedUs = claimedUs;
      }
    }
  }

  /** O8: that view's messages are on their way to the peer. This link may be what they wait for. */
  public void onCarrying(long view) {
    if (isFar() && room() == 0 && links.uplink.budget.room() > 0) {
      fillers.note(view, agenda.nowUs());
    }
  }

  /** Whether it is full while another view's messages are on their way too. */
  public boolean isCrowdedFor(long view) {
    return agenda.nowUs() - fillers.apartFromUs(view) < CLAIM_US;
  }

  /** Whether the bulk of every group must leave the room that there is to such a claim. */
  public boolean isClaimed() {
    long lastUs = isFar() ? Math.max(claimedUs, links.uplink.claimedUs) : claimedUs;
    return agenda.nowUs() - lastUs < CLAIM_US;
  }

  /**
   * V15: whether whatever is passed on for another node must wait, lest the queue overflow or hold
   * up every group.
   */
  public boolean isFlooded() {
    // Outside any group's turn it is not known whose frame would follow.
    long aside = links.actingFor == null ? stream.siding.bytes() : asideBytes();
    return stream.isFlooded()
        || aside > FAR_CONTROL_BYTES
        || (isFar() && stream.controlOut.queuedBytes() > FAR_CONTROL_BYTES);
  }

  /** Whether a far path, or the uplink that it leaves by, has lately shown congestion. */
  public boolean isCongested() {
    return isFar()
        && (!path.window.isCalm(agenda.nowUs()) || links.uplink.budget.controller.isLimited());
  }

  /**
   * O8: whether a fast stream's receipts are overdue, which is the first sign that it has slowed.
   */
  public boolean isOverrun() {
    long dueUs = Math.min(longRttUs(), minRttUs() + PathEstimator.JITTER_US) + Watch.ACK_DELAY_US;
    boolean overrun =
        stream.messagesOut.inFlightBytes() > Payload.MAX_BYTES
            && stream.messagesOut.oldestOpen() instanceof Outbound.Sent oldest
            && agenda.nowUs() - oldest.sentUs > dueUs;
    overrunUs = overrun ? agenda.nowUs() : overrunUs;
    return overrun;
  }

  /** If so, a silence is more likely its queue than a cut. */
  public boolean wasLatelyOverrun() {
    return agenda.nowUs() - overrunUs < Promised.SPLIT_US;
  }

  /**
   * O10: whether errands must stop. They cannot wait for room, and other groups wait behind them.
   */
  public boolean isBacklogged() {
    double rate = Math.min(links.uplink.budget.knownRate(), path.peerRate());
    return isFlooded() || (isFar() && stream.messagesOut.queuedBytes() > 2 * URGENT_BYTES + rate);
  }

  /** R1: the peer may acknowledge what arrives from now on and yet keep it, until it says so. */
  public void onHoldBegun() {
    stream.beginHold();
  }

  public void onHoldEnded() {
    stream.endHold();
  }

  /** R1: whether the peer has said of every digest in this stream that it lacks nothing of it. */
  public boolean hasSettledDigests() {
    return !stream.isHeld();
  }

  /** Keeps the link under watch for a while, for a tree whose longest round trip is that. */
  public void watch(long spanUs) {
    watch.renew(spanUs);
    links.activate(this);
  }

  /** Messages are waiting for what this link should bring, so a silence must be noticed soon. */
  public void expect() {
    watch.expect();
  }

  /** Sends one probe, or one dial, when the budget allows. The listener hears if it is answered. */
  public void probe() {
    probe(false);
  }

  private void probe(boolean briefly) {
    dialsBriefly = briefly && (dialsBriefly || !probeWanted);
    if (!probeWanted && agenda.nowUs() - probedUs >= SAME_PROBE_US) {
      probeWanted = true;
      if (isFar()) {
        links.uplink.budget.addQueued(hasSession() ? 0 : Uplink.DIAL_BYTES);
      }
      links.activate(this);
      agenda.output();
    }
  }

  /** The same, for a peer that is only worth a try: it is skipped unless the uplink has room. */
  public void probeAtLeisure() {
    boolean affordable =
        hasSession()
            ? links.uplink.budget.hasSpare()
            : links.uplink.firstDials.take(agenda.nowUs());
    if (affordable || !isFar()) {
      probe();
    }
  }

  /**
   * The same, for one of many that so many nodes of this site are trying. Returns whether it has
   * been probed, now or lately.
   */
  public boolean probeInTurn(int nodes) {
    if (agenda.nowUs() - probedUs < Promised.SPLIT_US / 4) {
      return true;
    }
    boolean affordable = !isFar() || links.uplink.mayCanvass(agenda.nowUs(), nodes);
    if (affordable) {
      probe(isFar());
    }
    return affordable;
  }

  /** Whether a probe asked for at that time or later was answered, so that both directions work. */
  public boolean hasAnswered(long sinceUs) {
    return !down && confirmedUs >= sinceUs - SAME_PROBE_US;
  }

  /**
   * When the first such probe should be answered, if the path is no slower than the round trip
   * given or has been measured. It is never while the probe still waits for the budget.
   */
  public long answerDueUs(long sinceUs, long unmeasuredRttUs) {
    return probedUs < sinceUs - SAME_PROBE_US
        ? Agenda.NEVER
        : Math.max(sinceUs, firstUnansweredUs)
            + (isMeasured() ? watch.patienceFor(longRttUs()) : unmeasuredRttUs)
            + Watch.ACK_DELAY_US;
  }

  /** Whether the peer has lately failed to answer, even if only a single probe. */
  public boolean isSilent() {
    return down || isSuspect() || (answerAwaited && answerDueUs(LONG_AGO, 0) <= agenda.nowUs());
  }

  /** Whether a probe would be a small packet rather than a handshake. */
  public boolean hasSession() {
    return line.current() != null;
  }

  /** The peer is said to be that run now. If its session is with another, that is of no use. */
  public void expectRun(long run) {
    if (credential() != null && run != run() && !line.isRetired(run)) {
      line.distrust();
      probe();
    }
  }

  public boolean isSuspect() {
    return watch.isSuspect();
  }

  /** O16: whether messages are taking seconds to cross it. It must be asked regularly. */
  public boolean isBehind() {
    return stream.isBehind(agenda.nowUs());
  }

  /** Whether it has been given up, and has not answered since. */
  public boolean isDown() {
    return down;
  }

  /** Whether the credential that the peer last proved has been revoked. */
  public boolean isRevoked() {
    return links.isRevoked(credential());
  }

  /** Whether it has answered lately, and nothing is known against it. */
  public boolean isLively() {
    return !down && agenda.nowUs() - answeredUs < LIVELY_US && !isSuspect();
  }

  /** Whether the peer is beyond this site's uplink, or may be. */
  public boolean isFar() {
    return path.isFar();
  }

  /** L15: whether the peer has proved that it has no part in this node's groups. */
  public boolean isBystander() {
    return path.bystander;
  }

  /** Whether the peer is believed on what it says of this node's site (D5, D6). */
  public boolean speaksForSite() {
    return !isFar() && !isBystander();
  }

  /** The peer's credential, or this node's groups, may have changed. */
  void reviewGrants() {
    boolean was = path.bystander;
    weighGrants();
    if (was && !path.bystander && Links.isNearby(this)) {
      links.listener.onDistance(this);
    }
  }

  private void weighGrants() {
    path.bystander = credential() instanceof Credential proved && links.isBystander(proved);
    path.outsider = !links.groups.stream().allMatch(this::mayJoin);
  }

  /** The round trip without queues, or a guess until it has been measured. */
  public long minRttUs() {
    return path.estimator().minRttUs();
  }

  /** A round trip that few exceed, queues and all. */
  public long longRttUs() {
    return path.estimator().longRttUs();
  }

  public boolean isMeasured() {
    return path.estimator().isMeasured();
  }

  /** The bytes a second that the peer's uplink is known to carry. */
  public double peerRate() {
    return path.courierRate();
  }

  /** Whether a stream has begun in either direction since the last reset. */
  public boolean isInUse() {
    return stream.isInUse();
  }

  public boolean isWatched() {
    return watch.isOn();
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
    if (!isLively() && peer.hinted(hinted)) {
      line.onNewAddress();
    }
  }

  /**
   * Whether a handshake under the peer's name must be refused (L1). If so the peer is probed until
   * it answers or is given up, and after a verdict the next such handshake succeeds.
   */
  boolean refuses(Session session, boolean proved) {
    if (down || peer.yieldsTo(session, line.isRetired(session.run()), links.groups)) {
      return false;
    }
    contestedUs = contested ? contestedUs : agenda.nowUs();
    contested = true;
    namesakeProved |= proved;
    namesake = proved ? session.address() : namesake;
    links.activate(this);
    agenda.soon();
    return true;
  }

  /** To answer its dial would be a sign of life, so a dial of ours must show whose the name is. */
  void onNamesake(Address address) {
    namesake = address;
    namesakeUs = agenda.nowUs();
    if (agenda.nowUs() - dialledBackUs >= Promised.HEAL_US) {
      dialledBackUs = agenda.nowUs();
      links.sessions.dialBack(dialledBackUs, address);
    }
  }

  /**
   * Whether a namesake waits for the verdict. No group watches a peer that has left and stopped.
   */
  private boolean isWanted() {
    return namesake != null && !isBystander() && agenda.nowUs() - namesakeUs < Promised.HEAL_US;
  }

  /** S17: the peer seems to be there. If it does not answer all the same, a dial is due now. */
  void onDoubt() {
    long nowUs = agenda.nowUs();
    if (!line.isIgnored(nowUs, longRttUs() + Watch.ACK_DELAY_US)) {
      if (hasSession() && !isLively() && !answerAwaited) {
        probeAtLeisure();
      }
    } else if ((!isFar() || links.uplink.hintedDials.take(nowUs)) && links.mayDial(this)) {
      line.dial(nowUs, false);
    }
  }

  /** S5: its dials arrive, and it takes no notice of our answers. Only status reads this. */
  void onUnheard() {
    unheardUs = agenda.nowUs();
  }

  void established(Session session, Contact proved, long roundTripUs) {
    long nowUs = agenda.nowUs();
    if (peer.isReplacedBy(session.credential(), session.run())) {
      // A dead process's handshake can finish late. The live one, returning, must see a new epoch.
      boolean returns = line.isRetired(session.run());
      line.retire(peer.boot());
      path.startOver();
      wasFar = true;
      downSinceUs = LONG_AGO;
      watch.startOver();
      highestEpoch = Math.max(highestEpoch, stream.epoch);
      reset(returns ? highestEpoch + 1 : 0);
    }
    boolean moved = !proved.address().equals(contact().address());
    peer.proved(proved, session.credential(), session.run());
    links.station.credentials.add(session.credential());
    weighGrants();
    String label = links.station.label();
    if (!label.isEmpty() && !proved.site().isEmpty()) {
      path.label(label.equals(proved.site()));
    }
    line.heard(nowUs, session);
    if (roundTripUs > 0) {
      path.onHandshake(nowUs, roundTripUs, agenda.resumedUs(), agenda.pressure() > 0);
    }
    // Whoever began it, a new session is news. The responder hears of it by our first packet.
    answerAwaited = true;
    probeWanted = false;
    if (session.initiator()) {
      sender.acknowledgeAtOnce();
    }
    links.activate(this);
    agenda.output();
    if (moved && isInUse()) {
      links.listener.onMoved(this);
    }
    answered(nowUs - (roundTripUs > 0 ? roundTripUs : longRttUs()));
  }

  void receive(Session session, byte[] packet, int offset, int length) {
    long nowUs = agenda.nowUs();
    Reader in = new Reader(packet, offset, length);
    Header header = Header.read(in);
    line.heard(nowUs, session);
    if (!isBystander()) {
      watch.health().onPacket(session.skipped());
    }
    if (header.epoch() > stream.epoch) {
      reset(header.epoch());
    }
    boolean afterOutage = isSuspect();
    if (path.onHeader(nowUs, header, session.skipped() < 0, agenda.resumedUs(), agenda.waitUs())) {
      answered(path.echoedUs());
      probeWanted |= path.seemsNear();
    }
    watch.detector.onHeard(nowUs);
    if (isFar()) {
      links.uplink.onHeard(nowUs);
    }
    if (header.probe() || header.epoch() < stream.epoch) {
      sender.acknowledgeAtOnce();
    }
    if (header.padded()) {
      sender.confirmSize(length + Session.OVERHEAD_BYTES);
    }
    if (header.epoch() == stream.epoch) {
      path.onReceipts(nowUs, header, stream, afterOutage);
      if (!header.padded() && in.remaining() > 0) {
        take(in);
      }
    }
    links.activate(this);
    agenda.wakeAt(sender.acknowledgeAtUs());
    if (stream.isReady(path.window.bytes())) {
      agenda.soon();
    }
  }

  private void take(Reader chunks) {
    Stream taking = stream;
    while (chunks.remaining() > 0) {
      taking.take(Chunk.read(chunks));
    }
    sender.acknowledgeSoon(taking.hasGap());
    watch.onFrames();
    for (byte[] frame = taking.nextFrame();
        frame != null && taking == stream;
        frame = taking.nextFrame()) {
      long queuedBytes = taking.controlOut.queuedBytes();
      links.listener.onFrame(this, new Reader(frame));
      taking.countReplies(queuedBytes);
    }
  }

  private void answered(long sentUs) {
    long nowUs = agenda.nowUs();
    confirmedUs = Math.max(confirmedUs, sentUs);
    answeredUs = nowUs;
    line.onAnswered();
    if (contested && sentUs > contestedUs) {
      if (namesakeProved) {
        links.station.noteTwin(name());
      }
      contested = namesakeProved = false;
    }
    long beganUs = down ? downSinceUs : watch.detector.outageBeganUs();
    long outageUs = watch.detector.onAnswered(nowUs, sentUs);
    if (isWatched()) {
      watch.health().onOutage(nowUs, outageUs);
    }
    if (speaksForSite() && (down || (isWatched() && outageUs > 0))) {
      links.nearHealth.onFreeze(nowUs, new Outage(nowUs - beganUs, nowUs));
    }
    if (wasSuspect) {
      agenda.soon();
    }
    if (wasFar != isFar()) {
      wasFar = isFar();
      if (!isBystander()) {
        links.listener.onDistance(this);
      }
    }
    if (answerAwaited || down) {
      answerAwaited = confirmedUs < probedUs;
      down = false;
      links.stir();
      links.listener.onAnswer(this);
    }
  }

  /** Gives the link up if its time has come. It runs before the groups are polled. */
  void judge() {
    if (wasSuspect != isSuspect()) {
      wasSuspect = !wasSuspect;
      links.stir();
      if (wasSuspect && isWatched()) {
        links.corroborate(this);
      }
    }
    if (agenda.due(watch.detector.deadAtUs()) || stream.hasOverflowed()) {
      links.station.counters.add(Counter.LINKS_DOWN, isWatched() ? 1 : 0);
      if (!down) {
        boolean fellSilent = credential() != null && isSuspect();
        downSinceUs = fellSilent ? watch.detector.outageBeganUs() : LONG_AGO;
      }
      down = true;
      contested = namesakeProved = false;
      watch.end();
      abandon();
      // If it still hears us, this is how it learns that the link is one-way.
      sender.acknowledgeAtOnce();
      if (namesake != null) {
        links.sessions.dialBack(agenda.nowUs(), namesake);
        namesake = null;
      }
    }
  }

  /** R2: the verdict comes at once. With no session left, the detector would need many dials. */
  void expel() {
    hangUp();
    down = true;
    downSinceUs = LONG_AGO;
    watch.end();
    abandon();
  }

  /** Resets the link, if a stream has begun. */
  public void abandon() {
    watch.detector.forget();
    reset(isInUse() ? stream.epoch + 1 : stream.epoch);
  }

  private void reset(long newEpoch) {
    boolean used = isInUse();
    stream = new Stream(newEpoch);
    if (used) {
      agenda.urgent();
      links.stir();
      links.listener.onReset(this);
    }
  }

  /** The first step of a flush. */
  void prepare() {
    wasFlooded |= isFlooded();
    asideBefore = stream.siding.bytes();
    path.review();
    if (isWanted()) {
      watch.renew(longRttUs());
    }
    detecting = watch.review(contested || !stream.isIdle());
  }

  Sender.Need need() {
    Sender.Need need = hasSession() ? sender.need(stream) : Sender.Need.NOTHING;
    return probeWanted && need.compareTo(Sender.Need.PROBE) > 0 ? Sender.Need.PROBE : need;
  }

  /** Sends one packet of what it needs to. */
  void sendNext() {
    if (need() == Sender.Need.PROBE) {
      probeWanted = false;
      probedUs = agenda.nowUs();
      firstUnansweredUs =
          answerAwaited && confirmedUs < firstUnansweredUs ? firstUnansweredUs : probedUs;
      answerAwaited = true;
      ask();
    } else if (line.current() instanceof Session session) {
      sender.sendChunks(session, stream);
    }
  }

  /** Only what really goes out counts as a question. */
  private void ask() {
    long nowUs = agenda.nowUs();
    boolean dials =
        line.dialAtUs(longRttUs()) <= nowUs
            && (line.isUseless() || !isFar() || links.uplink.redials.take(nowUs))
            && links.mayDial(this);
    if (dials) {
      line.dial(nowUs, dialsBriefly && !detecting);
    }
    dialsBriefly = false;
    if (dials || hasSession()) {
      line.onAsked(nowUs);
      watch.detector.onAsked(nowUs);
    }
    if (line.current() instanceof Session session) {
      sender.sendProbe(session, stream);
    }
  }

  private long probeAtUs() {
    return Math.max(
        watch.detector.probeAtUs(), hasSession() ? LONG_AGO : line.dialAtUs(longRttUs()));
  }

  /**
   * The last step of a flush: what the two ends' failure detectors need goes whatever the budget
   * says. Returns whether the link needs further polls.
   */
  boolean finish() {
    if ((wasFlooded && !isFlooded()) || stream.siding.bytes() < asideBefore) {
      // What has waited for room (V15) should not wait for its group's next turn as well.
      wasFlooded = false;
      links.stir();
      agenda.soon();
    }
    if (detecting && probeAtUs() <= agenda.nowUs()) {
      ask();
    }
    if (agenda.due(sender.acknowledgeAtUs())) {
      sender.sendAcknowledgement(line.current(), stream);
    }
    if (detecting) {
      agenda.wakeAt(Math.min(probeAtUs(), watch.detector.deadAtUs()));
      agenda.due(watch.detector.suspectAtUs());
    }
    return detecting || wasSuspect || probeWanted || sender.acknowledgeAtUs() < Agenda.NEVER;
  }

  /** Tries a larger packet if one is due, though no traffic needs it. Returns its size, or 0. */
  int measure() {
    if (!(line.current() instanceof Session session)) {
      return 0;
    }
    path.mtu.onWaste(Protocol.MAX_DATAGRAM_BYTES);
    return sender.probeSize(session, stream);
  }

  void forgetPacketSize() {
    path.mtu.startOver();
  }

  /** Of what has arrived and cannot be handed over yet. */
  long heldBytes() {
    return stream.heldBytes();
  }

  /** Of what is queued, that which the peer has asked for, and so shares with no other link. */
  long replyBytes() {
    return stream.replyBytes();
  }

  /** R5: whether frames about revocations are still waiting to go. */
  public boolean hasExpressQueued() {
    return stream.expressOut.queuedBytes() > 0;
  }

  /** Roughly what it will cost to send what is queued. */
  long waitingBytes() {
    return stream.queuedBytes() + (stream.hasRepairs() ? Chunk.MAX_BYTES : 0);
  }

  /** The same with what waits in the siding, which costs the budget nothing yet. */
  long queuedBytes() {
    return waitingBytes() + stream.siding.bytes();
  }

  boolean isOverdue() {
    return detecting && watch.isOverdue();
  }

  long lastPacketUs() {
    return sender.lastPacketUs();
  }

  void hangUp() {
    line.close();
  }

  long usedUs() {
    return Math.max(line.heardUs(), probedUs);
  }

  Status.Peer status() {
    return peer.status(reach(), path.estimator().smoothedRttUs(), path.mtu.bytes());
  }

  private Status.Reach reach() {
    long nowUs = agenda.nowUs();
    boolean ignored = answerAwaited && nowUs - firstUnansweredUs > SECOND + longRttUs();
    if (down || ignored) {
      long heardUs = Math.max(line.heardUs(), unheardUs);
      boolean deaf = nowUs - heardUs < LIVELY_US && heardUs > confirmedUs + SECOND;
      return deaf ? Status.Reach.ONE_WAY : Status.Reach.NO_ANSWER;
    }
    return isLively() ? Status.Reach.UP : answerAwaited ? Status.Reach.PROBING : Status.Reach.IDLE;
  }

  @Override
  public String toString() {
    return name();
  }
}
