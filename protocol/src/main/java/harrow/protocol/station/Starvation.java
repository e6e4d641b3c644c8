package harrow.protocol.station;

import static harrow.protocol.station.Agenda.SECOND;

/**
 * The levels of pressure beyond those that a node chooses (L20). A starved node's cycles take
 * longer than it would ever batch for, as when it is cold and shares a slow core. Its peers would
 * take that for loss or for a cut, and all that they then do gives it more to read.
 */
public final class Starvation {
  private static final int LEVELS = 3;

  /** A node that is less busy than this has had a pause, and is not starved. */
  private static final int BUSY_PERCENT = 50;

  /** Peers relieve a node whose cycles are long, and must not stop as soon as that has worked. */
  private static final long MEMORY_US = SECOND;

  /** Four packets. Each level below the highest allows four times as much. */
  private static final int LEAST_WINDOW_BYTES = 6 << 10;

  /** The time constant of how much of the time its cycles have been very long. */
  private static final long LASTING_US = Promised.SPLIT_US;

  /** A node that has been relieved looks well, and would not be if it were given its work back. */
  private static final long CHRONIC_US = 120 * SECOND;

  private final Load load;
  private double peakCycleUs;
  private long measuredUs;
  private int level;
  private double severeShare;
  private long chronicUs = Agenda.LONG_AGO;

  Starvation(Load load) {
    this.load = load;
    measuredUs = load.measuredUs();
  }

  public static boolean isShownBy(int pressure) {
    return pressure > Pressure.MAX_LEVEL;
  }

  /** Whether that is the highest level, which sets no bound on the length of a cycle. */
  public static boolean isWorstAt(int pressure) {
    return levelOf(pressure) == LEVELS;
  }

  /** How much more than a tick may pass between the polls of a node under that pressure. */
  public static long cycleUs(int pressure) {
    return restUs(pressure) << levelOf(pressure);
  }

  /** The part of that which it would choose. */
  public static long restUs(int pressure) {
    return Pressure.restUs(Math.min(pressure, Pressure.MAX_LEVEL));
  }

  /** How long its peers may wait to fill a packet. */
  public static long gatherUs(int pressure) {
    return isShownBy(pressure) ? cycleUs(pressure) : Pressure.gatherUs(pressure);
  }

  /** How many bytes of messages each peer may have in flight to a node under that pressure. */
  public static int windowBytes(int pressure) {
    return isShownBy(pressure)
        ? LEAST_WINDOW_BYTES << (2 * (LEVELS - levelOf(pressure)))
        : Integer.MAX_VALUE;
  }

  /** From 0 to 3. */
  public static int levelOf(int pressure) {
    return Math.clamp(pressure - Pressure.MAX_LEVEL, 0, LEVELS);
  }

  void onPoll() {
    if (load.measuredUs() == measuredUs) {
      return;
    }
    peakCycleUs *= StrictMath.exp((double) (measuredUs - load.measuredUs()) / MEMORY_US);
    peakCycleUs = Math.max(peakCycleUs, load.cycleUs());
    double weight = (double) Math.min(load.measuredUs() - measuredUs, MEMORY_US) / LASTING_US;
    measuredUs = load.measuredUs();
    level = 0;
    while (level < LEVELS
        && load.busyPercent() >= BUSY_PERCENT
        && peakCycleUs > cycleUs(Pressure.MAX_LEVEL + level)) {
      level++;
    }
    severeShare += weight * ((level >= LEVELS - 1 ? 1 : 0) - severeShare);
    chronicUs = isLasting() ? measuredUs : chronicUs;
  }

  /** Whether it has been at one of the two highest levels for most of the last seconds. */
  boolean isLasting() {
    return severeShare > 0.5;
  }

  /** Whether that has lately been so. */
  boolean isChronic() {
    return measuredUs - chronicUs < CHRONIC_US;
  }

  /** It holds until the load is next measured, which tells a mere pause apart. */
  void onOverrun() {
    level = LEVELS;
  }

  /** What to tell peers, if that is the pressure that the node has chosen. */
  int pressureOr(int chosen) {
    return level == 0 ? chosen : Pressure.MAX_LEVEL + level;
  }
}
