package harrow.protocol.session;

/** Allows a burst, and after it a steady rate. */
final class TokenBucket {
  private final long intervalUs;
  private final long burstUs;
  private long paidUntilUs = Long.MIN_VALUE;

  TokenBucket(int burst, int perSecond) {
    intervalUs = 1_000_000 / perSecond;
    burstUs = burst * intervalUs;
  }

  boolean take(long nowUs) {
    long nextUs = Math.max(paidUntilUs, nowUs) + intervalUs;
    if (nextUs - nowUs > burstUs) {
      return false;
    }
    paidUntilUs = nextUs;
    return true;
  }
}
