package harrow.protocol.link;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.crypto.Credential;
import harrow.protocol.api.Address;
import harrow.protocol.api.Counter;
import harrow.protocol.api.Protocol;
import harrow.protocol.api.Status;
import harrow.protocol.session.Session;
import harrow.protocol.session.Sessions;
import harrow.protocol.session.TokenBucket;
import harrow.protocol.station.Contact;
import harrow.protocol.station.Station;
import harrow.protocol.wire.MalformedException;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** All of a node's links, by the name of the peer. */
public final class Links {
  /** The layers above. */
  public interface Listener {
    void onFrame(Link link, Reader frame);

    /** Frames may have been lost both ways, and the peer has forgotten or will forget us too. */
    void onReset(Link link);

    /** A link that was new, down or knocked on has answered. */
    void onAnswer(Link link);

    /** A watched link to somewhere far has come into doubt. */
    void onDoubt(Link link);

    /** The frame that goes before all others in a stream. */
    byte[] preamble(Link link);
  }

  private static final long IDLE_SESSION_US = 600 * SECOND;
  private static final long IDLE_HINT_US = 60 * SECOND;
  private static final long SWEEP_US = SECOND;
  private static final long SITE_MEMORY_US = 10 * SECOND;

  private static final int MAX_STRANGERS = 64;
  private static final int LARGE_NETWORK = 512;

  /** Beyond this many links that no handshake has proved, hearsay about new names is dropped. */
  private static final int MAX_UNPROVED = 1024;

  final Station station;
  final Sessions sessions;
  final Listener listener;
  final Pacer pacer;
  final Stalls stalls;
  final Writer scratch = new Writer(Protocol.MAX_DATAGRAM_BYTES);

  /** A proved peer is never forgotten, lest its epoch be: the authority bounds their number. */
  private final Map<String, Link> byName = new LinkedHashMap<>();

  private final Map<Address, Link> byAddress = new HashMap<>();
  private final List<Link> active = new ArrayList<>();

  /** Addresses that were dialled or refused and have proved no name. Overflow drops the oldest. */
  private final LinkedHashMap<Address, Status.Reach> strangers = new LinkedHashMap<>();

  /** The handshakes that searches may begin. */
  private final TokenBucket dials = new TokenBucket(96, 125);

  private boolean networkLarge;
  private boolean stirred;
  private long sweptUs = LONG_AGO;
  private int unproved;
  private long siteBrokeUs = LONG_AGO;

  public Links(Station station, Listener listener) {
    this.station = station;
    this.listener = listener;
    pacer = new Pacer(station.agenda, !station.contact().site().isEmpty());
    stalls = new Stalls(station.agenda);
    byte[] greeting = new Writer(32).text(station.contact().site()).toBytes();
    sessions =
        new Sessions(
            station.identity,
            station.runKey,
            greeting,
            station.entropy,
            station.counters,
            new Host());
  }

  /** The link to a node, which may not have been tried yet. */
  public Link to(Contact contact) {
    Link link = byName.get(contact.name());
    if (link == null) {
      link = new Link(this, contact);
      byName.put(contact.name(), link);
      unproved++;
    } else {
      link.hint(contact);
    }
    return link;
  }

  /** Whether a node that a peer speaks of may be tried. Any enrolled device can invent names. */
  public boolean hasRoomFor(Contact contact) {
    return unproved < MAX_UNPROVED || byName.containsKey(contact.name());
  }

  /** The link to whoever last proved to be at an address. */
  public @Nullable Link at(Address address) {
    return byAddress.get(address);
  }

  /** Tries an address once. The listener hears of the link if it answers. */
  public void knock(Address address) {
    Link link = at(address);
    if (link != null && link.contact().address().equals(address)) {
      link.knock();
    } else if (!address.equals(station.contact().address())) {
      noteStranger(address, strangers.getOrDefault(address, Status.Reach.NO_ANSWER));
      sessions.dial(station.nowUs(), address);
    }
  }

  public boolean isLively(String name) {
    Link link = byName.get(name);
    return link != null && link.isLively();
  }

  public List<Link> watched() {
    return active.stream().filter(Link::isWatched).toList();
  }

  public Collection<Link> all() {
    return byName.values();
  }

  public void receive(Address from, byte[] datagram, int length) {
    station.counters.count(Counter.PACKETS_RECEIVED);
    sessions.receive(station.nowUs(), from, datagram, length);
  }

  /** Gives up the links whose time has come. */
  public void judge() {
    // The listener may wake further links, so the list can grow under us.
    for (int i = 0; i < active.size(); i++) {
      active.get(i).judge();
    }
    if (station.agenda.due(sweptUs + SWEEP_US)) {
      sweep();
    }
  }

  public void flush() {
    station.agenda.flushing();
    pacer.refill();
    stirred = pacer.isFull();
    if (pacer.isCrowded() && !active.isEmpty()) {
      // Whoever goes last meets an empty budget or a full queue, so they take turns.
      Collections.rotate(active, station.pick(active.size()));
    }
    int kept = 0;
    for (int i = 0; i < active.size(); i++) {
      Link link = active.get(i);
      link.active = link.flush();
      if (link.active) {
        active.set(kept++, link);
      }
    }
    while (active.size() > kept) {
      active.removeLast();
    }
  }

  /** L9: this node did not run for a while, and must not hold that against its peers. */
  public void excuse(long pausedUs) {
    for (Link link : active) {
      link.excuse(pausedUs);
    }
  }

  /** L13: the more nodes there are, the longer the stalls that some of them will have. */
  public void networkHas(int nodes) {
    stalls.expectAmong(nodes);
    networkLarge = nodes > (networkLarge ? LARGE_NETWORK * 3 / 4 : LARGE_NETWORK);
  }

  /** Whether a third or more of the ways that have been measured are long ones. */
  public boolean areOftenLong() {
    int measured = 0;
    int longWays = 0;
    for (Link link : all()) {
      measured += link.floorUs() > 0 ? 1 : 0;
      longWays += link.floorUs() >= Link.VERY_FAR_US ? 1 : 0;
    }
    return 3 * longWays >= measured;
  }

  public boolean isNetworkLarge() {
    return networkLarge;
  }

  /** Hangs up on every peer whose credential has been revoked. */
  public void expelRevoked() {
    for (Link link : List.copyOf(all())) {
      if (isRevoked(link.credential())) {
        link.hangUp();
        link.abandon();
      }
    }
  }

  public List<Status.Peer> status() {
    List<Status.Peer> peers = new ArrayList<>();
    for (Link link : all()) {
      Status.Peer peer = link.status();
      if (isRevoked(link.credential())) {
        peer =
            new Status.Peer(
                peer.name(), peer.site(), peer.address(), Status.Reach.REVOKED, 0, peer.grants());
      }
      peers.add(peer);
    }
    strangers.forEach(
        (address, reach) -> peers.add(new Status.Peer("", "", address, reach, 0, List.of())));
    return peers;
  }

  /**
   * Whether this node's own site seems to be in one piece. If so, a cut probably follows the sites,
   * and one member of another site stands for all of them in a search.
   */
  public boolean isSiteWhole() {
    String site = station.contact().site();
    if (station.nowUs() - siteBrokeUs < SITE_MEMORY_US) {
      return false;
    }
    boolean anyUp = false;
    for (Link link : active) {
      if (link.contact().site().equals(site)) {
        if (link.isDoubted()) {
          return false;
        }
        anyUp |= link.isLively();
      }
    }
    return anyUp;
  }

  void gaveUp(Link link) {
    station.counters.count(Counter.LINKS_DOWN);
    if (link.contact().site().equals(station.contact().site())) {
      siteBrokeUs = station.nowUs();
    }
  }

  /**
   * A group usually needs this many bytes a second to other sites, and no uplink has refused it.
   */
  public void owes(double bytesPerSecond) {
    pacer.ramp.owes(station.nowUs(), bytesPerSecond);
  }

  /** Whether this node has just had more to send to other sites than its uplink takes. */
  public boolean hasUplinkOverflowed() {
    return pacer.hasOverflowed();
  }

  /** Whether the uplink has shown no limit lately. */
  public boolean hasRoomToSpare() {
    return pacer.hasRoomToSpare();
  }

  /** In bytes a second, as it was when it last overflowed. */
  public long uplinkCapacity() {
    return (long) pacer.capacity();
  }

  void stir() {
    stirred = true;
  }

  /** Whether any link is in doubt, or anything has changed that a group might act on. */
  public boolean isStirred() {
    return stirred;
  }

  void activate(Link link) {
    if (!link.active) {
      link.active = true;
      active.add(link);
    }
  }

  boolean mayDial() {
    return dials.take(station.nowUs());
  }

  /** The way that other links to that site share, or a new one. */
  Way wayTo(String site) {
    for (Link link : all()) {
      if (!site.isEmpty() && link.way().site.equals(site)) {
        return link.way();
      }
    }
    return new Way(site);
  }

  private void sweep() {
    long nowUs = station.nowUs();
    sweptUs = nowUs;
    station.agenda.wakeAt(nowUs + SWEEP_US);
    sessions.expire(nowUs);
    all()
        .removeIf(link ->
            link.credential() == null && !link.active && nowUs - link.usedUs() > IDLE_HINT_US);
    pacer.watching((int) watched().stream().filter(Link::isFar).count());
    unproved = 0;
    for (Link link : all()) {
      unproved += link.credential() == null ? 1 : 0;
      if (nowUs - link.usedUs() > IDLE_SESSION_US) {
        link.hangUp();
      }
    }
  }

  private boolean isRevoked(@Nullable Credential credential) {
    return credential != null
        && station.revocations.covers(credential.name(), credential.generation());
  }

  private void noteStranger(Address address, Status.Reach reach) {
    strangers.put(address, reach);
    if (strangers.size() > MAX_STRANGERS) {
      strangers.pollFirstEntry();
    }
  }

  private final class Host implements Sessions.Host {
    @Override
    public void transmit(Address to, byte[] datagram, int length) {
      station.counters.count(Counter.PACKETS_SENT);
      station.counters.add(Counter.BYTES_SENT, length);
      station.effects.transmit(to, datagram, length);
    }

    @Override
    public void established(long nowUs, Session session, long roundTripUs) {
      String name = session.credential().name();
      Reader greeting = new Reader(session.greeting());
      Contact contact;
      try {
        contact = new Contact(name, greeting.text(), session.address());
        MalformedException.require(
            !name.equals(station.identity.name()) && !isRevoked(session.credential()),
            "not a peer");
      } catch (MalformedException e) {
        station.counters.count(Counter.HANDSHAKES_REFUSED);
        sessions.close(session);
        return;
      }
      Link link = to(contact);

      session.attachment(link);
      strangers.remove(session.address());
      byAddress.values().remove(link);
      byAddress.put(session.address(), link);
      link.established(session, contact, session.run(), roundTripUs);
    }

    @Override
    public void received(long nowUs, Session session, byte[] plain, int offset, int length) {
      if (session.attachment() instanceof Link link) {
        try {
          link.receive(session, plain, offset, length);
        } catch (MalformedException e) {
          station.counters.count(Counter.FRAMES_REJECTED);
          link.abandon();
        }
      }
    }

    @Override
    public void refused(Address address, Status.Reach why) {
      noteStranger(address, why);
    }

    @Override
    public boolean revoked(Credential credential) {
      return isRevoked(credential);
    }
  }
}
