package harrow.protocol.ordering;

import static harrow.protocol.wire.MalformedException.require;

import harrow.protocol.api.Payload;
import harrow.protocol.frame.Entry;
import harrow.protocol.wire.MalformedException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The beginnings of long messages whose last pieces have yet to come, one to a lane (O15). */
final class Pieces {

  private static final int OVERHEAD_BYTES = 64;

  private record Beginning(long counter, List<byte[]> pieces, int bytes) {
    int weight() {
      return bytes + pieces.size() * OVERHEAD_BYTES;
    }
  }

  private final Map<Integer, Beginning> byLane = new HashMap<>();
  private long weight;

  /** Keeps a piece that is not its message's last. Throws as {@link #finish} does. */
  void add(Entry entry, boolean continued, byte[] piece) {
    Beginning longer = extend(entry, continued, piece);
    byLane.put(entry.lane(), longer);
    weight += longer.weight();
  }

  /** The whole payload. Throws if that is too long, or the entry does not follow its beginning. */
  byte[] finish(Entry entry, boolean continued, byte[] last) {
    if (!continued && weight == 0) {
      require(last.length <= Payload.MAX_STORED_BYTES, "payload too long");
      return last;
    }
    Beginning whole = extend(entry, continued, last);
    if (!continued) {
      return last;
    }
    ByteBuffer joined = ByteBuffer.allocate(whole.bytes);
    whole.pieces.forEach(joined::put);
    return joined.array();
  }

  private Beginning extend(Entry entry, boolean continued, byte[] piece) {
    Beginning former = byLane.remove(entry.lane());
    weight -= former == null ? 0 : former.weight();
    if (!continued) {
      former = new Beginning(entry.counter() - 1, new ArrayList<>(1), 0);
    }
    if (former == null || former.counter + 1 != entry.counter()) {
      throw new MalformedException("a piece is missing");
    }
    require(former.bytes + piece.length <= Payload.MAX_STORED_BYTES, "payload too long");
    former.pieces.add(piece);
    return new Beginning(entry.counter(), former.pieces, former.bytes + piece.length);
  }

  long weight() {
    return weight;
  }

  void clear() {
    byLane.clear();
    weight = 0;
  }
}
