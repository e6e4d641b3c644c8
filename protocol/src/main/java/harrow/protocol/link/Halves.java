package harrow.protocol.link;

import harrow.protocol.api.Address;
import harrow.protocol.station.Promised;
import harrow.protocol.wire.Writer;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a datagram in two where every path must carry it, but need not with a relay's header (W6).
 * Halves that are wrongly joined fail the session's check.
 *
 * <pre>
 * half  type 1, the pair's number and which half it is 1, bytes
 * </pre>
 */
final class Halves {
  /** It is the type of no other datagram. */
  private static final byte TYPE = 17;

  private static final int HEADER_BYTES = 2;

  /** Overflow drops the half that has waited longest. */
  private static final int MAX_WAITING = 128;

  private record Key(Address from, int number) {}

  private final LinkedHashMap<Key, byte[]> waiting = new LinkedHashMap<>();
  private int next;

  static boolean areNeededFor(int length) {
    return length <= Promised.LEAST_DATAGRAM_BYTES
        && length + RoutePacket.Relayed.OVERHEAD_BYTES > Promised.LEAST_DATAGRAM_BYTES;
  }

  List<byte[]> cut(byte[] datagram) {
    int middle = datagram.length / 2;
    return List.of(half(datagram, 0, middle), half(datagram, middle, datagram.length - middle));
  }

  private byte[] half(byte[] datagram, int offset, int length) {
    Writer out = new Writer(HEADER_BYTES + length).u8(TYPE).u8(next++ & 0xff);
    return out.raw(datagram, offset, length).toBytes();
  }

  /** Returns a whole datagram, or null if this is a half whose other has yet to come. */
  byte @Nullable [] join(Address from, byte[] datagram) {
    if (datagram.length <= HEADER_BYTES || datagram[0] != TYPE) {
      return datagram;
    }
    byte[] other = waiting.remove(new Key(from, datagram[1] ^ 1));
    if (other == null) {
      waiting.putLast(new Key(from, datagram[1]), datagram);
      // What is left of the pair that last had the opposite number would spoil its next use.
      waiting.remove(new Key(from, (byte) (datagram[1] ^ 0x80)));
      waiting.remove(new Key(from, (byte) (datagram[1] ^ 0x81)));
      if (waiting.size() > MAX_WAITING) {
        waiting.pollFirstEntry();
      }
      return null;
    }
    Writer whole = new Writer(Promised.LEAST_DATAGRAM_BYTES);
    for (byte[] half : (other[1] & 1) == 0 ? List.of(other, datagram) : List.of(datagram, other)) {
      whole.raw(half, HEADER_BYTES, half.length - HEADER_BYTES);
    }
    return whole.toBytes();
  }
}
