package harrow.store;

import harrow.protocol.bulk.Piece;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Puts the pieces of an ask or a reply in order. Such a message is a series of parts, each after
 * its length, and a part is given out as soon as it is whole. So a cut loses only what had not
 * arrived.
 */
final class Reassembly {
  private static final int LENGTH_BYTES = 3;

  private final Map<Integer, Piece> early = new HashMap<>();
  private final Writer unread = new Writer(0);
  private int next;
  private boolean complete;

  static void writePart(byte[] part, Writer message) {
    message.fixed(part.length, LENGTH_BYTES).raw(part);
  }

  /** Returns the parts that this piece completes. */
  List<byte[]> add(Piece piece) {
    if (piece.index() >= next) {
      early.put(piece.index(), piece);
    }
    while (!complete && early.remove(next) instanceof Piece following) {
      unread.raw(following.bytes());
      complete = following.last();
      next++;
    }
    List<byte[]> parts = new ArrayList<>();
    Reader in = new Reader(unread.array(), 0, unread.size());
    int taken = 0;
    while (in.remaining() >= LENGTH_BYTES) {
      int length = (int) in.fixed(LENGTH_BYTES);
      if (length > in.remaining()) {
        break;
      }
      parts.add(in.raw(length));
      taken = in.position();
    }
    if (taken > 0) {
      byte[] rest = Arrays.copyOfRange(unread.array(), taken, unread.size());
      unread.clear().raw(rest);
    }
    return parts;
  }

  boolean isComplete() {
    return complete;
  }
}
