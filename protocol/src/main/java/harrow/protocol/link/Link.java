package harrow.protocol.link;

import static harrow.protocol.station.Agenda.LONG_AGO;

import harrow.crypto.Credential;
import harrow.protocol.api.Address;
import harrow.protocol.api.Protocol;
import harrow.protocol.api.Status;
import harrow.protocol.session.Debt;
import harrow.protocol.session.Session;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.Contact;
import harrow.protocol.station.Level;
import harrow.protocol.station.Promised;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The connection to one other node, shared by all groups. Every frame arrives once until the link
 * is reset, which drops all that is under way and is reported at both ends (L1).
 *
 * <p>This class is what the layers above see. Its parts do the work:
 *
 * <ul>
 *   <li>Who is there: {@link Peer}, {@link SessionSet} and {@link NameContest}.
 *   <li>The way there: {@link Route}.
 *   <li>Whether it answers: {@link Prober}, {@link Reachability} and {@link Watch}.
 *   <li>Frames: {@link FlowControl}, {@link SendQueue} and {@link Stream}.
 *   <li>Packets: {@link Poller} and {@link Sender} going out, {@link Receiver} and {@link Path}
 *       coming in.
 * </ul>
 */
public final class Link implements Channel {
  /** The longest answer to a roll call just fits (V15). */
  public static final int MAX_FRAME_BYTES = 9 << 17;

  final Peer peer;
  final SessionSet sessions;
  final NameContest contest = new NameContest();
  final Reachability reachability = new Reachability();
  final Route route;
  final Path path;
  final Watch watch;
  final Sender sender;
  final Prober prober;
  final Receiver receiver;
  final Poller poller;

  private final Links links;
  private final Agenda agenda;
  private final FlowControl flow;
  private final BackgroundGate background;
  private final SendQueue queue;
  private Stream stream = new Stream(0);

  /** Its place among the {@link ActiveLinks}. */
  int slot = ActiveLinks.NO_SLOT;

  /** Whether it is in the next poll, or in the one under way. */
  boolean isDue;

  /** When the steps of this poll so far have asked for its next. */
  long askedUs;

  /** When it last had a turn at the uplink. */
  long turn;

  /** What the {@link MemoryLimit} last found it to hold. */
  long countedBytes;

  /** At a relay, up to when the peer has used its share (W6). */
  final Debt forwarded = new Debt();

  /** Whether the peer is a revoked relay that has yet to be hung up on (R2). */
  boolean isDismissed;

  Link(Links links, Contact contact) {
    this.links = links;
    agenda = links.station.agenda;
    peer = new Peer(contact);
    sessions = new SessionSet(links.sessions, links.routes.relays, peer);
    route = new Route(links.routes, links.station, this, contact.address());
    path = new Path(links.uplink);
    watch = new Watch(agenda, path, links.uplink, links.nearHealth);
    sender = new Sender(links.station, links.uplink, path, watch, links.scratch);
    prober = new Prober(links, this, sessions, reachability, watch, sender);
    flow = new FlowControl(this, agenda, links.uplink, path, sender);
    background = new BackgroundGate(this, flow, links);
    queue = new SendQueue(links, this, flow, sender);
    receiver = new Receiver(links, this);
    poller = new Poller(links, this);
  }

  @Override
  public void send(byte[] bytes, Urgency urgency) {
    if (!isDismissed || urgency == Urgency.EXPRESS) {
      queue.send(links.actingFor, bytes, urgency);
    }
  }

  /** Sends the preamble, unless a frame has already taken it along. */
  public void beginStream() {
    queue.begin();
  }

  /** V15: passes on a hint that came that way. If this one is far, it waits for its turn. */
  public void passOn(List<Integer> way, String subject, byte[] hint) {
    if (isFar()) {
      links.hints.add(way, this, subject, hint);
    } else if (!isFlooded()) {
      send(hint, Urgency.ROUTINE);
    }
  }

  /** Whether the uplink's budget pays for its packets (L10, L15). */
  boolean drawsOnBudget() {
    return isFar() && !isBystander();
  }

  @Override
  public void post(long key, byte[] bytes) {
    if (!isDismissed) {
      queue.post(links.actingFor, key, bytes);
    }
  }

  @Override
  public void post(long key, Supplier<byte[]> frame) {
    if (!isDismissed) {
      queue.post(links.actingFor, key, frame);
    }
  }

  @Override
  public void sendUnreliably(byte[] frame) {
    if (!isDismissed) {
      queue.sendUnreliably(frame);
    }
  }

  @Override
  public void push() {
    if (poller.need().compareTo(Sender.Need.CONTROL) <= 0
        && !(isFar() && links.uplink.budget.controller.isLimited())) {
      poller.sendNext();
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
    return flow.room(links.actingFor, hurried);
  }

  /** L12: the messages that have been queued so far have such a deadline. */
  public void hurry() {
    flow.hurry();
  }

  boolean isHurried() {
    return stream.isHurried();
  }

  /** O14: urgent messages may be queued a little beyond that, whatever else fills the uplink. */
  public boolean hasRoomForUrgent(boolean hurried) {
    return flow.hasRoomForUrgent(links.actingFor, hurried);
  }

  /** L21: whether one frame of that kind may be queued now. If it is, call {@link #onSent}. */
  public boolean hasRoomFor(Background kind) {
    return background.hasRoomFor(kind, links.actingFor);
  }

  /** A frame of that kind has been queued. */
  public void onSent(Background kind, int bytes) {
    background.onSent(kind, bytes);
  }

  /** O14: something that ranks above bulk waits, for this link or for the uplink, if it is full. */
  public void claimRoom() {
    flow.claimRoom(links.actingFor);
  }

  /** Whether the bulk of every group must leave the room that there is to such a claim. */
  public boolean isClaimed() {
    return flow.isClaimed();
  }

  @Override
  public boolean isFlooded() {
    return flow.isFlooded(links.actingFor);
  }

  /** Whether a far path, or the uplink that it leaves by, has lately shown congestion. */
  public boolean isCongested() {
    return flow.isCongested();
  }

  /**
   * O8: whether a fast stream's receipts are overdue, which is the first sign that it has slowed.
   */
  public boolean isOverrun() {
    return flow.isOverrun();
  }

  /**
   * Whether it is suspect and not heard at all. A queue would delay packets, but keep them coming.
   */
  public boolean seemsCut() {
    return isSuspect() && watch.isMute();
  }

  /** If so, a silence is more likely its queue than a cut. */
  public boolean wasLatelyOverrun() {
    return flow.wasLatelyOverrun();
  }

  /**
   * O10: whether errands must stop. They cannot wait for room, and other groups wait behind them.
   */
  public boolean isBacklogged() {
    return flow.isBacklogged(links.actingFor);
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

  @Override
  public void watch(long spanUs) {
    watch.renew(spanUs);
    if (!watch.isOn() || slot == ActiveLinks.NO_SLOT) {
      links.activate(this);
    }
  }

  @Override
  public void expect() {
    if (watch.expect()) {
      links.activate(this);
    }
  }

  /** Sends one probe, or one dial, when the budget allows. The listener hears if it is answered. */
  public void probe() {
    prober.probe();
  }

  /** The same, for a peer that is only worth a try: it is skipped unless the uplink has room. */
  @Override
  public void probeAtLeisure() {
    prober.probeAtLeisure();
  }

  /**
   * The same, for one of many that so many nodes of this site are trying. Returns whether it has
   * been probed, now or lately.
   */
  public boolean probeInTurn(int nodes) {
    return prober.probeInTurn(nodes);
  }

  /** Whether a probe asked for at that time or later was answered, so that both directions work. */
  public boolean hasAnswered(long sinceUs) {
    return reachability.hasAnswered(sinceUs);
  }

  /** The same for the present, as nearly as two ends that may be starved can show it (L20). */
  public boolean hasJustAnswered() {
    long agreedUs = path.locality.agreed ? Math.min(minRttUs(), distance().us()) : 0;
    return hasAnswered(agenda.nowUs() - (hasStarvedEnd() ? Promised.DEEPEST_QUEUE_US : agreedUs));
  }

  /** How short of processor time the peer last said that it was (L14). */
  public Level peerLevel() {
    return path.peerLevel();
  }

  /** L20: whether this node or the peer should be spared all that can wait. */
  public boolean hasStarvedEnd() {
    return agenda.level().max(path.peerLevel()).isStarved();
  }

  /** Since when it has answered without a break. */
  public long inTouchSinceUs() {
    return reachability.inTouchSinceUs();
  }

  /** When it last answered after a verdict, or after seconds of probes that were in vain. */
  public long returnedUs() {
    return reachability.returnedUs();
  }

  /** About when the peer sent its latest answer. */
  public long answeredUs() {
    return reachability.answeredUs() - minRttUs() / 2;
  }

  /**
   * When the first such probe should be answered, if the path is no slower than the round trip
   * given or has lately been measured. It is never while the probe still waits for the budget.
   */
  public long answerDueUs(long sinceUs, long unmeasuredRttUs) {
    return !reachability.wasProbedFor(sinceUs)
        ? Agenda.NEVER
        : Math.max(sinceUs, reachability.firstUnansweredUs())
            + (isMeasured()
                ? watch.patienceFor(path.estimator().likelyRttUs(agenda.nowUs(), unmeasuredRttUs))
                : unmeasuredRttUs)
            + Watch.ACK_DELAY_US;
  }

  /**
   * Whether the peer has lately failed to answer, even if only a single probe. Both ends are
   * allowed the time between their polls (L14).
   */
  public boolean isSilent() {
    long cyclesUs = agenda.level().cycleUs() + path.peerLevel().cycleUs();
    return isDown()
        || isSuspect()
        || (reachability.awaitsAnswer()
            && answerDueUs(LONG_AGO, isMeasured() ? longRttUs() : 0) + cyclesUs <= agenda.nowUs());
  }

  /** Whether a probe would be a small packet rather than a handshake. */
  public boolean hasSession() {
    return sessions.current() != null;
  }

  @Override
  public void expectRun(long run) {
    if (credential() != null && run != run() && !sessions.isRetired(run)) {
      sessions.distrust();
      probe();
    }
  }

  @Override
  public boolean isSuspect() {
    return watch.isSuspect();
  }

  @Override
  public boolean isBehind() {
    return stream.isBehind(agenda.nowUs());
  }

  @Override
  public boolean isDown() {
    return reachability.isDown();
  }

  /** A link stays down until it is next used, so an older verdict says nothing of this fault. */
  public boolean wasJustGivenUp() {
    return isDown() && agenda.nowUs() - poller.verdictUs < Promised.SPLIT_US;
  }

  /** Whether the credential that the peer last proved has been revoked. */
  public boolean isRevoked() {
    return links.isRevoked(credential());
  }

  /** R2: whether it is revoked, and is still told of revocations. It is told nothing else. */
  public boolean isDismissed() {
    return isDismissed;
  }

  /** Whether it has answered lately, and nothing is known against it. */
  public boolean isLively() {
    return (reachability.hasAnsweredLately(agenda.nowUs()) || watch.isDormant()) && !isSuspect();
  }

  /** M1: whether either end pays for each of its bytes. */
  public boolean isMetered() {
    return watch.isPaidFor();
  }

  /**
   * M2: says whether other links show that the peer is within reach, so that this may be dormant.
   */
  public void setVouchedFor(boolean vouched) {
    if (watch.vouchedFor != vouched) {
      watch.vouchedFor = vouched;
      links.activate(this);
      if (!vouched && isWatched()) {
        probe();
      }
    }
  }

  /** Whether it is watched, the peer owes nothing, and its route has not just changed. */
  public boolean isSteady() {
    return isWatched() && !isDown() && !isSuspect() && !watch.isOverdue() && !route.hasJustMoved();
  }

  @Override
  public boolean isFar() {
    return path.isFar();
  }

  /** D5: whether both ends have labels, which then decide whether it is far. */
  public boolean isLabelled() {
    return path.locality.isLabelled();
  }

  public Distance distance() {
    return path.distance;
  }

  /** D12: says whether both ends take it for near, whatever its round trip. */
  public void setAgreedNear(boolean agreed) {
    if (path.locality.agreed != agreed) {
      path.locality.agreed = agreed;
      links.activate(this);
      receiver.reportDistance();
    }
  }

  /** Where its packets go. */
  public Address routeAddress() {
    return route.address();
  }

  @Override
  public boolean isAmple() {
    return !isFar() || links.budget().uplinkRate().isAmple();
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

  void weighGrants() {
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

  /** How long the packet last echoed was queued on its way to the peer. */
  public long queueUs() {
    return path.estimator().queueUs();
  }

  public boolean isMeasured() {
    return path.estimator().isMeasured();
  }

  /** Whether the peer says that its uplink has shown a limit. */
  public boolean isPeerLimited() {
    return path.peerGapUs() > 0;
  }

  /** The bytes a second that the peer's uplink is known to carry. */
  public double peerRate() {
    return path.courierRate();
  }

  /** The same, or half of what its site has measured or declared (L18) if that is more. */
  public double peerExpectedRate() {
    return Math.max(peerRate(), path.peerExpectedRate());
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

  /** Where this node sees the peer. Through a relay it does not. */
  public Address seenAt() {
    return route.address().isRelayed() ? Address.UNKNOWN : contact().address();
  }

  @Override
  public String name() {
    return contact().name();
  }

  /** G11: the peer has shown a credential that widens the one that it proved. */
  public void widen(Credential wider) {
    peer.widen(wider);
    reviewGrants();
  }

  /** Whether the peer has proved a credential that grants the group. */
  public boolean mayJoin(String group) {
    return !isDismissed && peer.mayJoin(group);
  }

  /** Whether the peer says that it passes on other devices' datagrams (W6). */
  public boolean isRelay() {
    return peer.isRelay();
  }

  /** Whether the peer has proved a credential that grants nothing, as a relay's does. */
  public boolean hasNoGrants() {
    return credential() instanceof Credential proved && proved.grants().isEmpty();
  }

  @Override
  public @Nullable Credential credential() {
    return peer.credential();
  }

  @Override
  public long run() {
    return peer.boot();
  }

  void hint(Contact hinted) {
    if (!isLively() && peer.hinted(hinted)) {
      sessions.onNewAddress();
    }
  }

  /** Resets the link, if a stream has begun. */
  public void abandon() {
    watch.detector.forget();
    reset(isInUse() ? stream.epoch + 1 : stream.epoch);
  }

  Stream stream() {
    return stream;
  }

  /** Drops all that is under way, and begins that epoch. */
  void reset(long newEpoch) {
    boolean used = isInUse();
    stream = new Stream(newEpoch);
    path.straggler.forget();
    if (used) {
      agenda.urgent();
      links.stir();
      links.listener.onReset(this);
    }
  }

  /** Tries a larger packet if one is due, though no traffic needs it. Returns its size, or 0. */
  int measure() {
    if (!(sessions.current() instanceof Session session)) {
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

  /** The same with what is deferred, which costs the budget nothing yet. */
  long queuedBytes() {
    return waitingBytes() + stream.deferred.bytes();
  }

  long lastPacketUs() {
    return sender.lastPacketUs();
  }

  void hangUp() {
    sessions.close();
  }

  long usedUs() {
    return Math.max(sessions.heardUs(), reachability.probedUs());
  }

  Status.Peer status() {
    Status.Reach reach =
        reachability.reach(agenda.nowUs(), sessions.heardUs(), longRttUs(), isLively());
    return peer.status(
        reach, path.estimator().smoothedRttUs(), path.mtu.bytes(), links.routes.wayOf(this));
  }

  @Override
  public String toString() {
    return name();
  }
}
