package harrow.protocol.station;

import static harrow.protocol.station.Agenda.MS;

/**
 * A node's level of load, as every packet tells it: how long its peers may have to wait for its
 * next poll. It chooses the first five (L14). At the others it is starved: its cycles take that
 * long whatever it chooses, and its peers must not take that for loss or for a cut (L20).
 */
public enum Level {
  IDLE(0, 0),
  LOW(15, 0),
  MEDIUM(35, 0),
  HIGH(60, 20),
  FULL(90, 75),
  STARVED(90, 90),
  BADLY_STARVED(180, 180),
  /** It sets no bound on the length of a cycle. */
  OVERRUN(360, 360);

  private static final Level[] ALL = values();

  /** Four packets. Each level of starvation below the last allows four times as much. */
  private static final int LEAST_WINDOW_BYTES = 6 << 10;

  private final long cycleUs;
  private final long gatherUs;

  Level(int cycleMs, int gatherMs) {
    cycleUs = cycleMs * MS;
    gatherUs = gatherMs * MS;
  }

  /** The one with that {@link #code}, of three bits. */
  public static Level of(int code) {
    return ALL[code];
  }

  @SuppressWarnings("EnumOrdinal")
  public int code() {
    return ordinal();
  }

  public Level max(Level other) {
    return compareTo(other) >= 0 ? this : other;
  }

  public boolean isStarved() {
    return starvation() > 0;
  }

  /** From 0 to 3. */
  public int starvation() {
    return Math.max(0, code() - FULL.code());
  }

  /** How much more than a tick may pass between the node's polls. */
  public long cycleUs() {
    return cycleUs;
  }

  /** The part of that which it may have chosen. */
  public long restUs() {
    return isStarved() ? STARVED.cycleUs / 2 : cycleUs;
  }

  /**
   * How long a packet may wait to be filled. That comes on top of both ends' rests, so only a full
   * machine is worth it. It is less than the node's interval can be.
   */
  public long gatherUs() {
    return gatherUs;
  }

  /** How many bytes of messages each peer may have in flight to the node. */
  public int windowBytes() {
    return isStarved() ? LEAST_WINDOW_BYTES << (2 * (OVERRUN.code() - code())) : Integer.MAX_VALUE;
  }
}
