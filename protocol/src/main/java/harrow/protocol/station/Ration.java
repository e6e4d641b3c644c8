package harrow.protocol.station;

/**
 * Memory that a node's groups draw on together (O9). Each group has bounds of its own, but one
 * member could fill them in many groups at once. Use is counted afresh at every poll, so nothing
 * has to be given back.
 */
public final class Ration {
  private final long bytes;
  private long counted;
  private long share = Long.MAX_VALUE;

  Ration(long bytes) {
    this.bytes = bytes;
  }

  /** Counts one group's use, and returns whether it must take no more. */
  public boolean isOverdrawnBy(long used) {
    counted += used;
    return used > share;
  }

  /** Once all is spent, only groups below an equal share may go on: at worst that doubles it. */
  public void endPoll(int groups) {
    share = counted > bytes ? bytes / Math.max(1, groups) : Long.MAX_VALUE;
    counted = 0;
  }
}
