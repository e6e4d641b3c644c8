package harrow.protocol.api;

import java.nio.ByteBuffer;

/** A UDP endpoint as plain numbers. IPv4 is held in its IPv6-mapped form. */
public record Address(long high, long low, int port) {
  private static final long V4_PREFIX = 0xffffL << 32;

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

  /** One machine has all of its ports, and in IPv6 a whole /64. */
  public long machine() {
    return isV4() ? low : high;
  }

  /** The 4 or 16 bytes of the IP address, in network order. */
  public byte[] ip() {
    return isV4()
        ? ByteBuffer.allocate(4).putInt((int) low).array()
        : ByteBuffer.allocate(16).putLong(high).putLong(low).array();
  }

  @Override
  public String toString() {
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
