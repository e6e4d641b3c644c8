package harrow.protocol.station;

/**
 * Costly work that a node's groups may do between one poll and the next (O11). A node that did all
 * of it at once would leave its links unanswered meanwhile, and be taken for dead.
 */
public final class Quota {
  private final int size;
  private long left;

  Quota(int size) {
    this.size = size;
    left = size;
  }

  /** Returns how much of that may be done now. */
  public long take(long wanted) {
    long granted = Math.min(wanted, left);
    left -= granted;
    return granted;
  }

  /** Returns whether it had run out. */
  public boolean refill() {
    boolean spent = left == 0;
    left = size;
    return spent;
  }
}
