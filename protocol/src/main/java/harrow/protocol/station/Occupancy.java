package harrow.protocol.station;

import static harrow.protocol.station.Agenda.SECOND;

/**
 * How busy this node tells its groups that it is (T13). Children move by this figure, and their
 * moves change it in turn. So it follows the load more slowly than they move, and only in steps.
 */
public final class Occupancy {
  /** Up to this percentage work hardly ever waits, so no difference is worth a move or a frame. */
  public static final int AT_EASE = 30;

  /** The time constant. It is several times what a figure takes to go round and move a child. */
  private static final long MEMORY_US = 4 * SECOND;

  /** More than a steady load wanders by. */
  private static final int STEP = 3;

  /** A rise of more than this is no effect of a few moves, so it is believed at once. */
  private static final int SURGE = 20;

  /** From here on, work waits for a processor about as long as it runs. */
  private static final int HIGH = 50;

  private final Agenda agenda;
  private double lasting;
  private long sampledUs;
  private int told = AT_EASE;

  Occupancy(Agenda agenda) {
    this.agenda = agenda;
    sampledUs = agenda.nowUs();
    lasting = AT_EASE;
  }

  /** From {@link #AT_EASE} to 100. */
  public int percent() {
    // The present load says nothing of a long time without a sample.
    long elapsedUs = Math.min(agenda.nowUs() - sampledUs, SECOND);
    sampledUs = agenda.nowUs();
    lasting += (presentPercent() - lasting) * elapsedUs / MEMORY_US;
    lasting = Math.max(lasting, agenda.load.machinePercent() - SURGE);
    if (Math.abs(lasting - told) >= STEP || lasting < AT_EASE) {
      told = Math.max(AT_EASE, (int) Math.round(lasting));
    }
    return told;
  }

  /** Whether the machine is so busy that its delays may pass for the network's. */
  public boolean isHigh() {
    return Math.max(told, presentPercent()) > HIGH;
  }

  /**
   * On a machine of many cores the node's own thread fills first. One that is badly starved may
   * look less busy, but only because its peers hold its messages back (L20).
   */
  public int presentPercent() {
    return agenda.level().starvation() > 1
        ? 100
        : Math.max(agenda.load.machinePercent(), agenda.load.busyPercent());
  }
}
