package harrow.protocol.station;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.SECOND;

/** Whether a node relays more than it can bear over all its groups, and for which (T13). */
public final class RelayLoad {
  /** Beyond this a queue forms at every burst, and little is left to drain it. */
  private static final int OVERLOADED_PERCENT = 75;

  private static final int SATURATED_PERCENT = 90;

  /** A node that is no busier than this can take on a few children. */
  public static final int ROOMY_PERCENT = 55;

  /** Longer than any busy group goes between two measurements. */
  private static final long MEMORY_US = SECOND / 2;

  private static final long LASTING_US = SECOND;

  private final Load load;
  private long viewUs = LONG_AGO;
  private long askedUs = LONG_AGO;
  private long easyUs;
  private double heaviest;
  private long heaviestUs = LONG_AGO;

  RelayLoad(Load load) {
    this.load = load;
  }

  public boolean isOverloaded() {
    return load.busyPercent() >= OVERLOADED_PERCENT;
  }

  /** A view has been installed in one of the node's groups. */
  public void onView(long nowUs) {
    viewUs = nowUs;
  }

  /**
   * Whether the overload is one that moving children would help. A split or a heal fills every
   * machine for a moment, and moves would only add to that. Parents ask several times a second.
   */
  public boolean isOverloadedForLong(long nowUs) {
    if (!isOverloaded() || nowUs - askedUs > 2 * LASTING_US) {
      easyUs = nowUs;
    }
    askedUs = nowUs;
    return nowUs - easyUs >= LASTING_US && nowUs - viewUs >= 2 * LASTING_US;
  }

  public boolean isSaturated() {
    return load.busyPercent() >= SATURATED_PERCENT;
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
