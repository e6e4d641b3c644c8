package harrow.protocol.api;

import java.nio.ByteBuffer;
import java.util.List;

/**
 * Where a datagram goes, as plain numbers. Mostly that is a UDP endpoint, with IPv4 held in its
 * IPv6-mapped form. It may also be a TCP endpoint, or a device behind one of this node's relays
 * (W1). Those two kinds have no meaning at another node, and are never sent to one.
 */
public record Address(long high, long low, int port) {
  private static final long V4_PREFIX = 0xffffL << 32;

  /** Stands for the address of a peer that has only ever been met through a relay. */
  public static final Address UNKNOWN = v4(0, 0);

  /** The port for which nearly every firewall lets TCP out. */
  public static final int HTTPS_PORT = 443;

  /** RFC 6666 keeps 100::/64 for packets that are to be discarded, so no machine is there. */
  private static final long RELAYED_PREFIX = 0x0100L << 48;

  /** It is set in the port, above the 16 bits of its number. */
  private static final int TCP = 1 << 16;

  /** A device, by way of the relay to which this node has given that number. */
  public static Address relayed(int relay, long device) {
    return new Address(RELAYED_PREFIX, device, relay);
  }

  public boolean isRelayed() {
    return high == RELAYED_PREFIX;
  }

  /** Of a relayed address. */
  public int relay() {
    return port;
  }

  /** Of a relayed address. */
  public long device() {
    return low;
  }

  public boolean isTcp() {
    return (port & TCP) != 0;
  }

  /** Whether it is one machine's UDP endpoint. */
  public boolean isDirect() {
    return !isRelayed() && !isTcp() && !isWildcard();
  }

  /** The TCP endpoint of the same number. */
  public Address tcp() {
    return new Address(high, low, port | TCP);
  }

  /** The UDP endpoint of the same number. */
  public Address udp() {
    return isTcp() ? new Address(high, low, port & ~TCP) : this;
  }

  /** W8: where a relay that has this UDP endpoint listens for TCP. */
  public List<Address> overTcp() {
    return port == HTTPS_PORT || isLoopback()
        ? List.of(tcp())
        : List.of(tcp(), new Address(high, low, HTTPS_PORT).tcp());
  }

  public static Address v4(int ip, int port) {
    return new Address(0, V4_PREFIX | Integer.toUnsignedLong(ip), port);
  }

  /** From the 4 or 16 bytes of an IP address, in network order. */
  public static Address of(byte[] ip, int port) {
    ByteBuffer bytes = ByteBuffer.wrap(ip);
    return ip.length == 4
        ? v4(bytes.getInt(), port)
        : new Address(bytes.getLong(), bytes.getLong(), port);
  }

  public boolean isV4() {
    return high == 0 && (low >>> 32) == 0xffffL;
  }

  /** Whether it stands for every interface rather than for one. */
  public boolean isWildcard() {
    return high == 0 && (low == 0 || low == V4_PREFIX);
  }

  /** Whether it leads to whichever machine uses it. */
  public boolean isLoopback() {
    return isV4() ? (int) low >>> 24 == 127 : high == 0 && low == 1;
  }

  /** Whether it is in none of the private, link-local, loopback and carriers' ranges. */
  public boolean isPublic() {
    if (!isV4()) {
      return high >>> 61 == 1;
    }
    int ip = (int) low;
    return ip >>> 24 != 10
        && ip >>> 20 != 0xac1 // 172.16/12
        && ip >>> 16 != 0xc0a8 // 192.168/16
        && ip >>> 16 != 0xa9fe // 169.254/16
        && ip >>> 22 != 0x191 // 100.64/10
        && !isLoopback();
  }

  /** One machine has all of its ports, and in IPv6 a whole /64. */
  public long machine() {
    return isV4() || isRelayed() ? low : high;
  }

  /** The 4 or 16 bytes of the IP address, in network order. */
  public byte[] ip() {
    return isV4()
        ? ByteBuffer.allocate(4).putInt((int) low).array()
        : ByteBuffer.allocate(16).putLong(high).putLong(low).array();
  }

  @Override
  public String toString() {
    if (isTcp()) {
      return udp() + "/tcp";
    }
    if (isV4()) {
      return (low >> 24 & 255)
          + "."
          + (low >> 16 & 255)
          + "."
          + (low >> 8 & 255)
          + "."
          + (low & 255)
          + ":"
          + port;
    }
    StringBuilder text = new StringBuilder("[");
    for (int i = 0; i < 8; i++) {
      long word = (i < 4 ? high : low) >>> (48 - 16 * (i % 4)) & 0xffff;
      text.append(Long.toHexString(word)).append(i < 7 ? ":" : "]:");
    }
    return text.append(port).toString();
  }
}
