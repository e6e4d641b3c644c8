package harrow.protocol.session;

/** Allows a burst, and after it a steady rate. */
public final class TokenBucket {
  private final long intervalUs;
  private final long burstUs;
  private final Debt debt = new Debt();

  public TokenBucket(int burst, double perSecond) {
    intervalUs = (long) (1_000_000 / perSecond);
    burstUs = burst * intervalUs;
  }

  public boolean take(long nowUs) {
    return debt.take(nowUs, intervalUs, burstUs);
  }
}
