package harrow.protocol.link;

import harrow.protocol.station.Agenda;
import harrow.protocol.station.Level;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/**
 * What starts every packet inside a session (L2). Chunks follow it, or padding.
 *
 * @param probe the sender wants an answer at once
 * @param padded the rest is padding, and the sender wants to hear the packet's size
 * @param stamp the sender's clock, in units that wrap
 * @param echo the newest stamp that the sender has heard, or {@link #NONE}
 * @param held how long it has had that stamp, in the same units
 * @param dwellMs the same from its socket to the wire, or 0 if that is no longer (see {@link
 *     Transit})
 * @param sizeHeard the size of a padded packet that the sender has just had, or 0
 * @param paddedHeard with that, how many it has had in all, which wraps at 256 (L18)
 * @param beatUs the interval within which the sender promises each further packet; never if it
 *     promises none, or {@link #NONE} if the peer knows already (L6)
 * @param receipts null if they would not fit
 */
record Header(
    boolean probe,
    boolean padded,
    long epoch,
    int stamp,
    int echo,
    int held,
    int dwellMs,
    int sizeHeard,
    int paddedHeard,
    long beatUs,
    Means means,
    @Nullable Receipts receipts) {
  static final int NONE = -1;
  static final int STAMP_UNIT_US = 128;

  /** The most that a header takes without receipts. */
  static final int MAX_BARE_BYTES = 1 + 8 + 3 + 3 + 3 + 3 + 1 + 3;

  private static final int STAMP_BYTES = 3;
  private static final int STAMP_MASK = (1 << (8 * STAMP_BYTES)) - 1;
  private static final int HOLD_BITS = 21;
  static final int UNKNOWN_HOLD = (1 << HOLD_BITS) - 1;

  /** The dwell is written above the hold in one number, so that it takes no room when it is 0. */
  static final int MAX_DWELL_MS = Integer.MAX_VALUE >> HOLD_BITS;

  private static final int PROBE = 1;
  private static final int PADDED = 2;
  private static final int ECHO = 4;
  private static final int SIZE = 8;
  private static final int UPLINK = 16;
  private static final int RECEIPTS = 32;
  private static final int LEVEL_SHIFT = 6;

  // These are the lowest bits of the epoch's number.
  private static final int EXPRESS = 1;
  private static final int BEAT = 2;
  private static final int EXPECTED = 4;

  /** The third bit of the level, for which the flags have no room. */
  private static final int HIGH_LEVEL = 8;

  /** That of the express lane takes no room until the lane is used. */
  record Receipts(Receipt control, Receipt messages, Receipt express) {}

  /**
   * What the sender can afford.
   *
   * @param level of its load
   * @param rate the bytes a second that its uplink is known to carry, or 0 towards a near peer
   * @param gapUs how far apart it wants the packets that carry no messages
   * @param expected a higher rate that no traffic has shown yet (L18), or 0
   */
  record Means(Level level, long rate, long gapUs, long expected) {
    static final Means UNKNOWN = new Means(Level.IDLE, 0, 0, 0);
  }

  /** The longest interval up to that which a header can bear: four bits of milliseconds. */
  static long roundBeatUs(long intervalUs) {
    long ms = intervalUs / Agenda.MS;
    return (ms & -Math.max(1, Long.highestOneBit(ms) >> 3)) * Agenda.MS;
  }

  static int stampAt(long timeUs) {
    return (int) Math.floorDiv(timeUs, STAMP_UNIT_US) & STAMP_MASK;
  }

  /** The last instant, up to now, that bore this stamp. */
  private static long timeOf(int stamp, long nowUs) {
    long units = Math.floorDiv(nowUs, STAMP_UNIT_US) - ((stampAt(nowUs) - stamp) & STAMP_MASK);
    return (units + 1) * STAMP_UNIT_US - 1;
  }

  /** How many units one stamp is after another, which may be negative. */
  static int between(int stamp, int later) {
    return (later - stamp) << Byte.SIZE >> Byte.SIZE;
  }

  /** When we sent the newest packet that the peer had seen as it wrote this header. */
  long echoedUs(long nowUs) {
    return echo == NONE ? Agenda.LONG_AGO : timeOf(echo, nowUs);
  }

  /** With the receipts and the uplink of an earlier header. */
  Header completedBy(Header earlier) {
    Means known =
        new Means(means.level, earlier.means.rate, earlier.means.gapUs, earlier.means.expected);
    return new Header(
        probe,
        padded,
        epoch,
        stamp,
        echo,
        held,
        dwellMs,
        sizeHeard,
        paddedHeard,
        beatUs,
        known,
        earlier.receipts);
  }

  Header withoutReceipts() {
    return new Header(
        probe, padded, epoch, stamp, echo, held, 0, sizeHeard, paddedHeard, beatUs, means, null);
  }

  void write(Writer out) {
    out.u8(
        (probe ? PROBE : 0)
            | (padded ? PADDED : 0)
            | (echo != NONE ? ECHO : 0)
            | (sizeHeard > 0 ? SIZE : 0)
            | (means.rate > 0 ? UPLINK : 0)
            | (receipts != null ? RECEIPTS : 0)
            | (means.level.code() & 3) << LEVEL_SHIFT);
    boolean express = receipts != null && !receipts.express.equals(Receipt.EMPTY);
    out.number(
            epoch << 4
                | (means.level.code() > 3 ? HIGH_LEVEL : 0)
                | (means.expected > 0 ? EXPECTED : 0)
                | (beatUs != NONE ? BEAT : 0)
                | (express ? EXPRESS : 0))
        .fixed(stamp, STAMP_BYTES);
    if (beatUs != NONE) {
      out.roughly(beatUs == Agenda.NEVER ? 0 : beatUs / Agenda.MS);
    }
    if (echo != NONE) {
      out.fixed(echo, STAMP_BYTES).number(held | dwellMs << HOLD_BITS);
    }
    if (sizeHeard > 0) {
      out.fixed(sizeHeard, 2).u8(paddedHeard);
    }
    if (means.rate > 0) {
      out.roughly(means.rate).roughly(means.gapUs);
    }
    if (means.expected > 0) {
      out.roughly(means.expected);
    }
    if (receipts != null) {
      receipts.control.write(out);
      receipts.messages.write(out);
      if (express) {
        receipts.express.write(out);
      }
    }
  }

  static Header read(Reader in) {
    int flags = in.u8();
    long head = in.number();
    boolean express = (head & EXPRESS) != 0;
    int stamp = (int) in.fixed(STAMP_BYTES);
    long beatMs = (head & BEAT) != 0 ? in.roughly() : NONE;
    int echo = (flags & ECHO) != 0 ? (int) in.fixed(STAMP_BYTES) : NONE;
    int held = echo != NONE ? in.upTo(Integer.MAX_VALUE) : 0;
    int sizeHeard = (flags & SIZE) != 0 ? (int) in.fixed(2) : 0;
    int paddedHeard = (flags & SIZE) != 0 ? in.u8() : 0;
    boolean uplink = (flags & UPLINK) != 0;
    Means means =
        new Means(
            Level.of(flags >> LEVEL_SHIFT | ((head & HIGH_LEVEL) != 0 ? 4 : 0)),
            uplink ? in.roughly() : 0,
            uplink ? in.roughly() : 0,
            (head & EXPECTED) != 0 ? in.roughly() : 0);
    Receipts receipts =
        (flags & RECEIPTS) != 0
            ? new Receipts(
                Receipt.read(in), Receipt.read(in), express ? Receipt.read(in) : Receipt.EMPTY)
            : null;
    return new Header(
        (flags & PROBE) != 0,
        (flags & PADDED) != 0,
        head >> 4,
        stamp,
        echo,
        held & UNKNOWN_HOLD,
        held >> HOLD_BITS,
        sizeHeard,
        paddedHeard,
        beatMs == NONE ? NONE : beatMs == 0 ? Agenda.NEVER : beatMs * Agenda.MS,
        means,
        receipts);
  }
}
