package harrow.protocol.session;

/**
 * The state of any token bucket, kept as the time by which all that was spent is paid off. That is
 * the generic cell rate algorithm, in which the price and the burst may change from call to call.
 */
public final class Debt {
  /** Long ago, and yet far from overflow. */
  private long paidUpUs = Long.MIN_VALUE / 4;

  /** Spends that time, unless more than a burst would then be owed. */
  public boolean take(long nowUs, long costUs, long burstUs) {
    boolean fits = Math.max(paidUpUs, nowUs) + costUs - nowUs <= burstUs;
    if (fits) {
      spend(nowUs, costUs);
    }
    return fits;
  }

  public void spend(long nowUs, long costUs) {
    paidUpUs = Math.max(paidUpUs, nowUs) + costUs;
  }

  public long paidUpUs() {
    return paidUpUs;
  }
}
