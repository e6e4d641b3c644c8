package harrow.protocol.link;

import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;

/**
 * What starts every packet inside a session (L2). Any bytes after it are segments.
 *
 * @param probe the sender wants an answer at once
 * @param lazy the sender would rather wait for an answer than have it cost a packet
 * @param pressure how short of processor time the sender is (L14)
 * @param stamp the sender's clock, in units that wrap
 * @param echo the newest stamp that the sender has heard, or {@link #NONE}
 * @param held how long it has had that stamp, in the same units
 * @param expected the first segment that the sender lacks
 * @param beyond a bit for each later segment that it holds
 * @param segment the number of the segment that follows, or {@link #NONE}
 * @param spare the number of an earlier one of which a copy comes first (L11), or {@link #NONE}
 */
record Header(
    boolean probe,
    boolean lazy,
    int pressure,
    long epoch,
    int stamp,
    int echo,
    int held,
    long expected,
    byte[] beyond,
    long segment,
    long spare,
    int spareBytes) {
  static final int NONE = -1;
  static final byte[] NOTHING_BEYOND = {};
  static final int MAX_BYTES = 1 + 8 + 3 + 3 + 3 + 8 + 1 + Outbound.MAX_IN_FLIGHT / 8 + 8;

  /** What naming a spare copy adds to that. */
  static final int MAX_SPARE_BYTES = 8 + 2;

  static final int STAMP_UNIT_US = 128;
  private static final int STAMP_BYTES = 3;
  private static final int STAMP_MASK = (1 << 8 * STAMP_BYTES) - 1;
  private static final int PROBE = 1;
  private static final int ECHO = 2;
  private static final int BEYOND = 4;
  private static final int SEGMENT = 8;
  private static final int SPARE = 16;
  private static final int LAZY = 32;
  private static final int PRESSURE_SHIFT = 6;

  static int stampAt(long timeUs) {
    return (int) Math.floorDiv(timeUs, STAMP_UNIT_US) & STAMP_MASK;
  }

  /** The last instant, up to now, that bore this stamp. */
  static long timeOf(int stamp, long nowUs) {
    long units = Math.floorDiv(nowUs, STAMP_UNIT_US) - ((stampAt(nowUs) - stamp) & STAMP_MASK);
    return (units + 1) * STAMP_UNIT_US - 1;
  }

  static boolean isAfter(int stamp, int other) {
    int ahead = (stamp - other) & STAMP_MASK;
    return ahead > 0 && ahead < STAMP_MASK / 2;
  }

  void write(Writer out) {
    out.u8(
        (probe ? PROBE : 0)
            | (lazy ? LAZY : 0)
            | pressure << PRESSURE_SHIFT
            | (echo != NONE ? ECHO : 0)
            | (beyond.length > 0 ? BEYOND : 0)
            | (segment != NONE ? SEGMENT : 0)
            | (spare != NONE ? SPARE : 0));
    out.number(epoch).fixed(stamp, STAMP_BYTES).number(expected);
    if (echo != NONE) {
      out.fixed(echo, STAMP_BYTES).number(held);
    }
    if (beyond.length > 0) {
      out.blob(beyond);
    }
    if (segment != NONE) {
      out.number(segment);
    }
    if (spare != NONE) {
      out.number(spare).number(spareBytes);
    }
  }

  static Header read(Reader in) {
    int flags = in.u8();
    long epoch = in.number();
    int stamp = (int) in.fixed(STAMP_BYTES);
    long expected = in.number();
    int echo = (flags & ECHO) != 0 ? (int) in.fixed(STAMP_BYTES) : NONE;
    int held = echo != NONE ? in.upTo(STAMP_MASK) : 0;
    byte[] beyond = (flags & BEYOND) != 0 ? in.blob() : NOTHING_BEYOND;
    long segment = (flags & SEGMENT) != 0 ? in.number() : NONE;
    long spare = (flags & SPARE) != 0 ? in.number() : NONE;
    int spareBytes = spare != NONE ? in.upTo(in.remaining()) : 0;
    return new Header(
        (flags & PROBE) != 0,
        (flags & LAZY) != 0,
        flags >> PRESSURE_SHIFT,
        epoch,
        stamp,
        echo,
        held,
        expected,
        beyond,
        segment,
        spare,
        spareBytes);
  }
}
