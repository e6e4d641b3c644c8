package harrow.protocol.network;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.api.Address;
import harrow.protocol.api.LocalNetwork;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** How one computer is attached to a {@link Network}: its addresses, NAT, firewall and uplink. */
public class Computer {
  public static final int HOST_BITS = 12;

  private static final long FIREWALL_MEMORY_US = 30 * SECOND;

  /** Where it stands, whatever its node is told. */
  public final String site;

  /** Where other sites see it, if it is behind a NAT. They reach it nowhere else. */
  public @Nullable Address outside;

  /** That address is no NAT's, but a second interface of its own, with the default route. */
  public boolean ownsOutside;

  /** Its NAT gives it another port for each destination, as a carrier's often does (RFC 4787). */
  public boolean symmetricNat;

  /** Its firewall lets in only replies from other sites, for half a minute. */
  public boolean onlyDials;

  /** Its firewall drops all that comes in. */
  public boolean deaf;

  /** A node of the same host, which it sees at the loopback address, and is seen by so. */
  public @Nullable Computer housemate;

  /** The same, for any number of nodes: those of one host are each other's housemates. */
  public @Nullable String host;

  /** Sees each datagram that it sends, and where to. */
  public BiConsumer<Address, byte[]> tap = (_, _) -> {};

  /** The bytes a second that it can send, or 0 for any number. The rest queue. */
  public int uplinkRate;

  /** What would wait longer than this is dropped. */
  public long uplinkQueueUs = NEVER;

  /** So much passes at once after a pause, as through a token bucket. */
  public int uplinkBurstBytes;

  public long longestQueueUs;

  protected final Network network;
  Network.@Nullable Program program;
  boolean frozen;

  /** It receives at all of them, and sends from the last. */
  private final List<Address> addresses = new ArrayList<>();

  private final Map<Address, Long> sentToUs = new HashMap<>();
  private final Map<Address, Address> natMappings = new HashMap<>();
  private long uplinkFreeUs;

  protected Computer(Network network, String site, Address address) {
    this.network = network;
    this.site = site;
    addresses.add(address);
    network.computers.add(this);
  }

  public final Address address() {
    return addresses.getLast();
  }

  /** A frozen computer does not run, and what is sent to it is lost. Its clock goes on. */
  public final void freeze(boolean on) {
    frozen = on;
  }

  /** It gains an address, from which it now sends. The old one still receives. */
  public final void dock(Address address) {
    addresses.add(address);
  }

  /** It loses the older of two addresses. */
  public final void undock() {
    addresses.removeFirst();
  }

  /** It has a new address in place of the old, as from DHCP. Its program is not told. */
  public final void moveTo(Address address) {
    addresses.clear();
    dock(address);
  }

  /** Its NAT has that address from now on, and has forgotten all that it knew. */
  public final void replaceNat(Address address) {
    outside = address;
    natMappings.clear();
    sentToUs.clear();
  }

  public final LocalNetwork network() {
    return new LocalNetwork(address(), Integer.SIZE - HOST_BITS);
  }

  public final Address loopback() {
    return Address.v4(0x7f000001, 7400 + network.computers.indexOf(this));
  }

  public final void transmit(Address to, byte[] datagram, int length) {
    byte[] bytes = Arrays.copyOf(datagram, length);
    long nowUs = network.nowUs();
    tap.accept(to, bytes);
    if (tracksConnections()) {
      sentToUs.put(to, nowUs);
    }
    if (symmetricNat && outside != null) {
      int port = outside.port() + 1 + natMappings.size();
      natMappings.putIfAbsent(to, new Address(outside.high(), outside.low(), port));
    }
    if (uplinkRate == 0) {
      network.carry(this, to, bytes);
    } else if (uplinkFreeUs - nowUs < uplinkQueueUs) {
      long takesUs = (length + Network.IP_AND_UDP_BYTES) * SECOND / uplinkRate;
      uplinkFreeUs =
          Math.max(uplinkFreeUs, nowUs - uplinkBurstBytes * SECOND / uplinkRate) + takesUs;
      longestQueueUs = Math.max(longestQueueUs, uplinkFreeUs - nowUs);
      network.at(Math.max(nowUs, uplinkFreeUs), () -> network.carry(this, to, bytes));
    }
  }

  /** A datagram has reached its firewall. */
  public final void receive(Address from, byte[] datagram) {
    if (program != null && !frozen && admits(from)) {
      program.receive(network.nowUs(), from, datagram);
    }
  }

  /** Whether its local network carries broadcasts. Some do not, so nothing else may need them. */
  protected boolean hearsBroadcasts() {
    return false;
  }

  protected final boolean isHousemate(Computer other) {
    return other.equals(housemate) || (host != null && host.equals(other.host));
  }

  final boolean owns(Address address) {
    return addresses.contains(address);
  }

  /** Whether what the other sends to that address comes here. */
  public final boolean isAt(Address address, Computer other) {
    if (isHousemate(other) && address.equals(loopback())) {
      return true;
    } else if (site.equals(other.site)) {
      return owns(address) || (hearsBroadcasts() && address.equals(other.network().broadcast()));
    }
    return outside == null
        ? owns(address)
        : address.equals(publicAddress(other.publicAddress(address)));
  }

  /** Where a datagram seems to come from, which it sends to the other at that address. */
  public final Address addressSeenFrom(Computer other, Address destination) {
    if (isHousemate(other)) {
      return loopback();
    }
    return site.equals(other.site) ? address() : publicAddress(destination);
  }

  private Address publicAddress(Address destination) {
    return outside == null ? address() : natMappings.getOrDefault(destination, outside);
  }

  private boolean admits(Address from) {
    if (deaf) {
      return false;
    }
    return !(onlyDials || symmetricNat)
        || network().contains(from)
        || network.nowUs() - sentToUs.getOrDefault(from, LONG_AGO) < FIREWALL_MEMORY_US;
  }

  /** Only a site has a firewall, so a flood's forged addresses cost other tests no heap. */
  private boolean tracksConnections() {
    return !site.isEmpty();
  }
}
