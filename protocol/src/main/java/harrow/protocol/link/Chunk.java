package harrow.protocol.link;

import harrow.protocol.api.Invariant;
import harrow.protocol.session.Session;
import harrow.protocol.station.Promised;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/**
 * A frame, or a piece of one, as it travels in a packet. Any chunk fits the smallest packet, so one
 * that was lost to a narrow path need not be cut again. A frame's pieces have consecutive numbers.
 *
 * @param after how many chunks of the lane before its own must be handed over before this one
 */
record Chunk(
    Lane lane,
    long number,
    boolean first,
    boolean last,
    long after,
    byte[] array,
    int offset,
    int length) {
  static final int MAX_OVERHEAD_BYTES = 12;
  static final int MAX_BYTES =
      Promised.LEAST_DATAGRAM_BYTES
          - Session.OVERHEAD_BYTES
          - Header.MAX_BARE_BYTES
          - MAX_OVERHEAD_BYTES;

  private static final int CONTROL = 1;
  private static final int FIRST = 2;
  private static final int LAST = 4;
  private static final int AFTER = 8;
  private static final int LENGTH_SHIFT = 4;

  /** The kind of the extension that holds an unreliable frame. */
  private static final int UNRELIABLE = 0;

  /** Stands for {@code after} in such a chunk, which belongs to no lane's sequence. */
  private static final int UNSEQUENCED = -1;

  static Chunk unreliable(byte[] frame) {
    Invariant.check(frame.length <= MAX_BYTES, "an unreliable frame is never cut");
    return new Chunk(Lane.MESSAGES, UNRELIABLE, true, true, UNSEQUENCED, frame, 0, frame.length);
  }

  boolean isUnreliable() {
    return after == UNSEQUENCED;
  }

  /** The peer is known to have handed over that many chunks of the lane before. */
  void write(Writer out, long delivered) {
    // An express chunk is written as a control chunk that waits for none.
    boolean waits = after > delivered || lane == Lane.EXPRESS || isUnreliable();
    out.number(
            (long) length << LENGTH_SHIFT
                | (lane.isInOrder() ? CONTROL : 0)
                | (first ? FIRST : 0)
                | (last ? LAST : 0)
                | (waits ? AFTER : 0))
        .number(number);
    if (waits) {
      out.number(Math.max(0, after));
    }
    out.raw(array, offset, length);
  }

  /**
   * Returns null for an unknown extension, by which a later build adds to what a packet says. It
   * has the form of a message chunk that waits for none, with its kind in place of the number.
   */
  static @Nullable Chunk read(Reader in) {
    int flags = in.upTo(Integer.MAX_VALUE);
    long number = in.number();
    long after = (flags & AFTER) != 0 ? in.number() : 0;
    byte[] bytes = in.raw(flags >> LENGTH_SHIFT);
    boolean express = (flags & AFTER) != 0 && after == 0;
    if (express && (flags & CONTROL) == 0) {
      return number == UNRELIABLE && bytes.length <= MAX_BYTES ? unreliable(bytes) : null;
    }
    return new Chunk(
        (flags & CONTROL) == 0 ? Lane.MESSAGES : express ? Lane.EXPRESS : Lane.CONTROL,
        number,
        (flags & FIRST) != 0,
        (flags & LAST) != 0,
        after,
        bytes,
        0,
        bytes.length);
  }
}
