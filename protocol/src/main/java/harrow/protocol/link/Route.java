package harrow.protocol.link;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.api.Address;
import harrow.protocol.api.Counter;
import harrow.protocol.link.RoutePacket.Challenge;
import harrow.protocol.link.RoutePacket.Response;
import harrow.protocol.session.Session;
import harrow.protocol.station.Contact;
import harrow.protocol.station.Promised;
import harrow.protocol.station.Station;
import java.util.ArrayList;
import java.util.List;

/**
 * Chooses the address to which one link's packets go (W2 to W5). It changes only by a handshake, or
 * to an address that has answered a challenge, as in QUIC's path validation (RFC 9000, section 9).
 * Each end chooses for itself. A link that knows of no second address sends no challenge.
 */
final class Route {
  /** Beside the relays. Overflow forgets the one that was named or heard from longest ago. */
  private static final int MAX_CANDIDATES = 8;

  /** No address is challenged more often, unless it answers. */
  private static final long CHALLENGE_GAP_US = Promised.FADE_US / 5;

  /** For so long after a route has failed, no other is taken merely because it is shorter. */
  private static final long HOLD_DOWN_US = SECOND;

  /**
   * The same, if it passed challenges and nothing else, since they cannot show that it is mended.
   */
  private static final long LONG_HOLD_DOWN_US = 600 * SECOND;

  /** Loss seldom takes so many probes in a row and spares the challenges that went beside them. */
  private static final int HOLLOW_ROUNDS = 3;

  /** As in WireGuard. A NAT may forget a mapping after 30 s. */
  private static final long KEEPALIVE_US = 25 * SECOND;

  /**
   * An idle link that is metered stops looking for a direct way so long after it took its route.
   */
  private static final long PUNCHING_US = 60 * SECOND;

  final Meter meter;

  private final Routes routes;
  private final Station station;
  private final Link link;
  private final List<Candidate> candidates = new ArrayList<>(0);
  private final Backoff upgrades = new Backoff();
  private Address address;
  private long heldDownUntilUs = LONG_AGO;
  private long movedUs = LONG_AGO;
  private long takenUs = LONG_AGO;

  /** When the peer was last seen to send from the address in use. */
  private long heardUs = LONG_AGO;

  /**
   * The round trips in a row in which the route answered a challenge and the link stayed silent.
   */
  private int hollowRounds;

  private long hollowUs = LONG_AGO;

  Route(Routes routes, Station station, Link link, Address first) {
    this.routes = routes;
    this.station = station;
    this.link = link;
    address = first;
    meter = new Meter(station.nowUs());
  }

  Address address() {
    return address;
  }

  /** Whether what the peer now reports as lost may have been sent on the last route. */
  boolean hasJustMoved() {
    return station.nowUs() - movedUs < Promised.FADE_US + link.longRttUs();
  }

  /** A handshake has come that way. Returns whether it is the route from now on. */
  boolean onHandshake(Address proved) {
    if (link.hasSession() && isShorter(address, proved) && link.isLively() && !isInDoubt()) {
      return false;
    }
    if (!proved.equals(address)) {
      take(proved);
    }
    return true;
  }

  /** The peer is said to have that address too. It is tried if the route in use fails. */
  void consider(Address other) {
    if (other.isDirect()) {
      candidate(other);
    }
  }

  /** On each poll of a link whose peer must answer. */
  void poll() {
    if (!hasChoice()) {
      return;
    }
    if (isInDoubt()) {
      search();
      station.agenda.wakeAt(station.nowUs() + CHALLENGE_GAP_US);
    } else if (address.isRelayed() && isLate()) {
      routes.relays.onOverdue();
      station.agenda.wakeAt(station.nowUs() + CHALLENGE_GAP_US);
    } else {
      upgradeIfDue();
      station.agenda.wakeAt(link.watch.detector.overdueAtUs());
    }
  }

  /** A probe is going out. If the link has been idle, its route may have lapsed unnoticed. */
  void onProbe() {
    if (hasChoice() && (!link.isLively() || isInDoubt())) {
      search();
    }
  }

  /**
   * M2: whether a NAT or firewall before this node may soon forget the way, unless something is
   * sent along it.
   */
  boolean needsKeepalive() {
    Contact own = station.contact();
    boolean inTheOpen = own.address().isV4() && own.address().isPublic() && !own.mayBeBehindNat();
    return address.isDirect()
        && !inTheOpen
        && station.agenda.due(link.watch.heartbeat.sentUs() + KEEPALIVE_US);
  }

  /** W7: keeps the NATs on the way to a relay open. */
  void keepAlive() {
    challenge(candidate(address), true);
    upgradeIfDue();
  }

  /** W4: challenges every address that may lead to the peer, and the one in use beside them. */
  void search() {
    if (!link.hasSession()) {
      return;
    }
    challenge(candidate(address), true);
    link.peer.forEachAddress(this::consider);
    routes.forEachDetour(link, detour -> challenge(candidate(detour), true));
    challengeDirectly();
  }

  /** W5: both ends send to each other's addresses at once, which punches holes in their NATs. */
  private void upgradeIfDue() {
    long nowUs = station.nowUs();
    if (!address.isDirect()
        && nowUs >= heldDownUntilUs
        && !(address.isRelayed() && link.watch.isThrifty() && nowUs - takenUs > PUNCHING_US)
        && upgrades.take(nowUs)) {
      challenge(candidate(address), true);
      link.peer.forEachAddress(this::consider);
      challengeDirectly();
    }
  }

  private void challengeDirectly() {
    for (Candidate candidate : candidates) {
      if (candidate.address.isDirect()) {
        challenge(candidate, true);
      }
    }
  }

  /** A fresh and authentic packet has come from there, and was no challenge or response. */
  void onPacket(Address from) {
    if (from.equals(address)) {
      heardUs = station.nowUs();
    } else if (routes.mayLead(from, link)) {
      Candidate other = candidate(from);
      other.heardUs = station.nowUs();
      decide(other);
      if (!from.equals(address) && other.invitations.take(station.nowUs())) {
        compare(other);
      }
    }
  }

  /** W3: the peer still sends from the address in use, though a copy of that packet came first. */
  void onDuplicate() {
    heardUs = station.nowUs();
  }

  void onChallenge(Session session, Address from, Challenge challenge) {
    if (!routes.mayLead(from, link)) {
      return;
    }
    noteSource(from);
    Response response = new Response(challenge.token());
    routes.send(link, session, from, response);
    if (!from.equals(address) && from.isDirect() && address.isDirect()) {
      // Whoever sends a copy of a challenge ahead of it must not be able to keep the response.
      routes.send(link, session, address, response);
    }
    if (challenge.mutual() && (!from.equals(address) || from.isRelayed())) {
      compare(candidate(from));
    }
    for (Address offer : challenge.offers()) {
      // The route in use is not challenged for this. If it is relayed, that would be another offer.
      if (routes.isWorthTrying(offer, challenge.offers().getFirst())) {
        challenge(candidate(offer), false);
      }
    }
  }

  /** Returns when its challenge was sent, if that tested the route in use, or else long ago. */
  long onResponse(Address from, Response response) {
    for (Candidate candidate : candidates) {
      if (candidate.confirm(station.nowUs(), response.token())) {
        if (from.equals(candidate.address)) {
          noteSource(from);
        }
        if (candidate.address.equals(address)) {
          onConfirmed(candidate.confirmedUs);
          return candidate.confirmedUs;
        }
        decide(candidate);
        if (candidate.wins == 1) {
          // A second round settles it, and so this class needs no timer.
          send(candidate(address), false);
          send(candidate, false);
        }
        break;
      }
    }
    return LONG_AGO;
  }

  private void onConfirmed(long sentUs) {
    if (!link.isSilent() || link.reachability.confirmedUs() >= hollowUs) {
      hollowRounds = 0;
    }
    if (link.isSilent() && sentUs >= hollowUs + CHALLENGE_GAP_US / 2) {
      hollowUs = station.nowUs();
      if (++hollowRounds < HOLLOW_ROUNDS) {
        link.probe();
      }
    }
  }

  /** A relay may pass challenges and nothing else, so they say nothing of where the peer sends. */
  private void noteSource(Address from) {
    if (from.isRelayed()) {
      return;
    }
    if (from.equals(address)) {
      heardUs = station.nowUs();
    } else {
      candidate(from).heardUs = station.nowUs();
    }
  }

  /** W3: takes an address that has answered, if it is shorter or the one in use has not held up. */
  private void decide(Candidate other) {
    long nowUs = station.nowUs();
    if (other.wins == 0 || nowUs - other.confirmedUs > Promised.SPLIT_US) {
      return;
    }
    boolean peerUsesIt = other.heardUs >= other.firstWinUs;
    // D5: a lossy local network often loses a challenge, and a detour would cut the site in two.
    boolean confirmed =
        candidate(address).confirmedUs >= other.firstWinUs - CHALLENGE_GAP_US
            || (other.address.isRelayed() && !link.isFar() && !link.isSuspect() && !link.isDown());
    boolean peerHasLeft = peerUsesIt && heardUs < other.firstWinUs;
    if (isShorter(other.address, address) && peerUsesIt && nowUs >= heldDownUntilUs) {
      moveTo(other);
    } else if (confirmed && !peerHasLeft && !isFailing()) {
      other.wins = 0;
    } else if ((other.wins > 1 || !confirmed) && nowUs - other.firstWinUs >= link.longRttUs()) {
      boolean hollow = confirmed && isFailing() && isShorter(address, other.address);
      heldDownUntilUs = nowUs + (hollow ? LONG_HOLD_DOWN_US : HOLD_DOWN_US);
      moveTo(other);
    }
  }

  private void moveTo(Candidate other) {
    Address former = address;
    take(other.address);
    movedUs = station.nowUs();
    other.invitations.reset();
    station.counters.count(Counter.ROUTE_CHANGES);
    link.receiver.onRerouted(former, other.confirmedUs, other.roundTripUs);
  }

  private void take(Address next) {
    if (!(address.isRelayed() && next.isRelayed())) {
      // Another relay is no news of a direct way.
      upgrades.reset();
    }
    address = next;
    heardUs = takenUs = station.nowUs();
    hollowRounds = 0;
    candidates.forEach(candidate -> candidate.wins = 0);
  }

  private void compare(Candidate other) {
    challenge(candidate(address), false);
    challenge(other, false);
  }

  private void challenge(Candidate candidate, boolean mutual) {
    boolean isDetour = candidate.address.isRelayed() && !candidate.address.equals(address);
    long gapUs = Math.max(CHALLENGE_GAP_US, routes.challengeGapUs());
    if (station.nowUs() - candidate.challengedUs >= (isDetour ? routes.relays.sets() : 1) * gapUs) {
      send(candidate, mutual);
    }
  }

  private void send(Candidate to, boolean mutual) {
    if (link.sessions.current() instanceof Session session) {
      long token = to.tokenAt(station.nowUs());
      List<Address> offers = routes.relays.offersBy(to.address);
      routes.send(link, session, to.address, new Challenge(token, mutual, offers));
    }
  }

  private Candidate candidate(Address at) {
    Candidate found = null;
    for (int i = 0; i < candidates.size() && found == null; i++) {
      found = candidates.get(i).address.equals(at) ? candidates.remove(i) : null;
    }
    candidates.add(found != null ? found : new Candidate(at, station.entropy));
    if (candidates.size() > MAX_CANDIDATES + routes.relays.sets() * Relays.ENOUGH) {
      candidates.remove(candidates.getFirst().address.equals(address) ? 1 : 0);
    }
    return candidates.getLast();
  }

  private boolean hasChoice() {
    return !candidates.isEmpty() || !routes.relays.isEmpty();
  }

  private boolean isInDoubt() {
    if (link.isSuspect() || link.isDown() || isFruitless()) {
      return true;
    } else if (address.isRelayed()) {
      return isLate() && routes.relays.blames(address);
    }
    // A search crosses the uplink, so one lost beat on a metered site's network is not worth one.
    return isLate() && (link.isFar() || !station.isMetered);
  }

  private boolean isLate() {
    return link.watch.isOverdue() || link.isSilent();
  }

  /** Whether the link's own packets have had time to show that this route does not carry them. */
  private boolean isFailing() {
    return (hollowRounds >= HOLLOW_ROUNDS
            && link.isSilent()
            && link.reachability.confirmedUs() < hollowUs)
        || (isFruitless() && !hasJustMoved());
  }

  /** Whether the peer answers, and yet a chunk never arrives. A relay is sooner blamed for that. */
  private boolean isFruitless() {
    return link.path.straggler.losses() >= (address.isRelayed() ? 3 : 6);
  }

  private static boolean isShorter(Address one, Address other) {
    return one.isDirect() && !other.isDirect();
  }
}
