package harrow.protocol.overlay;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.api.Protocol;
import harrow.protocol.roster.Fan;
import harrow.protocol.station.Occupancy;
import harrow.protocol.station.Promised;
import harrow.protocol.station.Station;

/**
 * Whether a group carries so much that its tree should be narrow (T13). The root decides, but every
 * member measures, since it may be the next root.
 */
final class Heaviness {
  /**
   * Messages a second, with a packet's worth of bytes counted as one more. From here on a group
   * fills its own packets, so that more parents cost no more of them, and a wide parent would need
   * a third of a core for this group alone.
   */
  private static final int HEAVY = 600;

  /** The time constant. It is short, since moves cost far more once a backlog has formed. */
  private static final long MEMORY_US = Promised.FADE_US;

  /** A new view first carries what was held for it, which says nothing of the group's rate. */
  private static final long BACKLOG_US = 2 * SECOND;

  /** A split takes senders away, and its heal brings them back all at once. */
  private static final long HOLD_US = 3 * Promised.HEAL_US;

  private final Station station;
  private double counted;
  private boolean hasCarried;
  private double rate;
  private long sampledUs;
  private long viewUs;
  private long heavyUs = LONG_AGO;

  Heaviness(Station station) {
    this.station = station;
    sampledUs = station.nowUs();
  }

  void onView() {
    hasCarried |= counted > 0;
    counted = 0;
    viewUs = station.nowUs();
  }

  /** The fan to follow that one, now that the view has carried so many messages of that weight. */
  Fan fanAfter(Fan fan, long messages, long weight, boolean hasSlack) {
    long nowUs = station.nowUs();
    double carried = messages + (double) weight / Protocol.MAX_DATAGRAM_BYTES;
    rate *= StrictMath.exp((double) (sampledUs - nowUs) / MEMORY_US);
    rate += (carried - counted) * SECOND / MEMORY_US;
    rate = fan == Fan.WIDE && nowUs - viewUs < BACKLOG_US && hasCarried ? 0 : rate;
    counted = carried;
    sampledUs = nowUs;
    // A narrow tree puts the root at ease, so only the rate may widen it again.
    if (fan == Fan.WIDE
        ? rate >= HEAVY && station.occupancy.presentPercent() > Occupancy.AT_EASE
        : rate >= HEAVY / 2.0) {
      heavyUs = nowUs;
    }
    if (nowUs - heavyUs > HOLD_US) {
      return Fan.WIDE;
    }
    return hasSlack || fan == Fan.NARROW ? Fan.NARROW : Fan.NARROW_IN_SITES;
  }
}
