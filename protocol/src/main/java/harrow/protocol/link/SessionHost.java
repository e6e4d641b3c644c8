package harrow.protocol.link;

import harrow.crypto.Credential;
import harrow.protocol.api.Address;
import harrow.protocol.api.Counter;
import harrow.protocol.api.Status;
import harrow.protocol.session.ClearDial;
import harrow.protocol.session.Session;
import harrow.protocol.session.Sessions;
import harrow.protocol.station.Contact;
import harrow.protocol.station.Station;
import harrow.protocol.wire.MalformedException;
import harrow.protocol.wire.Reader;

/** Joins the sessions to the links above them, and to the routes beneath. */
final class SessionHost implements Sessions.Host {

  private final Links links;
  private final PeerTable peers;
  private final Routes routes;
  private final Station station;

  SessionHost(Links links, PeerTable peers, Routes routes) {
    this.links = links;
    this.peers = peers;
    this.routes = routes;
    station = links.station;
  }

  @Override
  public void transmit(Address to, byte[] datagram, int length) {
    routes.transmit(peers.at(to), to, datagram, length);
  }

  @Override
  public void transmit(Session session, byte[] datagram, int length) {
    routes.transmit((Link) session.attachment(), session.address(), datagram, length);
  }

  @Override
  public void reply(Address to, byte[] datagram, Sessions.Reply kind) {
    routes.reply(to, datagram, kind);
  }

  @Override
  public void established(long nowUs, Session session, long roundTripUs) {
    String name = session.credential().name();
    Address route = session.address();
    Greeting greeting;
    try {
      greeting = Greeting.decode(session.greeting());
      MalformedException.require(
          !route.isRelayed()
              || (route.device() == RoutePacket.Relayed.deviceOf(name) && !greeting.relay()),
          "not whom the relay named");
      MalformedException.require(
          !name.equals(station.identity.name()) && !links.isRevoked(session.credential()),
          "not a peer");
      MalformedException.require(!outranked(session.credential()), "its name has another key");
      MalformedException.require(!isRefused(session, true), "its name is in use");
    } catch (MalformedException e) {
      station.counters.count(Counter.HANDSHAKES_REFUSED);
      links.sessions.close(session);
      return;
    }
    String site = session.credential().grants().isEmpty() ? "" : greeting.label();
    Contact contact = new Contact(name, site, peers.addressOf(name, session));
    Link link = peers.to(contact);
    session.attachment(link);
    link.peer.greeting = greeting;
    link.watch.metered = station.isMetered || greeting.metered();
    if (!route.isRelayed()) {
      links.bind(contact.address(), link);
    }
    if (route.isDirect() && peers.bindAlias(session.dialled(), link)) {
      links.unprovedAddresses.remove(session.dialled());
    }
    link.receiver.established(session, contact, roundTripUs);
  }

  @Override
  public void arrived(Session session, Address from, int length) {
    if (session.attachment() instanceof Link link) {
      link.route.meter.add(routes.wireBytes(from, length));
      link.route.onPacket(from);
    }
  }

  @Override
  public void duplicated(Session session) {
    if (session.attachment() instanceof Link link) {
      link.route.onDuplicate();
    }
  }

  @Override
  public void receivedRouting(Session session, Address from, byte[] plain, int length) {
    if (!(session.attachment() instanceof Link link)) {
      return;
    }
    if (station.isRelay && RoutePacket.Relayed.isOne(plain, length)) {
      link.sessions.heard(station.nowUs(), session);
      arrived(session, from, length + Session.OVERHEAD_BYTES);
      routes.forwarder.forward(link, plain, length);
      return;
    }
    RoutePacket packet;
    try {
      packet = RoutePacket.read(new Reader(plain, 0, length));
    } catch (MalformedException e) {
      station.counters.count(Counter.FRAMES_REJECTED);
      return;
    }
    if (!(packet instanceof RoutePacket.Relayed)) {
      link.route.meter.add(routes.wireBytes(from, length + Session.OVERHEAD_BYTES));
    }
    link.sessions.heard(station.nowUs(), session);
    switch (packet) {
      case null -> station.counters.count(Counter.UNKNOWN_SKIPPED);
      case RoutePacket.Challenge challenge -> link.receiver.onChallenge(session, from, challenge);
      case RoutePacket.Response response -> link.receiver.onResponse(from, response);
      case RoutePacket.Query query -> links.queries.onQuery(link, session, query);
      case RoutePacket.Reply reply -> links.queries.onReply(link, reply);
      case RoutePacket.Relayed relayed -> onRelayed(link, from, relayed);
    }
  }

  /** W6: a node takes relayed datagrams only from its own relays. */
  private void onRelayed(Link link, Address from, RoutePacket.Relayed packet) {
    int relay = routes.relays.numberOf(link);
    if (from.isRelayed() || relay < 0) {
      station.counters.count(Counter.FRAMES_REJECTED);
      return;
    }
    link.route.onPacket(from);
    Address sender = Address.relayed(relay, packet.device());
    if (routes.halves.join(sender, packet.datagram()) instanceof byte[] datagram) {
      links.sessions.receive(station.nowUs(), sender, datagram, datagram.length);
    }
  }

  @Override
  public boolean hasPeerAt(Address address) {
    return peers.at(address) instanceof Link link && link.credential() != null && !link.isRevoked();
  }

  @Override
  public boolean isStarved() {
    return station.agenda.level().isStarved();
  }

  @Override
  public boolean servesMany() {
    return station.isRelay;
  }

  @Override
  public void received(long nowUs, Session session, byte[] plain, int offset, int length) {
    if (session.attachment() instanceof Link link) {
      try {
        link.receiver.receive(session, plain, offset, length);
      } catch (MalformedException e) {
        station.counters.count(Counter.FRAMES_REJECTED);
        link.abandon();
      }
      links.onReceived();
    }
  }

  @Override
  public void doubted(Address address) {
    Link relay = address.isTcp() ? routes.relays.listeningAt(address) : null;
    if ((relay != null ? relay : peers.at(address)) instanceof Link link) {
      link.prober.onDoubt(address);
    }
  }

  @Override
  public void delayed(Address dialled) {
    links.listener.onDelay(dialled);
  }

  @Override
  public void refused(Address address, Status.Reach why) {
    if (!address.isRelayed()) {
      links.unprovedAddresses.refused(station.nowUs(), address.udp(), why);
    } else if (peers.at(address) instanceof Link link) {
      links.unprovedAddresses.refused(station.nowUs(), link.contact().address(), why);
    }
  }

  @Override
  public void shown(Address address, ClearDial dial) {
    links.unprovedAddresses.shown(address, dial);
  }

  @Override
  public void unheard(Address address) {
    if (peers.at(address) instanceof Link link) {
      link.reachability.onUnheard(station.nowUs());
    } else {
      refused(address, Status.Reach.ONE_WAY);
    }
  }

  @Override
  public boolean ignores(Session offered) {
    return isRefused(offered, false);
  }

  @Override
  public void namesake(Session offered) {
    if (peers.find(offered.credential().name()) instanceof Link held) {
      held.receiver.onNamesake(offered.address());
    }
  }

  @Override
  public boolean hasTwin(Session offered) {
    return station.twins.names(station.nowUs()).contains(offered.credential().name());
  }

  private boolean isRefused(Session offered, boolean proved) {
    return peers.find(offered.credential().name()) instanceof Link held
        && held.receiver.refuses(offered, proved);
  }

  @Override
  public boolean wantsPass(Address address) {
    return peers.at(address) instanceof Link link && link.hasNoGrants();
  }

  @Override
  public byte[] greetingForRelays() {
    return Greeting.of(station).withoutLabel().encode();
  }

  @Override
  public boolean showsGrants() {
    return station.showsGrants;
  }

  @Override
  public boolean isOnOwnNetwork(Address address) {
    return address.isDirect() && (!address.isPublic() || station.isOnLocalNetwork(address));
  }

  @Override
  public boolean revoked(Credential credential) {
    return links.isRevoked(credential);
  }

  @Override
  public boolean outranked(Credential credential) {
    return links.isOutranked(credential);
  }
}
