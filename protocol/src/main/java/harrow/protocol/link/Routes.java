package harrow.protocol.link;

import harrow.protocol.api.Address;
import harrow.protocol.api.Counter;
import harrow.protocol.api.Protocol;
import harrow.protocol.api.Status;
import harrow.protocol.link.RoutePacket.Relayed;
import harrow.protocol.session.Session;
import harrow.protocol.session.Sessions;
import harrow.protocol.session.TokenBucket;
import harrow.protocol.station.Promised;
import harrow.protocol.station.Station;
import harrow.protocol.wire.Writer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The ways beneath the sessions (W1). Every datagram of theirs leaves through here, is wrapped if
 * it goes through a relay, and is counted and charged to the uplink that it crosses.
 */
final class Routes {
  static final int IP_AND_UDP_BYTES = 28;

  /** With timestamps, and the length that frames a datagram. */
  private static final int IP_AND_TCP_BYTES = 54;

  private static final int MORE_FOR_IPV6 = 20;

  final Relays relays;
  final Forwarder forwarder;
  final Halves halves = new Halves();

  private final Station station;
  private final Uplink uplink;
  private final PeerTable peers;
  private final Writer plain = new Writer(0);
  private final byte[] sealed = new byte[Protocol.MAX_DATAGRAM_BYTES];

  /** The replies to handshakes that the budget pays for: a whole group's at once, and few after. */
  private final TokenBucket paidReplies = new TokenBucket(512, 2);

  Routes(Station station, Uplink uplink, PeerTable peers) {
    this.station = station;
    this.uplink = uplink;
    this.peers = peers;
    relays = new Relays(station);
    forwarder = new Forwarder(station, peers, this);
  }

  /** Sends a datagram of that link's, or one for an address at which nobody is known. */
  void transmit(@Nullable Link link, Address to, byte[] datagram, int length) {
    emit(link, to, datagram, length, link == null || link.drawsOnBudget());
  }

  void send(Link link, Session session, Address to, RoutePacket packet) {
    boolean paid = link.drawsOnBudget() || (to.isRelayed() && !link.isBystander());
    emit(link, to, sealed, seal(session, packet), paid);
  }

  /** The two ends pace what a relay passes on, so its own budget has no say. */
  void forward(Link link, Session session, byte[] packet, int length) {
    emit(link, session.address(), sealed, session.sealRouting(packet, length, sealed), false);
  }

  /** L10: or a stranger could spend the whole budget, though its junk crossed no uplink. */
  void reply(Address to, byte[] datagram, Sessions.Reply kind) {
    long nowUs = station.nowUs();
    Link link = peers.at(to);
    boolean paid = (link == null || link.drawsOnBudget()) && paidReplies.take(nowUs);
    if (paid
        || kind == Sessions.Reply.NOTICE
        || (link != null ? !link.isFar() : station.isOnLocalNetwork(to))
        || uplink.replies.take(
            nowUs, to, datagram.length + IP_AND_UDP_BYTES, kind == Sessions.Reply.RESPONSE)) {
      emit(link, to, datagram, datagram.length, paid);
    }
  }

  /** Visits the longer ways to a peer: TCP if it is a relay, and otherwise the relays. */
  void forEachDetour(Link link, Consumer<Address> visit) {
    if (!link.peer.isRelay()) {
      relays.forEachWayTo(link.peer, visit);
    } else if (station.effects.hasTcp() && relays.numberOf(link) >= 0 && link.isSilent()) {
      link.contact().address().overTcp().forEach(visit);
    }
  }

  /** A relay may say that a packet is from anybody, and no relay is reached through another. */
  boolean mayLead(Address route, Link link) {
    return !route.isRelayed() || (route.device() == link.peer.device() && !link.peer.isRelay());
  }

  /** Whether to challenge an address that is offered by a peer whom a relay sees at the other. */
  boolean isWorthTrying(Address offer, Address outside) {
    return offer.isDirect() && (offer.equals(outside) || peers.mayShareNetwork(outside, offer));
  }

  /** A search tries several addresses, and together they should cost no more than the probes. */
  long challengeGapUs() {
    return 3 * uplink.probeGapUs();
  }

  Status.Way wayOf(Link link) {
    Address route = link.route.address();
    Link relay = route.isRelayed() ? relays.linkOf(route.relay()) : null;
    return new Status.Way(
        relay == null ? "" : relay.name(),
        (relay == null ? route : relay.route.address()).isTcp(),
        link.peer.isRelay(),
        link.route.meter.bytesPerDay(station.nowUs()),
        !link.isFar());
  }

  /** What a datagram of that length takes of the network, when it goes or comes that way. */
  int wireBytes(Address route, int length) {
    if (route.isRelayed() && relays.linkOf(route.relay()) instanceof Link relay) {
      return wireBytes(relay.route.address(), length + Relayed.OVERHEAD_BYTES);
    }
    return length
        + (route.isTcp() ? IP_AND_TCP_BYTES : IP_AND_UDP_BYTES)
        + (route.isV4() ? 0 : MORE_FOR_IPV6);
  }

  private int seal(Session session, RoutePacket packet) {
    packet.write(plain.clear());
    return session.sealRouting(plain.array(), plain.size(), sealed);
  }

  private void emit(@Nullable Link link, Address to, byte[] datagram, int length, boolean paid) {
    if (length == 0 || to.isWildcard()) {
      return;
    }
    if (to.isRelayed()) {
      relay(link, to, Arrays.copyOf(datagram, length), paid);
      return;
    }
    station.counters.count(Counter.PACKETS_SENT);
    station.counters.add(Counter.BYTES_SENT, length);
    if (link != null) {
      link.route.meter.add(wireBytes(to, length));
    }
    if (paid) {
      uplink.budget.spend(length + IP_AND_UDP_BYTES);
    }
    station.effects.transmit(to, datagram, length);
  }

  private void relay(@Nullable Link link, Address to, byte[] datagram, boolean paid) {
    if (relays.linkOf(to.relay()) instanceof Link relay
        && relay.sessions.current() instanceof Session session) {
      boolean cut =
          Halves.areNeededFor(datagram.length)
              && (link == null || link.path.mtu.bytes() == Promised.LEAST_DATAGRAM_BYTES);
      for (byte[] part : cut ? halves.cut(datagram) : List.of(datagram)) {
        int length = seal(session, new Relayed(to.device(), part));
        station.counters.add(Counter.BYTES_SENT_BY_RELAY, length);
        emit(link, session.address(), sealed, length, paid);
      }
    }
  }
}
