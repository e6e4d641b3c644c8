package harrow.protocol.station;

/**
 * Memory that a node's groups draw on together (O9). Each group has bounds of its own, but one
 * member could fill them in many groups at once. Use is counted afresh, at every poll while it is
 * tight, so nothing has to be given back.
 */
public final class Ration {
  private final long bytes;
  private long counted;
  private long spent;
  private long countedPassing;
  private long passing;
  private int groups = 1;
  private long share = Long.MAX_VALUE;

  Ration(long bytes) {
    this.bytes = bytes;
  }

  /** Counts one group's use, and returns whether it must take no more. */
  public boolean isOverdrawnBy(long used) {
    counted += used;
    return exceedsShare(used);
  }

  /**
   * So much of what has just been counted is on its way up, and takes no more while it is short.
   */
  public void notePassing(long used) {
    countedPassing += used;
  }

  /** Whether a use that cannot be shed must end. It is not blamed for what is merely passing. */
  public boolean isOverdrawnFirmlyBy(long used) {
    return exceedsShare(used) && spent - passing > bytes / 2;
  }

  /**
   * What a group may leave unstable once half is spent. Its members have the same ration, and hold
   * as much again until they hear what is stable, and the beginnings of long messages.
   */
  public long lendable() {
    return isTight() ? smallShare() : Long.MAX_VALUE;
  }

  /** What every group may take at once, and together use only a quarter of it. */
  public long smallShare() {
    return bytes / groups / 4;
  }

  public boolean isTight() {
    return spent > bytes / 2;
  }

  public boolean exceedsShare(long used) {
    return used > share;
  }

  /**
   * For what comes in pieces too large to wait for the next count. Up to half as much again as the
   * ration is granted, so that groups have first been told to give up what they can. Beyond that,
   * only something that is small as a whole may grow.
   */
  public boolean grants(long more, long whole) {
    boolean granted = more == 0 || spent + more <= bytes * 3 / 2 || whole <= smallShare();
    spent += granted ? more : 0;
    return granted;
  }

  /** Once all is spent, only groups below an equal share may go on: at worst that doubles it. */
  public void endPoll(int groups) {
    this.groups = Math.max(1, groups);
    share = counted > bytes ? bytes / this.groups : Long.MAX_VALUE;
    spent = counted;
    passing = countedPassing;
    counted = countedPassing = 0;
  }
}
