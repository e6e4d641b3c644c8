package harrow.protocol.station;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.TICK_US;

/**
 * How far apart a busy node keeps its polls (L14), as a network card moderates its interrupts. Much
 * of a node's work goes by the wake-up and the packet, and a longer interval makes both rarer.
 *
 * <p>The interval is a function of the present {@link Load}, so it eases as soon as that does.
 */
public final class Pressure {
  public static final int MAX_LEVEL = 3;

  private static final long STEP_US = 15 * MS;

  /**
   * A machine with room batches for this part of its groups' round trip. A message then loses about
   * a fifteenth of its wait, on all its hops together.
   */
  private static final int SPAN_PARTS = 32;

  /** Up to this share of the time may go on overhead before the machine counts as filling. */
  private static final double EASY_SHARE = 0.1;

  /** Each further share of this size doubles the interval. */
  private static final double DOUBLING_SHARE = 0.08;

  /** The round trip is an average over so many turns of groups, so the busiest count most. */
  private static final int TURNS = 32;

  private final Load load;
  private long spanUs = SPAN_PARTS * TICK_US;
  private boolean uplinkLimited;
  private double stretch = 1;
  private long intervalUs;

  Pressure(Load load) {
    this.load = load;
  }

  /** How much longer than a tick the interval may be at that level. */
  public static long restUs(int level) {
    return level * STEP_US;
  }

  void onSpan(long groupSpanUs) {
    spanUs += (Math.min(groupSpanUs, SPAN_PARTS * TICK_US) - spanUs) / TURNS;
  }

  void setUplinkLimited(boolean limited) {
    uplinkLimited = limited;
  }

  void onPoll(long nowUs) {
    if (load.onPoll(nowUs)) {
      stretch = StrictMath.pow(2, Math.max(0, load.overheadShare() - EASY_SHARE) / DOUBLING_SHARE);
    }
    long wantedUs = (long) (stretch * spanUs / SPAN_PARTS + (stretch - 1) * load.delayUs());
    intervalUs = Math.clamp(wantedUs, uplinkLimited ? TICK_US : 0, TICK_US + restUs(MAX_LEVEL));
  }

  long intervalUs() {
    return intervalUs;
  }

  /** What peers are told of the interval: 0 while it is no longer than a tick. */
  int level() {
    return intervalUs <= TICK_US ? 0 : (int) Math.ceilDiv(intervalUs - TICK_US, STEP_US);
  }
}
