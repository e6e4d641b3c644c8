package harrow.protocol.station;

/**
 * Costly work that a node's groups may do between one poll and the next (O11). A node that did all
 * of it at once would leave its links unanswered meanwhile, and be taken for dead.
 */
public final class Quota {
  /** A starved node has about an eighth of a core, or less. */
  private static final int STARVED_PARTS = 8;

  private final int size;
  private long left;

  Quota(int size) {
    this.size = size;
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
    boolean spent = left == 0;
    left = starved ? size / STARVED_PARTS : size;
    return spent;
  }
}
