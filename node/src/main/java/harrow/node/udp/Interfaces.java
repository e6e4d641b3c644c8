package harrow.node.udp;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import harrow.protocol.api.Address;
import harrow.protocol.api.LocalNetwork;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.StandardProtocolFamily;
import java.nio.channels.DatagramChannel;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * This machine's IPv4 networks and IPv6 links. A thread of its own looks, since the kernel may keep
 * it waiting.
 */
public final class Interfaces implements AutoCloseable {
  private static final Duration GAP = Duration.ofSeconds(2);

  /**
   * Of networks, and of links. Each costs a small packet a try. Overflow drops the least likely.
   */
  static final int MAX_NETWORKS = 256;

  /** A longer prefix leaves no broadcast address. */
  private static final int MAX_PREFIX_BITS = 30;

  /** Reserved by RFC 5737, so that only the default route leads there. Nothing is sent to it. */
  private static final InetAddress ELSEWHERE = InetAddress.ofLiteral("192.0.2.1");

  private final int port;
  private final boolean hasV6;
  private final Thread thread =
      Thread.ofPlatform().name("interfaces").daemon().unstarted(this::run);
  private volatile List<LocalNetwork> networks = List.of();
  private volatile List<NetworkInterface> links = List.of();
  private volatile Map<Address, List<Address>> ambiguous = Map.of();

  /** A socket that is bound to one address hears no broadcast, and knows its address. */
  public Interfaces(Address listen) {
    port = listen.port();
    hasV6 = !listen.isV4();
    if (listen.isWildcard()) {
      look();
      thread.start();
    }
  }

  /** Whether what is sent to that address comes to a socket that listens on the other. */
  public static boolean leadsTo(Address address, Address listen) {
    if (!listen.isWildcard()
        || address.port() != listen.port()
        || (listen.isV4() && !address.isV4())) {
      return address.equals(listen);
    }
    InetAddress ip = Addresses.toSocket(address).getAddress();
    try {
      return ip.isLoopbackAddress() || NetworkInterface.getByInetAddress(ip) != null;
    } catch (IOException _) {
      return false;
    }
  }

  /** Throws unless this machine has that address now. */
  public static void require(Address own) throws IOException {
    InetAddress ip = Addresses.toSocket(own).getAddress();
    if (!own.isWildcard()
        && !ip.isLoopbackAddress()
        && NetworkInterface.getByInetAddress(ip) == null) {
      throw new IOException(
          "no interface of this machine has the address %s, so nothing can reach it there"
              .formatted(ip.getHostAddress()));
    }
  }

  /** Whether the kernel has IPv6 at all. */
  public static boolean haveIpv6() throws IOException {
    try (DatagramChannel _ = DatagramChannel.open(StandardProtocolFamily.INET6)) {
      return true;
    } catch (UnsupportedOperationException _) {
      return false;
    }
  }

  /** That of the default route comes first, and then the others by {@link Likelihood}. */
  public List<LocalNetwork> networks() {
    return networks;
  }

  /** The interfaces on which a link-local address may be. */
  List<NetworkInterface> links() {
    return links;
  }

  /**
   * This machine's addresses on the networks that have that broadcast address, if there are
   * several, as where no interface has had an answer from DHCP. The kernel would choose only one of
   * them.
   */
  List<Address> sourcesOf(Address broadcast) {
    return ambiguous.getOrDefault(broadcast, List.of());
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void run() {
    try {
      while (true) {
        Thread.sleep(GAP);
        look();
      }
    } catch (InterruptedException _) {
      // The node has stopped.
    }
  }

  private void look() {
    List<NetworkInterface> up;
    try {
      up = likeliestFirst();
    } catch (IOException _) {
      // There is none, or no descriptor to ask with. The next look will tell.
      return;
    }
    links = hasV6 ? up.stream().filter(Zones::isOne).toList() : List.of();
    Optional<InetAddress> outward = sourceFor(new InetSocketAddress(ELSEWHERE, port));
    networks =
        up.stream()
            .filter(Interfaces::carriesBroadcasts)
            .flatMap(each -> each.getInterfaceAddresses().stream())
            .filter(each -> each.getAddress() instanceof Inet4Address)
            .filter(each -> each.getNetworkPrefixLength() <= MAX_PREFIX_BITS)
            .sorted(Comparator.comparing(each -> !outward.equals(Optional.of(each.getAddress()))))
            .map(each ->
                new LocalNetwork(
                    Address.of(each.getAddress().getAddress(), port),
                    each.getNetworkPrefixLength()))
            .distinct()
            .limit(MAX_NETWORKS)
            .toList();
    Map<Address, List<Address>> sources =
        networks.stream()
            .collect(groupingBy(LocalNetwork::broadcast, mapping(LocalNetwork::address, toList())));
    sources.values().removeIf(addresses -> addresses.size() == 1);
    ambiguous = Map.copyOf(sources);
  }

  private static List<NetworkInterface> likeliestFirst() throws IOException {
    List<NetworkInterface> up =
        NetworkInterface.networkInterfaces()
            .filter(Interfaces::isUp)
            .sorted(Comparator.comparing(NetworkInterface::getIndex))
            .toList();
    // Sysfs is read once for each, since its counts may change during a sort.
    return up.stream()
        .collect(
            groupingBy(
                each -> Likelihood.of(Likelihood.SYSFS, each.getName()), TreeMap::new, toList()))
        .values()
        .stream()
        .flatMap(List::stream)
        .toList();
  }

  /** A container's interface may go away at any moment, which must not hide the others. */
  private static boolean isUp(NetworkInterface each) {
    try {
      return each.isUp();
    } catch (IOException _) {
      return false;
    }
  }

  private static boolean carriesBroadcasts(NetworkInterface each) {
    try {
      return !each.isLoopback() && !each.isPointToPoint();
    } catch (IOException _) {
      return false;
    }
  }

  /** The address from which the kernel would send there. Nothing is sent. */
  static Optional<InetAddress> sourceFor(InetSocketAddress peer) {
    try (DatagramSocket socket = new DatagramSocket()) {
      socket.connect(peer);
      return Optional.of(socket.getLocalAddress());
    } catch (IOException _) {
      return Optional.empty();
    }
  }
}
