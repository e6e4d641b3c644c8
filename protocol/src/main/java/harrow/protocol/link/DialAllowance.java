package harrow.protocol.link;

import harrow.protocol.congestion.Budget;
import harrow.protocol.session.Debt;
import harrow.protocol.station.Agenda;

/** A token bucket for handshakes that may well be in vain. */
final class DialAllowance {
  private static final int BURST = 2;

  private final Budget budget;
  private final int parts;
  private final Debt debt = new Debt();

  /** They may take one part in so many of the uplink's known rate. */
  DialAllowance(Budget budget, int parts) {
    this.budget = budget;
    this.parts = parts;
  }

  boolean take(long nowUs) {
    return take(nowUs, 1);
  }

  /** The same, where so many nodes share that part. */
  boolean take(long nowUs, int nodes) {
    long costUs = (long) (Agenda.SECOND * parts * nodes * Uplink.DIAL_BYTES / budget.knownRate());
    return debt.take(nowUs, costUs, Math.max(BURST * costUs, Agenda.SECOND));
  }
}
