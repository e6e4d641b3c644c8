package harrow.protocol.link;

import harrow.protocol.api.Address;
import harrow.protocol.api.Counter;
import harrow.protocol.api.Invariant;
import harrow.protocol.liveness.Outage;
import harrow.protocol.session.Session;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.Contact;
import harrow.protocol.station.Level;
import harrow.protocol.wire.Reader;

/** Acts on what comes from a link's peer: handshakes, and then packets (L1, L2). */
final class Receiver {
  private final Links links;
  private final Link link;
  private final Agenda agenda;
  private final Peer peer;
  private final SessionSet sessions;
  private final Reachability reachability;
  private final NameContest contest;
  private final Prober prober;
  private final Path path;
  private final Watch watch;
  private final Sender sender;

  /** The distance that the listener last heard of. */
  private boolean wasFar = true;

  private long highestEpoch;

  /** Whether a change of route has passed for an answer since the peer last echoed a packet. */
  private boolean reprieved;

  Receiver(Links links, Link link) {
    this.links = links;
    this.link = link;
    agenda = links.station.agenda;
    peer = link.peer;
    sessions = link.sessions;
    reachability = link.reachability;
    contest = link.contest;
    prober = link.prober;
    path = link.path;
    watch = link.watch;
    sender = link.sender;
  }

  /**
   * Whether a handshake under the peer's name must be refused (L1). If so the peer is probed until
   * it answers or is given up, and after a verdict the next such handshake succeeds.
   */
  boolean refuses(Session session, boolean proved) {
    if (reachability.isDown()
        || peer.yieldsTo(session, sessions.isRetired(session.run()), links.groups)) {
      return false;
    }
    contest.onRefused(agenda.nowUs(), session.address(), proved);
    links.activate(link);
    agenda.soon();
    return true;
  }

  /** To answer its dial would be a sign of life, so a dial of ours must show whose the name is. */
  void onNamesake(Address address) {
    if (contest.onNamesake(agenda.nowUs(), address)) {
      links.sessions.dialBack(agenda.nowUs(), address);
    }
  }

  void established(Session session, Contact proved, long roundTripUs) {
    long nowUs = agenda.nowUs();
    if (peer.isReplacedBy(session.credential(), session.run())) {
      // A dead process's handshake can finish late. The live one, returning, must see a new epoch.
      boolean returns = sessions.isRetired(session.run());
      sessions.retire(peer.boot());
      link.isDismissed = false;
      path.startOver();
      wasFar = wasFar || !leavesNetwork(link.route.address(), session.address());
      reachability.forgetOutage();
      watch.startOver();
      highestEpoch = Math.max(highestEpoch, link.stream().epoch);
      link.reset(returns ? highestEpoch + 1 : 0);
    } else if (peer.credential() == null && session.credential().grants().isEmpty()) {
      // D11: what was queued before anybody knew that this is a relay may name groups.
      link.abandon();
    }
    boolean moved = !proved.address().equals(link.contact().address());
    peer.proved(proved, session.credential(), session.run());
    links.station.credentials.add(session.credential());
    link.weighGrants();
    Address former = link.route.address();
    boolean taken = link.route.onHandshake(session.address());
    sessions.heard(nowUs, session);
    follow(former, taken ? roundTripUs : 0);
    // Whoever began it, a new session is news. The responder hears of it by our first packet.
    watch.heartbeat.repeat();
    reachability.expectAnswer();
    prober.cancel();
    if (session.initiator()) {
      sender.acknowledgeAtOnce();
    }
    links.activate(link);
    agenda.output();
    if (moved && link.isInUse()) {
      links.listener.onMoved(link);
    }
    answered(nowUs - (roundTripUs > 0 ? roundTripUs : link.longRttUs()));
  }

  void onChallenge(Session session, Address from, RoutePacket.Challenge challenge) {
    watch.detector.onHeard(agenda.nowUs());
    if (link.route.address().isRelayed() && !challenge.offers().isEmpty()) {
      peer.movedTo(challenge.offers().getFirst());
    }
    link.route.onChallenge(session, from, challenge);
  }

  void onResponse(Address from, RoutePacket.Response response) {
    long sentUs = link.route.onResponse(from, response);
    if (peer.isRelay() && sentUs != Agenda.LONG_AGO) {
      reachability.onAnswer(agenda.nowUs(), sentUs);
    }
  }

  /** W3: the link has a new route, on which a challenge that was sent then has been answered. */
  void onRerouted(Address former, long sentUs, long roundTripUs) {
    Address route = link.route.address();
    follow(former, roundTripUs);
    links.activate(link);
    agenda.output();
    prober.probeAgain();
    // A relay keeps the address that the operator gave, whichever of its TCP ports is in use.
    if (route.isDirect() || (route.isTcp() && !peer.isRelay())) {
      links.bind(route.udp(), link);
      boolean moved = !route.udp().equals(link.contact().address());
      peer.movedTo(route.udp());
      if (moved && (link.isInUse() || links.station.isRelay)) {
        links.listener.onMoved(link);
      }
    }
    if (!reprieved) {
      // Only once, or routes that pass nothing but challenges could put off a verdict for ever.
      reprieved = true;
      answered(sentUs);
    }
  }

  /** D5: one of the two may have moved to another site, and the sites must not share a name. */
  private boolean leavesNetwork(Address former, Address route) {
    return !route.equals(former)
        && !route.isLoopback()
        && !links.station.effects.localNetworks().isEmpty()
        && !links.station.isOnLocalNetwork(route);
  }

  /** Points the sessions at the link's route. What was measured on a way that differs is void. */
  private void follow(Address former, long roundTripUs) {
    Address route = link.route.address();
    sessions.moveTo(route);
    links.routes.relays.onSuccess(route);
    boolean direct = route.isDirect() && former.isDirect();
    if (direct ? !link.isFar() && leavesNetwork(former, route) : !route.equals(former)) {
      path.startOver();
      path.setLeg(route.isRelayed() ? links.routes.relays.leg : null);
    } else if (!route.equals(former)) {
      path.distance = new Distance();
    }
    String label = links.station.label();
    if (!label.isEmpty() && !peer.greeting.label().isEmpty()) {
      // D11: a relay's contact has no site, so whatever label it tries, it is far.
      path.locality.label(label.equals(link.contact().site()));
    }
    if (roundTripUs > 0) {
      path.onHandshake(
          agenda.nowUs(), roundTripUs, agenda.resumedUs(), agenda.level() != Level.IDLE);
    }
  }

  void receive(Session session, byte[] packet, int offset, int length) {
    long nowUs = agenda.nowUs();
    Invariant.check(session.run() == peer.boot(), "only the run that holds a link is heard on it");
    Reader in = new Reader(packet, offset, length);
    Header header =
        sender.compression.complete(Header.read(in), in.remaining() == 0, session.skipped() < 0);
    sessions.heard(nowUs, session);
    if (!link.isBystander()) {
      watch.health().onPacket(session.skipped());
    }
    if (header.epoch() > link.stream().epoch) {
      link.reset(header.epoch());
    }
    boolean afterOutage = link.isSuspect() || link.route.hasJustMoved();
    if (path.onHeader(nowUs, header, session.skipped() < 0, agenda.resumedUs(), agenda.waitUs())) {
      reprieved = false;
      answered(path.echoedUs());
      if (path.locality.seemsNear()) {
        prober.probeAgain();
      }
    }
    watch.onHeard(header, session.skipped());
    if (link.isFar()) {
      links.uplink.onHeard(nowUs);
    }
    if (header.probe() || header.epoch() < link.stream().epoch) {
      sender.acknowledgeAtOnce();
    }
    if (header.sizeHeard() > 0) {
      links.trains.onCount(link);
      links.widthProbe.onCount(link);
    }
    if (header.padded()) {
      sender.confirmSize(length + Session.OVERHEAD_BYTES);
    }
    if (header.epoch() == link.stream().epoch) {
      int inFlightBytes = link.stream().inFlightBytes();
      path.onReceipts(nowUs, header, link.stream(), afterOutage);
      if (link.stream().inFlightBytes() < inFlightBytes) {
        watch.detector.onProgress(nowUs);
      }
      if (path.needsSecondOpinion()) {
        links.corroborate(link);
      }
      if (!header.padded() && in.remaining() > 0) {
        take(in);
      }
    }
    links.activate(link);
    agenda.wakeAt(sender.acknowledgeAtUs());
    if (link.stream().isReady(path.window.bytes())) {
      agenda.soon();
    }
  }

  private void take(Reader chunks) {
    Stream taking = link.stream();
    boolean took = false;
    while (chunks.remaining() > 0) {
      Chunk chunk = Chunk.read(chunks);
      if (chunk == null) {
        links.station.counters.count(Counter.UNKNOWN_SKIPPED);
      } else if (chunk.isUnreliable()) {
        links.listener.onUnreliable(link, new Reader(chunk.array()));
      } else {
        taking.take(chunk);
        took = true;
      }
    }
    if (!took) {
      return;
    }
    sender.acknowledgeSoon(taking.hasGap());
    watch.onFrames();
    for (byte[] frame = taking.nextFrame();
        frame != null && taking == link.stream();
        frame = taking.nextFrame()) {
      long queuedBytes = taking.controlOut.queuedBytes();
      links.listener.onFrame(link, new Reader(frame));
      taking.countReplies(queuedBytes);
    }
  }

  private void answered(long sentUs) {
    long nowUs = agenda.nowUs();
    reachability.onAnswer(nowUs, sentUs);
    sessions.onAnswered();
    if (contest.onAnswer(sentUs)) {
      links.station.noteTwin(link.name());
    }
    boolean down = reachability.isDown();
    long beganUs = down ? reachability.downSinceUs() : watch.detector.outageBeganUs();
    boolean froze = watch.onAnswered(sentUs);
    if (link.speaksForSite() && (down || froze)) {
      links.nearHealth.onFreeze(nowUs, new Outage(nowUs - beganUs, nowUs));
    }
    if (link.poller.wasSuspect()) {
      agenda.soon();
    }
    reportDistance();
    if (reachability.settle()) {
      links.stir();
      links.listener.onAnswer(link);
    }
  }

  void reportDistance() {
    if (wasFar != link.isFar()) {
      wasFar = link.isFar();
      if (!link.isBystander()) {
        links.listener.onDistance(link);
      }
    }
  }
}
