package harrow.protocol.liveness;

import static harrow.protocol.station.Agenda.LONG_AGO;

import harrow.protocol.station.Promised;

/** An outage of that length which ended at that time, and what it says of the next one (L9). */
public record Outage(long lengthUs, long endedUs) {
  public static final Outage NONE = new Outage(0, LONG_AGO);

  /** What the deadline of a split can spare. */
  static final long MAX_OUTAGE_US = 3 * Promised.FADE_US;

  private static final long MEMORY_US = 4 * Promised.HEAL_US;

  /** The next may be half as long again. The allowance shrinks to nothing as the memory fades. */
  public long allowanceUs(long nowUs) {
    long freshUs = Math.min(MAX_OUTAGE_US, lengthUs * 3 / 2);
    return freshUs * Math.max(0, MEMORY_US - (nowUs - endedUs)) / MEMORY_US;
  }
}
