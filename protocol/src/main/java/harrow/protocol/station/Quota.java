package harrow.protocol.station;

/**
 * Costly work that a node's groups may do between one poll and the next (O11). A node that did all
 * of it at once would leave its links unanswered meanwhile, and be taken for dead.
 */
public final class Quota {
  private final int size;
  private final int starvedSize;
  private long left;

  Quota(int size, int starvedSize) {
    this.size = size;
    this.starvedSize = starvedSize;
    left = size;
  }

  public boolean isSpent() {
    return left == 0;
  }

  /** Counts one signature check or key exchange. */
  public void spend() {
    left = Math.max(0, left - 1);
  }

  /** Returns whether it had run out. */
  public boolean refill(boolean starved) {
    return refill(starved, 0);
  }

  /** The same, but a starved node may do so much, if that is more than its usual. */
  public boolean refill(boolean starved, long due) {
    boolean spent = left == 0;
    left = starved ? Math.max(starvedSize, due) : size;
    return spent;
  }
}
