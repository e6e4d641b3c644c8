package harrow.protocol.link;

import static harrow.protocol.wire.MalformedException.require;

import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The receiving half of a link's stream: puts segments in order, and finds the frames in them. */
final class Inbound {
  private static final int KEPT_BUFFER_BYTES = 16 * 1024;

  private final Map<Long, byte[]> early = new HashMap<>();
  private Writer stream = new Writer(0);
  private int consumed;
  private long expected;

  void add(long number, byte[] packet, int offset, int length) {
    if (number == expected) {
      dropConsumed();
      stream.raw(packet, offset, length);
      for (byte[] next = early.remove(++expected); next != null; next = early.remove(++expected)) {
        stream.raw(next);
      }
    } else if (number > expected && number - expected < Outbound.MAX_IN_FLIGHT) {
      early.put(number, Arrays.copyOfRange(packet, offset, offset + length));
    }
  }

  /** The next whole frame, valid until the next segment is added. */
  @Nullable Reader nextFrame() {
    int available = stream.size() - consumed - Link.LENGTH_BYTES;
    if (available < 0) {
      return null;
    }
    int length =
        (int) new Reader(stream.array(), consumed, Link.LENGTH_BYTES).fixed(Link.LENGTH_BYTES);
    require(length <= Link.MAX_FRAME_BYTES, "frame too long");
    if (length > available) {
      return null;
    }
    consumed += Link.LENGTH_BYTES + length;
    return new Reader(stream.array(), consumed - length, length);
  }

  private void dropConsumed() {
    if (consumed > 0) {
      byte[] old = stream.array();
      int rest = stream.size() - consumed;
      stream = old.length > KEPT_BUFFER_BYTES ? new Writer(rest) : stream.clear();
      stream.raw(old, consumed, rest);
      consumed = 0;
    }
  }

  long expected() {
    return expected;
  }

  boolean hasGap() {
    return !early.isEmpty();
  }

  byte[] heldBeyond() {
    if (early.isEmpty()) {
      return Header.NOTHING_BEYOND;
    }
    byte[] bits = new byte[Outbound.MAX_IN_FLIGHT / 8];
    int length = 0;
    for (long number : early.keySet()) {
      int bit = (int) (number - expected);
      bits[bit / 8] |= (byte) (1 << bit % 8);
      length = Math.max(length, bit / 8 + 1);
    }
    return Arrays.copyOf(bits, length);
  }

  boolean isUnused() {
    return expected == 0 && early.isEmpty();
  }
}
