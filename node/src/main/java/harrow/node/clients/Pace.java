package harrow.node.clients;

/**
 * Judges whether a client keeps up. Its patience runs from when it first fell behind, not from when
 * its buffer filled. So a burst slows the group until the client has caught up, while a client that
 * simply stopped reading has used its patience up by then, and goes without holding anyone up.
 */
public final class Pace {
  /** The largest allowance. No message is queued beyond a client's allowance. */
  public static final long LIMIT_BYTES = 16 << 20;

  /** A client is behind at this fraction of its allowance. */
  static final int BEHIND_AT = 16;

  /** Its buffer is full at this one. The rest is for what is already on its way by then. */
  static final int FULL_AT = 4;

  /** Leaves time to reopen the group within the 2 s that are promised. */
  static final long PATIENCE_US = 1_500_000;

  /** A client that takes a socketful at least this often is still reading. */
  static final long READING_US = 500_000;

  enum Verdict {
    KEEPING_UP,
    HOLDING_UP,
    TOO_SLOW
  }

  private boolean behind;
  private boolean filled;
  private long patienceEndsUs;
  private boolean leading;
  private long leadsUntilUs = Long.MIN_VALUE;

  /** For how long deliveries have waited for it, since they last ran freely for as long. */
  private long awaitedUs;

  private long satedUs;
  private long judgedUs;

  Pace() {}

  Verdict judge(long nowUs, long backlogBytes, long allowanceBytes) {
    reviewLead(nowUs, backlogBytes, allowanceBytes);
    if (backlogBytes <= allowanceBytes / BEHIND_AT) {
      behind = false;
      filled = false;
      return Verdict.KEEPING_UP;
    }
    if (!behind) {
      behind = true;
      patienceEndsUs = nowUs + PATIENCE_US;
    }
    filled |= backlogBytes >= allowanceBytes / FULL_AT;
    if (!filled) {
      return Verdict.KEEPING_UP;
    }
    if (nowUs < patienceEndsUs) {
      return Verdict.HOLDING_UP;
    }
    // If it joins again while it drains, only a buffer that is full again puts it out again.
    filled = false;
    return Verdict.TOO_SLOW;
  }

  /** A cycle in which it has taken nothing was the client's delay, and not the starved node's. */
  private void reviewLead(long nowUs, long backlogBytes, long allowanceBytes) {
    if (isSated(backlogBytes, allowanceBytes)) {
      awaitedUs += leadsUntilUs < nowUs + READING_US ? nowUs - judgedUs : 0;
      satedUs = nowUs;
      patienceEndsUs = awaitedUs < PATIENCE_US ? patienceEndsUs : nowUs;
    } else if (!behind && nowUs - satedUs > PATIENCE_US) {
      awaitedUs = 0;
    }
    judgedUs = nowUs;
    leading = nowUs < leadsUntilUs && awaitedUs < PATIENCE_US;
  }

  /** For that long it was the client that waited for the node. */
  void excuse(long us) {
    patienceEndsUs += us;
  }

  /** It has read on, and sets the pace for a while. A full buffer is not forgiven in this way. */
  void lead(long nowUs) {
    if (!filled && awaitedUs < PATIENCE_US) {
      leadsUntilUs = nowUs + READING_US;
      patienceEndsUs = Math.max(patienceEndsUs, nowUs + PATIENCE_US);
    }
  }

  /** Whether deliveries should wait for the client, rather than put it behind. */
  boolean isSated(long backlogBytes, long allowanceBytes) {
    return leading && backlogBytes >= allowanceBytes / BEHIND_AT;
  }

  boolean isLosingPatience(long nowUs) {
    return behind && nowUs < patienceEndsUs;
  }

  boolean holdingUp() {
    return filled;
  }

  long patienceEndsUs() {
    return patienceEndsUs;
  }
}
