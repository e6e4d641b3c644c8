package harrow.protocol.link;

import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.BitSet;

/**
 * What a receiver holds of one lane: a cumulative acknowledgement, and selective ones beyond it.
 *
 * @param expected the first chunk that it lacks
 * @param beyond a bit for each chunk that it holds, counted from that one
 * @param complete whether that is all. If not, nothing is said of chunks after the last bit.
 */
record Receipt(long expected, BitSet beyond, boolean complete) {
  /** With every lane's receipt this long, a header still fits the smallest packet. */
  private static final int MAX_RUNS = 48;

  private static final BitSet NOTHING = new BitSet();

  static final Receipt EMPTY = new Receipt(0, NOTHING, true);

  static Receipt of(long expected, BitSet held) {
    int end = 0;
    for (int runs = 0; runs < MAX_RUNS && end < held.length(); runs++) {
      end = held.nextClearBit(held.nextSetBit(end));
    }
    return new Receipt(expected, end == 0 ? NOTHING : held.get(0, end), end == held.length());
  }

  boolean holds(long number) {
    return number < expected || beyond.get((int) (number - expected));
  }

  boolean lacks(long number) {
    return !holds(number) && (complete || number - expected < beyond.length());
  }

  void write(Writer out) {
    out.number(expected << 1 | (beyond.isEmpty() ? 0 : 1));
    if (!beyond.isEmpty()) {
      out.flag(complete).bits(beyond);
    }
  }

  static Receipt read(Reader in) {
    long head = in.number();
    if ((head & 1) == 0) {
      return new Receipt(head >> 1, NOTHING, true);
    }
    boolean complete = in.flag();
    return new Receipt(head >> 1, in.bits(Outbound.MAX_IN_FLIGHT), complete);
  }
}
