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

  /**
   * A shorter datagram does not wait. Either it is not full, or its path is narrow, and a filter
   * there may take the whole train for one long packet.
   */
  private static final int LEAST_SEGMENT_BYTES = 1300;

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
    // A lone full datagram may be a probe of the path's size (L13), which must travel as it is.
    if (peer instanceof Address to
        && (size < 2 * segmentBytes || !exit.sendSegments(to, bytes, size, segmentBytes))) {
      for (int at = 0; at < size; at += segmentBytes) {
        exit.send(to, bytes, at, Math.min(segmentBytes, size - at));
      }
    }
    peer = null;
    size = 0;
  }
}
