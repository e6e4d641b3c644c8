package harrow.protocol.station;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.SECOND;

/** Whether a node relays more than it can bear over all its groups, and for which (T13). */
public final class RelayLoad {
  /** A parent that is this busy for long has nothing left for a surge, or for a heal's backlog. */
  private static final int STRAINED_PERCENT = 60;

  /** Beyond this a queue forms at every burst, and little is left to drain it. */
  private static final int OVERLOADED_PERCENT = 75;

  private static final int SATURATED_PERCENT = 90;

  /** A node that is no busier than this can take on a few children. */
  private static final int ROOMY_PERCENT = 55;

  /** About what a few children of a busy group add to that. */
  private static final int MARGIN_PERCENT = 25;

  /** Longer than any busy group goes between two measurements. */
  private static final long MEMORY_US = SECOND / 2;

  /** The time constant of the lasting load. */
  private static final long LASTING_US = SECOND;

  /**
   * A split or a heal fills every machine for about this long, and moves would only add to that.
   */
  private static final long UPHEAVAL_US = 2 * SECOND;

  private final Agenda agenda;
  private long upheavalUs = LONG_AGO;
  private double lastingPercent;
  private long sampledUs = LONG_AGO;
  private double heaviest;
  private long heaviestUs = LONG_AGO;

  RelayLoad(Agenda agenda) {
    this.agenda = agenda;
  }

  public boolean isOverloaded() {
    return percent() >= OVERLOADED_PERCENT;
  }

  /** A starved node may look less busy, but only because its peers hold its messages back (L20). */
  private int percent() {
    return agenda.level().isStarved() ? 100 : agenda.load.busyPercent();
  }

  public boolean isStrainedForLong() {
    return Math.min(percent(), lastingPercent) >= STRAINED_PERCENT;
  }

  public boolean isSaturatedForLong() {
    return percent() >= SATURATED_PERCENT && lastingPercent >= OVERLOADED_PERCENT;
  }

  /** How busy another node may be, and still do better than this one with some of its children. */
  public int roomyPercent() {
    return Math.min(ROOMY_PERCENT, percent() - MARGIN_PERCENT);
  }

  /** One of the node's groups has installed a view, or doubts an edge of its tree. */
  public void onUpheaval() {
    upheavalUs = agenda.nowUs();
  }

  /** Adds the present load to the lasting one, and returns true, unless an upheaval explains it. */
  public boolean sample() {
    long nowUs = agenda.nowUs();
    double weight = (double) Math.min(nowUs - sampledUs, MEMORY_US) / LASTING_US;
    sampledUs = nowUs;
    if (nowUs - upheavalUs < UPHEAVAL_US) {
      return false;
    }
    lastingPercent += weight * (percent() - lastingPercent);
    return true;
  }

  /** Notes a group's packets a second, and returns whether no other has over twice as many. */
  public boolean isAmongHeaviest(long nowUs, double packets) {
    if (packets >= heaviest || nowUs - heaviestUs > MEMORY_US) {
      heaviest = packets;
      heaviestUs = nowUs;
    }
    return 2 * packets >= heaviest;
  }
}
