package harrow.protocol.ordering;

import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/**
 * What this member has seen of forgeries, and has yet to tell its group (A7). Until its objection
 * has come back in an order, it tags nothing, in this view or a later one. So whoever withholds the
 * objection can have no send confirmed by this member either.
 */
public final class Objections {
  /** Beyond half of these it objects to whole views, and beyond all it has said enough. */
  private static final int MAX_HELD = 64;

  /** The seq is that of a forged message, or 0 for the view's order as a whole. */
  record Objection(String view, long seq) {}

  private final List<Objection> unheard = new ArrayList<>(0);

  void raise(String view, long seq) {
    Objection objection = new Objection(view, unheard.size() < MAX_HELD / 2 ? seq : 0);
    if (unheard.size() < MAX_HELD && !unheard.contains(objection)) {
      unheard.add(objection);
    }
  }

  boolean isEmpty() {
    return unheard.isEmpty();
  }

  void onHeard(List<Objection> heard) {
    unheard.removeAll(heard);
  }

  byte[] encode() {
    return new Writer(64)
        .list(unheard, (each, out) -> out.raw(HexFormat.of().parseHex(each.view)).number(each.seq))
        .toBytes();
  }

  static List<Objection> decode(byte[] bytes) {
    return new Reader(bytes)
        .list(
            MAX_HELD,
            in -> new Objection(HexFormat.of().formatHex(in.raw(View.LABEL_BYTES)), in.number()));
  }
}
