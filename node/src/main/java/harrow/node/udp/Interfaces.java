package harrow.node.udp;

import harrow.protocol.api.Address;
import harrow.protocol.api.LocalNetwork;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.InterfaceAddress;
import java.net.NetworkInterface;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * This machine's IPv4 networks and IPv6 links. A thread of its own looks, since the kernel may keep
 * it waiting.
 */
public final class Interfaces implements AutoCloseable {
  private static final Duration GAP = Duration.ofSeconds(2);

  /** Overflow leaves the rest out. */
  private static final int MAX_NETWORKS = 8;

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

  /** That of the default route comes first. */
  public List<LocalNetwork> networks() {
    return networks;
  }

  /** The interfaces on which a link-local address may be. */
  List<NetworkInterface> links() {
    return links;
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
    links = hasV6 ? Zones.present() : List.of();
    List<InterfaceAddress> found = new ArrayList<>();
    try {
      for (NetworkInterface each : Collections.list(NetworkInterface.getNetworkInterfaces())) {
        if (each.isUp() && !each.isLoopback() && !each.isPointToPoint()) {
          found.addAll(each.getInterfaceAddresses());
        }
      }
    } catch (IOException _) {
      // An interface went away meanwhile, or there is none. The next look will tell.
      return;
    }
    Optional<InetAddress> outward = sourceFor(new InetSocketAddress(ELSEWHERE, port));
    networks =
        found.stream()
            .filter(each -> each.getAddress() instanceof Inet4Address)
            .filter(each -> each.getNetworkPrefixLength() <= MAX_PREFIX_BITS)
            .sorted(Comparator.comparing(each -> !outward.equals(Optional.of(each.getAddress()))))
            .limit(MAX_NETWORKS)
            .map(each ->
                new LocalNetwork(
                    Address.of(each.getAddress().getAddress(), port),
                    each.getNetworkPrefixLength()))
            .toList();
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
