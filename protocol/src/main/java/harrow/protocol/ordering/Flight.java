package harrow.protocol.ordering;

/**
 * How many messages a sender may have on their way to be numbered, where they are signed (O11) or
 * uplinks are thin (O10). A window's worth of bytes can then take minutes. What has gone out can no
 * longer be refused, and is wasted if the view ends.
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
