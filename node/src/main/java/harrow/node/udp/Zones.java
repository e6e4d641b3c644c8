package harrow.node.udp;

import harrow.protocol.api.Address;
import java.io.IOException;
import java.net.Inet6Address;
import java.net.NetworkInterface;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The interfaces that were named for link-local addresses, as in {@code [fe80::2%eth0]}. A zone
 * means nothing on another machine (RFC 4007), so the protocol's addresses have none.
 */
public record Zones(Map<Address, String> named) {
  /** From addresses as a person gave them. */
  public static Zones in(List<String> addresses) {
    Map<Address, String> named = new HashMap<>();
    for (String text : addresses) {
      Addresses.zoneIn(text).ifPresent(zone -> named.put(Addresses.parse(text), zone));
    }
    return new Zones(Map.copyOf(named));
  }

  /** Whether it is in fe80::/10, and so could be on any interface. */
  static boolean needsOne(Address address) {
    return address.high() >>> 54 == 0xfe80 >>> 6;
  }

  /** The same, or in 169.254/16. No route then tells the interface, so an answer must name it. */
  static boolean isLinkLocal(Address address) {
    return needsOne(address) || (address.isV4() && (int) address.low() >>> 16 == 0xa9fe);
  }

  static boolean isOne(NetworkInterface each) {
    return each.inetAddresses()
        .anyMatch(ip -> ip instanceof Inet6Address && ip.isLinkLocalAddress());
  }

  /** The interfaces that have a link-local IPv6 address now. */
  static List<NetworkInterface> present() {
    try {
      return NetworkInterface.networkInterfaces().filter(Zones::isOne).toList();
    } catch (IOException noneAtAll) {
      return List.of();
    }
  }

  /** The named zones that are not present. */
  public List<String> absent() {
    return named.keySet().stream()
        .filter(address -> indexesFor(address, present()).isEmpty())
        .map(address -> named.getOrDefault(address, ""))
        .distinct()
        .toList();
  }

  /** The interface that was named, or all of them for an address that was learned or remembered. */
  List<Integer> indexesFor(Address address, List<NetworkInterface> present) {
    String zone = named.get(address);
    return present.stream()
        .filter(each ->
            zone == null || zone.equals(each.getName()) || zone.equals("" + each.getIndex()))
        .map(NetworkInterface::getIndex)
        .limit(Interfaces.MAX_NETWORKS)
        .toList();
  }
}
