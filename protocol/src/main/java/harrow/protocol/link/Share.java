package harrow.protocol.link;

import harrow.protocol.congestion.Budget;
import harrow.protocol.session.Debt;
import harrow.protocol.station.Agenda;

/** A token bucket for traffic that any enrolled device can cause: a part of the uplink's rate. */
final class Share {
  /** Of the known rate, which after congestion is itself half of the capacity. */
  static final int PARTS = 4;

  /** Half a second of the thinnest uplink, and some eighty claims. */
  private static final int BURST_BYTES = 4 << 10;

  private final Budget budget;
  private final int parts;
  private final Debt debt = new Debt();

  Share(Budget budget) {
    this(budget, PARTS);
  }

  Share(Budget budget, int parts) {
    this.parts = parts;
    this.budget = budget;
  }

  /** From when more may be sent. */
  long openAtUs() {
    return paidUpUs() - timeUs(BURST_BYTES);
  }

  /** The same for a sender that gets no burst. */
  long paidUpUs() {
    return debt.paidUpUs();
  }

  void spend(long nowUs, long bytes) {
    debt.spend(nowUs, timeUs(bytes));
  }

  private long timeUs(long bytes) {
    return (long) (bytes * parts * Agenda.SECOND / budget.knownRate());
  }
}
