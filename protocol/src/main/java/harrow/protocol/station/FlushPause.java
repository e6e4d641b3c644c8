package harrow.protocol.station;

/**
 * When a node's bulk waits for the flushes of its groups (O14). Those may come from another node
 * and cross the same full link, so that no link of this one's shows a claim.
 */
public final class FlushPause {
  /** However often views change, bulk has three quarters of the time. */
  private static final long PERIOD_US = 4 * Promised.SPLIT_US;

  private long beganUs = Agenda.LONG_AGO;
  private long latestUs = Agenda.LONG_AGO;

  /** Some member may still be fetching the end of a view. */
  public void onFlushing(long nowUs) {
    beganUs = nowUs - beganUs < PERIOD_US ? beganUs : nowUs;
    latestUs = nowUs;
  }

  public boolean isOn(long nowUs) {
    return nowUs - latestUs < Promised.FADE_US && nowUs - beganUs < Promised.SPLIT_US;
  }
}
