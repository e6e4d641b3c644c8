package harrow.protocol.link;

import static harrow.protocol.station.Agenda.LONG_AGO;

/** Allows so many things at once, and then one after each gap. */
final class Allowance {
  private final int burst;
  private final long gapUs;
  private long spentUntilUs = LONG_AGO;

  Allowance(int burst, long gapUs) {
    this.burst = burst;
    this.gapUs = gapUs;
  }

  boolean take(long nowUs) {
    long spentUs = Math.max(spentUntilUs, nowUs - burst * gapUs);
    if (spentUs >= nowUs) {
      return false;
    }
    spentUntilUs = spentUs + gapUs;
    return true;
  }
}
