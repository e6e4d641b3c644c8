package harrow.protocol.station;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.protocol.station.Agenda.TICK_US;

/**
 * Turns the {@link Load} into the interval between a node's polls, and the {@link Level} that
 * stands for it (L14, L20), as a network card moderates its interrupts.
 *
 * <p>A longer interval saves wake-ups and packets, and delays the node and all its children. So the
 * interval is the processor time that batching could still save for each of them, at a price that
 * rises as the machine fills. A longer interval lowers both factors, so it settles.
 *
 * <p>A machine with time to spare counts all members below the node, since all wait for it. A
 * fuller one must not: its heads would fill it, and their children's too, with polls and short
 * packets.
 *
 * <p>Nodes on one core rest no longer than its beat until it is nearly full, however slow it is.
 */
final class BatchClock {
  /**
   * A machine with room batches for this part of its groups' round trip. A message then loses about
   * a fifteenth of its wait, on all its hops together.
   */
  private static final int SPAN_PARTS = 32;

  /** To save wake-ups, it batches for this part of the round trip at most. */
  private static final int THRIFTY_SPAN_PARTS = 3;

  /**
   * It pays 8 ms for each percent of a core that it could save for one member. While the machine is
   * easy, that is the price of a percent of all its cores.
   */
  private static final long PRICE_US = 800 * MS;

  /**
   * A confirmation waits for the slowest member, so a node that rests longer than its peers delays
   * whole groups. Beyond this, an easy machine therefore halves the price.
   */
  private static final long USUAL_US = TICK_US + Level.LOW.cycleUs();

  /** Up to here a machine has time to spend on shorter waits. It has none once it is not roomy. */
  private static final double EASY_MACHINE = 0.6;

  /**
   * Beyond this, a machine has too little left to catch up after a fault. It must lie above what
   * forwarders' machines settle at (T13), or nearly every group would wait for one that rests long.
   */
  private static final double ROOMY_MACHINE = 0.75;

  /** A node is short of time by its own measure beyond this overhead for one member, or in all. */
  private static final double EASY_SHARE = 0.1;

  private static final double FULL_SHARE = 0.5;

  /** Each further step of any of those doubles the price. */
  private static final double DOUBLING_SHARE = 0.08;

  /**
   * The round trip and the children are averages over so many turns of groups, so the busiest count
   * most.
   */
  private static final int TURNS = 32;

  /** Peers relieve a node whose cycles are long, and must not stop as soon as that has worked. */
  private static final long PEAK_MEMORY_US = SECOND;

  /** The time constant of how much of the time it has been badly starved. */
  private static final long LASTING_US = Promised.SPLIT_US;

  /** A node that has been relieved looks well, and would not be if it were given its work back. */
  private static final long CHRONIC_US = 120 * SECOND;

  /** Beyond this nearly all packets are full, so little more can be saved. */
  private static final long LEAFS_LONGEST_US = TICK_US + Level.FULL.cycleUs();

  /** A message waits for a parent several times, and its cycle takes much of its interval. */
  private static final long PARENTS_LONGEST_US = TICK_US + Level.MEDIUM.cycleUs();

  /** The mean of the children wanders from one poll to the next, and this spans a few. */
  private static final long HOLD_DOWN_US = 3 * LEAFS_LONGEST_US;

  /** A node's clock starts at a multiple of this on its machine's. */
  private static final long BEAT_US = 2 * TICK_US;

  /**
   * Up to here a core keeps its beat. Every group waits for its slowest machine, and longer rests
   * would save that only about three points.
   */
  private static final double PUNCTUAL_MACHINE = 0.7;

  /** The first node leads most groups, and has passed their messages on within this time. */
  private static final long FOLLOWING_US = 2 * MS;

  private final Load load;
  private long spanUs = SPAN_PARTS * TICK_US;
  private double children;
  private double descendants;
  private boolean uplinkLimited;
  private long thriftUs;
  private long punctualUs = Agenda.NEVER;
  private double ownStretch = 1;
  private double stretch = 1;
  private long intervalUs;

  /**
   * Nodes that share one core poll one after another, while their code is still in its caches. Not
   * when time is short: the first may then still be at work when the others' turn has gone.
   */
  private boolean aligned;

  private Level chosen = Level.IDLE;
  private long neededUs;

  private long measuredUs;
  private double peakCycleUs;
  private Level forced = Level.IDLE;
  private double severeShare;
  private long chronicUs = Agenda.LONG_AGO;

  BatchClock(Load load, long nowUs) {
    this.load = load;
    measuredUs = nowUs;
  }

  void onTurn(long groupSpanUs, int groupChildren, int groupDescendants) {
    descendants += (groupDescendants - descendants) / TURNS;
    children += (groupChildren - children) / TURNS;
    spanUs += (Math.min(groupSpanUs, SPAN_PARTS * TICK_US) - spanUs) / TURNS;
  }

  void setUplinkLimited(boolean limited) {
    uplinkLimited = limited;
  }

  void onPoll(long nowUs) {
    if (load.onPoll(nowUs)) {
      setPrice();
      judgeStarvation(nowUs - measuredUs);
      measuredUs = nowUs;
      chronicUs = staysStarved() ? nowUs : chronicUs;
    }
    // However full its machine is, a node that has little to save pays little.
    double thriftyUs =
        Math.max(
            ownStretch * spanUs / SPAN_PARTS,
            stretch * Math.min(thriftUs, spanUs / THRIFTY_SPAN_PARTS));
    long wantedUs = (long) (thriftyUs + (ownStretch - 1) * load.delayUs());
    wantedUs = Math.min(wantedUs, punctualUs);
    intervalUs = Math.clamp(wantedUs, uplinkLimited ? TICK_US : 0, longestUs());
    aligned = load.isOneKnownCore() && intervalUs > TICK_US && stretch == 1;
    intervalUs = aligned ? inWholeBeats(intervalUs) : intervalUs;
    chooseLevel(nowUs);
  }

  private long inWholeBeats(long us) {
    long beatUs = us < BEAT_US * 3 / 4 ? TICK_US : BEAT_US;
    return Math.min((us + beatUs / 2) / beatUs, longestUs() / beatUs) * beatUs;
  }

  /** The machine's last beat by that time. Machines differ, or every hop would take a whole one. */
  long align(long atUs) {
    long phaseUs = load.machineId() + (load.isFirstOnMachine() ? 0 : FOLLOWING_US);
    return aligned ? atUs - Math.floorMod(atUs - phaseUs, Math.min(intervalUs, BEAT_US)) : atUs;
  }

  /** Peers must allow for a longer interval at once. A level is left only when well clear of it. */
  private void chooseLevel(long nowUs) {
    chosen = chosen.max(levelOf(intervalUs));
    if (levelOf(Math.min(intervalUs * 4 / 3, longestUs())).compareTo(chosen) >= 0) {
      neededUs = nowUs;
    } else if (nowUs - neededUs > HOLD_DOWN_US) {
      chosen = levelOf(intervalUs);
    }
  }

  /** No node chooses an interval whose cycle would pass for starvation, be it a leaf. */
  private long longestUs() {
    double nearness = 3.0 * load.busyPercent() / Load.LEISURELY_PERCENT - 2;
    double likeAParent = Math.clamp(Math.max(children, nearness), 0, 1);
    return LEAFS_LONGEST_US - (long) (likeAParent * (LEAFS_LONGEST_US - PARENTS_LONGEST_US));
  }

  private void setPrice() {
    double savingUs = PRICE_US * load.wasteShare();
    double frugalUs = savingUs / (1 + children);
    double sharedUs = savingUs / (1 + descendants) / Math.max(1, load.cores());
    double quickUs = Math.clamp(USUAL_US, sharedUs / 2, sharedUs);
    double ease =
        Math.clamp((ROOMY_MACHINE - load.machineShare()) / (ROOMY_MACHINE - EASY_MACHINE), 0, 1);
    thriftUs = (long) (frugalUs + ease * (quickUs - frugalUs));
    double overhead = load.overheadShare();
    ownStretch =
        stretchFor(Math.max(overhead / (1 + children) - EASY_SHARE, overhead - FULL_SHARE));
    stretch = Math.max(ownStretch, stretchFor(load.machineShare() - ROOMY_MACHINE));
    double excess = Math.max(load.machineShare() - PUNCTUAL_MACHINE, overhead - FULL_SHARE);
    punctualUs = load.isOneKnownCore() ? (long) (BEAT_US * stretchFor(excess)) : Agenda.NEVER;
  }

  private static double stretchFor(double excessShare) {
    return StrictMath.pow(2, Math.max(0, excessShare) / DOUBLING_SHARE);
  }

  private static Level levelOf(long intervalUs) {
    Level level = Level.IDLE;
    while (level != Level.FULL && intervalUs > TICK_US + level.cycleUs()) {
      level = Level.of(level.code() + 1);
    }
    return level;
  }

  /** A node that has leisure has had a pause, and is not starved. */
  private void judgeStarvation(long elapsedUs) {
    peakCycleUs *= StrictMath.exp((double) -elapsedUs / PEAK_MEMORY_US);
    peakCycleUs = Math.max(peakCycleUs, load.cycleUs());
    forced = Level.IDLE;
    for (int code = Level.STARVED.code(); code <= Level.OVERRUN.code(); code++) {
      boolean needed = peakCycleUs > Level.of(code).cycleUs() / 2 && !load.hasLeisure();
      forced = needed ? Level.of(code) : forced;
    }
    double weight = (double) Math.min(elapsedUs, PEAK_MEMORY_US) / LASTING_US;
    severeShare += weight * ((forced.starvation() > 1 ? 1 : 0) - severeShare);
  }

  /** It holds until the load is next measured, which tells a mere pause apart. */
  void onOverrun() {
    forced = Level.OVERRUN;
  }

  long intervalUs() {
    return intervalUs;
  }

  Level level() {
    return forced.max(chosen);
  }

  /** Whether the level is what it is because processor time is short, and not from thrift. */
  boolean isShort() {
    return forced.isStarved() || (stretch > 1 && chosen != Level.IDLE);
  }

  /** Whether it has been badly starved for most of the last seconds. */
  boolean staysStarved() {
    return severeShare > 0.5;
  }

  /** Whether that has lately been so. */
  boolean isChronicallyStarved() {
    return measuredUs - chronicUs < CHRONIC_US;
  }
}
