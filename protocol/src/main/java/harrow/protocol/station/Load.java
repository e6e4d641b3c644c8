package harrow.protocol.station;

import static harrow.protocol.station.Agenda.MS;

/**
 * How full this node's machine is, going by how much of the time the node works or waits for a
 * processor (L14). Its own processor time would not tell, since other nodes may share the core.
 */
public final class Load {
  private static final long SPAN_US = 100 * MS;

  /** The time constant of the average. */
  private static final long MEMORY_US = 500 * MS;

  private long spanStartUs;
  private long countedUntilUs;
  private long busyUs;
  private double busyShare;

  Load(long nowUs) {
    spanStartUs = countedUntilUs = nowUs;
  }

  /**
   * The share of about the last second in which the node was running or ready to run, from 0 to
   * 100. It nears 100 when the node cannot keep up, whoever has the processor.
   */
  public int busyPercent() {
    return (int) Math.round(100 * busyShare);
  }

  /** The node was running or ready to for so long before that time. No time counts twice. */
  void onBusy(long untilUs, long forUs) {
    // One pause counts for no more than a span.
    busyUs += Math.clamp(Math.min(forUs, untilUs - countedUntilUs), 0, SPAN_US);
    countedUntilUs = forUs > 0 ? Math.max(countedUntilUs, untilUs) : countedUntilUs;
    long spanUs = untilUs - spanStartUs;
    if (spanUs >= SPAN_US) {
      double weight = Math.min(1, (double) spanUs / MEMORY_US);
      busyShare += weight * (Math.min(1, (double) busyUs / spanUs) - busyShare);
      spanStartUs = untilUs;
      busyUs = 0;
    }
  }
}
