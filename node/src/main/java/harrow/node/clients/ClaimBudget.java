package harrow.node.clients;

/** The memory that the claims of all groups take. */
final class ClaimBudget {
  /**
   * For all claims and their wills, which may have to be in memory at once. Beyond it they are
   * refused.
   */
  private static final long MAX_CLAIM_BYTES = 16 << 20;

  private long claimBytes;

  boolean reserve(int bytes) {
    boolean fits = claimBytes + bytes <= MAX_CLAIM_BYTES;
    claimBytes += fits ? bytes : 0;
    return fits;
  }

  void release(int bytes) {
    claimBytes -= bytes;
  }
}
