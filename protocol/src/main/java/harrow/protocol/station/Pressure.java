package harrow.protocol.station;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.TICK_US;

/**
 * How far apart a busy node keeps its polls (L14), as a network card moderates its interrupts. Much
 * of a node's work goes by the wake-up and the packet, and a longer interval makes both rarer.
 *
 * <p>The interval is a function of the present {@link Load}, so it eases as soon as that does. A
 * parent's load is shared out among those that it serves: parents are few, and a message waits for
 * them several times over.
 */
public final class Pressure {
  public static final int MAX_LEVEL = 3;

  private static final long STEP_US = 15 * MS;

  /**
   * A machine with room batches for this part of its groups' round trip. A message then loses about
   * a fifteenth of its wait, on all its hops together.
   */
  private static final int SPAN_PARTS = 32;

  /** To save wake-ups, a node batches for this part of the round trip at most. */
  private static final int THRIFTY_SPAN_PARTS = 3;

  /** It batches for 8 ms for each percent of a core that it could save for one member. */
  private static final long THRIFT_US = 800 * MS;

  /** Beyond this overhead for one member the machine is filling, and each further step doubles. */
  private static final double EASY_SHARE = 0.1;

  private static final double DOUBLING_SHARE = 0.08;

  /** The same goes for this much overhead in all, however many members the node serves. */
  private static final double FULL_SHARE = 0.5;

  /**
   * The round trip and the children are averages over so many turns of groups, so the busiest count
   * most.
   */
  private static final int TURNS = 32;

  private final Load load;
  private long spanUs = SPAN_PARTS * TICK_US;
  private double children;
  private long thriftUs;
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

  /**
   * How long its peers may wait to fill a packet. Its own rest adds to that, so it starts small.
   */
  public static long gatherUs(int level) {
    return level * level * TICK_US / 2;
  }

  void onTurn(long groupSpanUs, int groupChildren) {
    children += (groupChildren - children) / TURNS;
    spanUs += (Math.min(groupSpanUs, SPAN_PARTS * TICK_US) - spanUs) / TURNS;
  }

  void setUplinkLimited(boolean limited) {
    uplinkLimited = limited;
  }

  void onPoll(long nowUs) {
    if (load.onPoll(nowUs)) {
      thriftUs = (long) (THRIFT_US * load.wasteShare() / (1 + children));
      double share = load.overheadShare() / (1 + children);
      double excess = Math.max(share - EASY_SHARE, load.overheadShare() - FULL_SHARE);
      stretch = StrictMath.pow(2, Math.max(0, excess) / DOUBLING_SHARE);
    }
    long thriftyUs = Math.clamp(thriftUs, spanUs / SPAN_PARTS, spanUs / THRIFTY_SPAN_PARTS);
    long wantedUs = (long) (stretch * thriftyUs + (stretch - 1) * load.delayUs());
    intervalUs = Math.clamp(wantedUs, uplinkLimited ? TICK_US : 0, TICK_US + restUs(MAX_LEVEL));
  }

  long intervalUs() {
    return intervalUs;
  }

  /** Whether the interval is long because the machine is filling, and not merely from thrift. */
  boolean isForced() {
    return stretch > 1;
  }

  /** What peers are told of the interval: 0 while it is no longer than a tick. */
  int level() {
    return intervalUs <= TICK_US ? 0 : (int) Math.ceilDiv(intervalUs - TICK_US, STEP_US);
  }
}
