package harrow.node.udp;

import harrow.protocol.api.Address;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.UnknownHostException;
import java.security.Security;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Between the protocol's addresses, the JDK's, and text. */
public final class Addresses {
  public static final int DEFAULT_PORT = 7400;

  private static final Pattern ZONE = Pattern.compile("%([^\\]]+)(?=])");

  private static final Pattern PORT = Pattern.compile("[1-9][0-9]*");

  private Addresses() {}

  /**
   * From {@code IP} or {@code IP:PORT}. It never blocks.
   *
   * @throws IllegalArgumentException with a reason for a person
   */
  public static Address parse(String text) {
    InetSocketAddress named = split(text);
    try {
      return Address.of(InetAddress.ofLiteral(named.getHostString()).getAddress(), named.getPort());
    } catch (IllegalArgumentException e) {
      throw malformed(text, e);
    }
  }

  /**
   * Whether the host is a name, and no IP address.
   *
   * @throws IllegalArgumentException with a reason for a person, if it is neither
   */
  public static boolean isName(String text) {
    String host = split(text).getHostString();
    return !host.startsWith("[") && !host.matches("[0-9.]+");
  }

  /** Like {@link #parse}, but looks a host name up. */
  public static Address resolve(String text) throws UnknownHostException {
    return resolveAll(text).getFirst();
  }

  /** The same with a name's other addresses, of both families. */
  public static List<Address> resolveAll(String text) throws UnknownHostException {
    InetSocketAddress named = split(text);
    // The JDK would keep an answer for 30 s, and a failure for 10 s. It reads these at its first
    // lookup of any name.
    Security.setProperty("networkaddress.cache.ttl", "0");
    Security.setProperty("networkaddress.cache.negative.ttl", "0");
    return Stream.of(InetAddress.getAllByName(named.getHostString()))
        .map(ip -> Address.of(ip.getAddress(), named.getPort()))
        .toList();
  }

  public static InetSocketAddress toSocket(Address address) {
    try {
      return new InetSocketAddress(InetAddress.getByAddress(address.ip()), address.port());
    } catch (UnknownHostException e) {
      throw new IllegalStateException("an address has 4 or 16 bytes", e);
    }
  }

  /** Whether a socket that listens on one address can send to the other's family. */
  public static boolean canSend(Address listen, Address to) {
    return listen.isV4() == to.isV4() || (listen.isWildcard() && !listen.isV4());
  }

  static Optional<String> zoneIn(String text) {
    return ZONE.matcher(text).results().map(zone -> zone.group(1)).findFirst();
  }

  static InetSocketAddress toSocket(Address address, int zone) throws UnknownHostException {
    return new InetSocketAddress(
        Inet6Address.getByAddress(null, address.ip(), zone), address.port());
  }

  static Address of(InetSocketAddress address) {
    return Address.of(address.getAddress().getAddress(), address.getPort());
  }

  private static InetSocketAddress split(String text) {
    String bare = ZONE.matcher(text).replaceFirst("");
    try {
      URI uri = new URI("udp://" + bare).parseServerAuthority();
      if (!bare.equals(uri.getRawAuthority()) || uri.getUserInfo() != null || uri.getPort() == 0) {
        throw new URISyntaxException(text, "not a host and a port");
      }
      if (PORT.matcher(text).matches()) {
        // The JDK would read 7400 as the address 0.0.28.232.
        throw new URISyntaxException(text, "a port alone");
      }
      int port = uri.getPort() < 0 ? DEFAULT_PORT : uri.getPort();
      return InetSocketAddress.createUnresolved(uri.getHost(), port);
    } catch (URISyntaxException | IllegalArgumentException e) {
      throw malformed(text, e);
    }
  }

  private static IllegalArgumentException malformed(String text, Exception cause) {
    return new IllegalArgumentException(
        "'" + text + "' is not an address such as 10.0.3.7:7400 or [fd00::7]:7400", cause);
  }
}
