package harrow.protocol.session;

/** Allows a burst, and after it a steady rate. */
public final class TokenBucket {
  private final long intervalUs;
  private final long burstUs;
  private long paidUntilUs = Long.MIN_VALUE;

  public TokenBucket(int burst, double perSecond) {
    intervalUs = (long) (1_000_000 / perSecond);
    burstUs = burst * intervalUs;
  }

  public boolean take(long nowUs) {
    long nextUs = Math.max(paidUntilUs, nowUs) + intervalUs;
    if (nextUs - nowUs > burstUs) {
      return false;
    }
    paidUntilUs = nextUs;
    return true;
  }
}
