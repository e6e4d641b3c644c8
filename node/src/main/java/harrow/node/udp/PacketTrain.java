package harrow.node.udp;

import harrow.protocol.api.Address;
import harrow.protocol.api.Protocol;
import org.jspecify.annotations.Nullable;

/** Gathers datagrams of one length that follow each other to one peer, to send them in one call. */
final class PacketTrain {
  interface Exit {
    void send(Address to, byte[] bytes, int offset, int length);

    /** Returns false if they cannot go that way, as on a route that would have to fragment them. */
    boolean sendSegments(Address to, byte[] bytes, int length, int segmentBytes);
  }

  /** A shorter datagram is not full, so no other is likely to follow it. It does not wait. */
  private static final int LEAST_SEGMENT_BYTES = 1000;

  private final Exit exit;
  private final byte[] bytes = new byte[NativeSender.MAX_SEGMENTS * Protocol.MAX_DATAGRAM_BYTES];
  private @Nullable Address peer;
  private int segmentBytes;
  private int size;

  PacketTrain(Exit exit) {
    this.exit = exit;
  }

  void add(Address to, byte[] datagram, int length) {
    if (size > 0 && (length > segmentBytes || length == 0 || !to.equals(peer))) {
      flush();
    }
    if (size == 0 && length < LEAST_SEGMENT_BYTES) {
      exit.send(to, datagram, 0, length);
      return;
    }
    peer = to;
    segmentBytes = size == 0 ? length : segmentBytes;
    System.arraycopy(datagram, 0, bytes, size, length);
    size += length;
    if (length < segmentBytes || size == NativeSender.MAX_SEGMENTS * segmentBytes) {
      flush();
    }
  }

  void flush() {
    if (peer instanceof Address to
        && (size == segmentBytes || !exit.sendSegments(to, bytes, size, segmentBytes))) {
      for (int at = 0; at < size; at += segmentBytes) {
        exit.send(to, bytes, at, Math.min(segmentBytes, size - at));
      }
    }
    peer = null;
    size = 0;
  }
}
