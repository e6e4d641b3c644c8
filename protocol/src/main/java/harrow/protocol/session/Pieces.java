package harrow.protocol.session;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * Cuts a handshake packet so that it passes any path, and puts one together again (S14).
 *
 * <p>A piece is the packet's header under a type of its own, a byte with the piece's number and the
 * count of pieces, and a slice of the rest. Pieces may come in any order, and from different
 * repeats.
 */
final class Pieces {
  /** What IPv4's smallest datagram, of 576 bytes, leaves after the IP and UDP headers. */
  static final int MAX_PACKET_BYTES = 548;

  /** Enough for the longest credential and greeting. */
  private static final int MAX_COUNT = 3;

  enum Kind {
    /** Its header takes in the start of the ephemeral key, for a cookie to echo. */
    INITIATION(Packets.INITIATION_PIECE, Packets.INITIATION_NOISE + Packets.ECHO_BYTES),
    RESPONSE(Packets.RESPONSE_PIECE, Packets.RESPONSE_NOISE);

    final byte type;
    final int headerBytes;

    Kind(byte type, int headerBytes) {
      this.type = type;
      this.headerBytes = headerBytes;
    }

    /** The datagrams to send: the packet itself, if it fits. */
    List<byte[]> cut(byte[] packet) {
      if (packet.length <= MAX_PACKET_BYTES) {
        return List.of(packet);
      }
      int room = MAX_PACKET_BYTES - headerBytes - 1;
      int count = Math.ceilDiv(packet.length - headerBytes, room);
      List<byte[]> pieces = new ArrayList<>();
      for (int at = headerBytes; at < packet.length; at += room) {
        int slice = Math.min(room, packet.length - at);
        pieces.add(
            ByteBuffer.allocate(headerBytes + 1 + slice)
                .put(header(packet))
                .put((byte) ((pieces.size() << 4) | count))
                .put(packet, at, slice)
                .array());
      }
      return pieces;
    }

    byte[] header(byte[] packet) {
      byte[] header = Arrays.copyOf(packet, headerBytes);
      header[0] = type;
      return header;
    }

    boolean isPiece(byte[] piece, int length) {
      return length > headerBytes
          && length <= MAX_PACKET_BYTES
          && number(piece) < count(piece)
          && count(piece) <= MAX_COUNT;
    }

    private int number(byte[] piece) {
      return Byte.toUnsignedInt(piece[headerBytes]) >> 4;
    }

    private int count(byte[] piece) {
      return piece[headerBytes] & 0xf;
    }
  }

  private final Kind kind;
  private final byte[][] slices = new byte[MAX_COUNT][];

  Pieces(Kind kind) {
    this.kind = kind;
  }

  /**
   * Takes what {@link Kind#isPiece} has passed. Returns the whole packet, under the latest piece's
   * header, if it is now complete, and then starts afresh, so that a false piece spoils one try
   * only.
   */
  Optional<byte[]> add(byte[] piece, int length) {
    slices[kind.number(piece)] = Arrays.copyOfRange(piece, kind.headerBytes + 1, length);
    ByteBuffer whole = ByteBuffer.allocate(MAX_COUNT * MAX_PACKET_BYTES);
    whole.put(piece, 0, kind.headerBytes);
    for (int i = 0; i < kind.count(piece); i++) {
      if (slices[i] == null) {
        return Optional.empty();
      }
      whole.put(slices[i]);
    }
    Arrays.fill(slices, null);
    whole.put(0, kind == Kind.INITIATION ? Packets.INITIATION : Packets.RESPONSE);
    return Optional.of(Arrays.copyOf(whole.array(), whole.position()));
  }
}
