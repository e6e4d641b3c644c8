package harrow.protocol.link;

import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.api.Address;
import harrow.protocol.session.Session;
import harrow.protocol.station.Contact;
import harrow.protocol.station.Station;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Which link belongs to a name or to an address, and which links are no longer worth keeping. */
final class PeerTable {
  private static final long IDLE_SESSION_US = 600 * SECOND;

  private static final long IDLE_HINT_US = 60 * SECOND;

  /** Beyond this many links that no handshake has proved, hints about new names are dropped. */
  private static final int MAX_UNPROVED = 1024;

  private final Station station;
  private final Function<Contact, Link> newLink;

  /** A proved peer is never forgotten, lest its epoch be: the authority bounds their number. */
  private final Map<String, Link> byName = new LinkedHashMap<>();

  private final Map<Address, Link> byAddress = new HashMap<>();

  /**
   * Those of {@link #byName} by the number that relays know them by. It is made when first used.
   */
  private @Nullable Map<Long, Link> byDevice;

  private int unproved;

  PeerTable(Station station, Function<Contact, Link> newLink) {
    this.station = station;
    this.newLink = newLink;
  }

  /** The link to that node, which is given each address of the contact that is worth a dial. */
  Link to(Contact contact) {
    Link link = byName.get(contact.name());
    if (link == null) {
      link = newLink.apply(contact);
      byName.put(contact.name(), link);
      unproved++;
      if (byDevice != null) {
        byDevice.put(link.peer.device(), link);
      }
    } else {
      link.hint(contact);
    }
    if (contact.local() instanceof Address local
        && (contact.twoNetworks() || mayShareNetwork(contact.address(), local))) {
      link.hint(new Contact(contact.name(), contact.site(), local));
    }
    if (contact.twoNetworks() && contact.local() instanceof Address second) {
      link.route.consider(contact.address());
      link.route.consider(second);
    }
    if (station.loopback() instanceof Address mine && mayShareMachine(contact, mine)) {
      Address theirs = new Address(mine.high(), mine.low(), contact.inner().port());
      link.hint(new Contact(contact.name(), contact.site(), theirs));
    }
    if (link.credential() == null) {
      // Until a handshake the last hint is the contact, and a referral must pass on all of it
      // (T11).
      link.hint(contact);
    }
    return link;
  }

  /** D10: the loopback outlasts the machine's networks, and needs no way back through its NAT. */
  private boolean mayShareMachine(Contact other, Address loopback) {
    return other.inner().machine() == station.contact().inner().machine()
        && other.inner().port() != loopback.port();
  }

  /**
   * D10: a private address is worth a dial only from behind the same NAT, or from its subnet, or if
   * the peer has only been seen from its own machine.
   */
  boolean mayShareNetwork(Address outside, Address local) {
    Address mine = station.contact().address();
    return (outside.high() == mine.high() && outside.low() == mine.low())
        || outside.isLoopback()
        || station.isOnLocalNetwork(local);
  }

  boolean hasRoomFor(Contact contact) {
    return unproved < MAX_UNPROVED || byName.containsKey(contact.name());
  }

  @Nullable Link find(String name) {
    return byName.get(name);
  }

  @Nullable Link at(Address address) {
    return address.isRelayed() ? device(address.device()) : byAddress.get(address.udp());
  }

  @Nullable Link device(long device) {
    if (byDevice == null) {
      byDevice = new HashMap<>();
      for (Link link : all()) {
        byDevice.put(link.peer.device(), link);
      }
    }
    return byDevice.get(device);
  }

  /** The UDP address of a peer with which there is that new session, as far as it is known. */
  Address addressOf(String name, Session session) {
    if (session.address().isRelayed()) {
      return find(name) instanceof Link known ? known.contact().address() : Address.UNKNOWN;
    }
    return session.address().isTcp() ? session.dialled().udp() : session.address();
  }

  Collection<Link> all() {
    return byName.values();
  }

  /** A handshake has proved that the peer is there, and so at none of its earlier addresses. */
  void bind(Address address, Link link) {
    if (at(address) != link) {
      byAddress.values().removeIf(link::equals);
      byAddress.put(address, link);
    }
  }

  /** S16: the peer has answered for that address. Returns whether the address was free. */
  boolean bindAlias(Address dialled, Link link) {
    return byAddress.putIfAbsent(dialled, link) == null;
  }

  void unbind(Address address) {
    byAddress.remove(address);
  }

  /** Forgets the hints that came to nothing, and closes the sessions that have long been idle. */
  void sweep(long nowUs) {
    if (all()
        .removeIf(link ->
            link.credential() == null
                && link.slot == ActiveLinks.NO_SLOT
                && nowUs - link.usedUs() > IDLE_HINT_US)) {
      byDevice = null;
    }
    unproved = 0;
    for (Link link : all()) {
      unproved += link.credential() == null ? 1 : 0;
      link.route.meter.age(nowUs);
      if (nowUs - link.usedUs() > IDLE_SESSION_US) {
        link.hangUp();
      }
    }
  }
}
