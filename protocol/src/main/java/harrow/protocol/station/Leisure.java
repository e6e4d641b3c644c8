package harrow.protocol.station;

import harrow.protocol.session.TokenBucket;

/**
 * The processor time for work that no key and no send waits for (L20). A node that is over half
 * busy does only a trickle of it.
 */
public final class Leisure {
  private static final int BUSY_PERCENT = 50;

  /** So many signature checks take a five-hundredth of a core. */
  private static final int TRICKLE_PER_SECOND = 25;

  private final Agenda agenda;
  private final TokenBucket trickle = new TokenBucket(TRICKLE_PER_SECOND, TRICKLE_PER_SECOND);

  Leisure(Agenda agenda) {
    this.agenda = agenda;
  }

  public boolean isAmple() {
    return agenda.load.busyPercent() < BUSY_PERCENT;
  }

  /** Whether one more signature may be checked now. If not, ask again in a later poll. */
  public boolean take() {
    return isAmple() || trickle.take(agenda.nowUs());
  }
}
