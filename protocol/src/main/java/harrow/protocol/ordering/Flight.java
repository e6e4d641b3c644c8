package harrow.protocol.ordering;

/**
 * How many signed messages a sender may have on their way to be numbered (O11). Members can take
 * minutes to check a window's worth of bytes, and what has gone out can no longer be refused.
 */
final class Flight {
  private static final int FIRST_LIMIT = 32;

  /** Lateness may be the network's, and fewer than this would leave a long link idle. */
  private static final int MIN_LIMIT = 4;

  private int limit = FIRST_LIMIT;

  boolean admits(int onTheirWay) {
    return onTheirWay < limit;
  }

  /** One of so many has come back. A late one is not replaced, and a prompt one is twice. */
  void returned(int onTheirWay, boolean late) {
    if (late) {
      limit = Math.max(MIN_LIMIT, Math.min(limit, onTheirWay) - 1);
    } else if (2 * onTheirWay >= limit) {
      limit++;
    }
  }

  /** A new view starts where the old one had got to. */
  void follow(Flight old) {
    limit = old.limit;
  }
}
