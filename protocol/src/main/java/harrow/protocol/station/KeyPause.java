package harrow.protocol.station;

/**
 * When a node's bulk waits for what a key waits for (O14, L21). That may come from another node and
 * cross the same full link, so that no link of this one's shows a claim.
 */
public final class KeyPause {
  /** However often views change, a pause comes once in this time. */
  private static final long PERIOD_US = 4 * Promised.SPLIT_US;

  private final long longestUs;
  private long beganUs = Agenda.LONG_AGO;
  private long latestUs = Agenda.LONG_AGO;

  KeyPause(long longestUs) {
    this.longestUs = longestUs;
  }

  /** Its cause still holds. */
  public void renew(long nowUs) {
    beganUs = nowUs - beganUs < PERIOD_US ? beganUs : nowUs;
    latestUs = nowUs;
  }

  public boolean isOn(long nowUs) {
    return nowUs - latestUs < Promised.FADE_US && nowUs - beganUs < longestUs;
  }
}
