package harrow.protocol.ordering;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.station.Agenda;
import harrow.protocol.station.Promised;

/**
 * Makes a group bear its part when a machine on its way cannot carry all of its groups (O21). It
 * outlasts views, and is measured only while this member is the sequencer.
 *
 * <p>The {@link Limit} alone lets each group go on until its own entries are late. The one with the
 * longest way is late first, and gives up all that is lacking. Here every group whose entries stay
 * slow gives way, and less the more of its own are waiting. So all wait about alike, and they wait
 * where no flush has to carry them.
 */
final class Shortfall {
  /** The time constant of the group's rate. It spans the stall of a split. */
  private static final long MEMORY_US = 6 * Promised.FADE_US;

  /**
   * So much of what waits may be on its way as well. For each second by which acknowledgements are
   * overdue, an entry thus waits one and a half for its number.
   */
  private static final double BACKLOG_PART = 2 / 3.0;

  private final Agenda agenda;
  private double weightPerSecond;
  private long numberedUs = LONG_AGO;
  private long dueUs;

  /** When the entry that is being timed was numbered, and what the log had carried with it. */
  private long timedUs = NEVER;

  private long timedWeight;
  private boolean wasOverdue;
  private long shortUs = LONG_AGO;

  Shortfall(Agenda agenda) {
    this.agenda = agenda;
  }

  /** Another log begins. What stalled the last one is no sign of a full machine. */
  void onView() {
    timedUs = NEVER;
  }

  /** That weight has been numbered, and the log has carried so much with it. */
  void onNumbered(long weight, long carried) {
    long nowUs = agenda.nowUs();
    weightPerSecond *= StrictMath.exp((double) (numberedUs - nowUs) / MEMORY_US);
    weightPerSecond += (double) weight * SECOND / MEMORY_US;
    numberedUs = nowUs;
    if (timedUs == NEVER) {
      timedUs = nowUs;
      timedWeight = carried;
    }
  }

  /**
   * All have acknowledged so much of the log. A fade makes one entry overdue, but not the next,
   * which is numbered only after that one has been acknowledged.
   *
   * @param ofProcessors whether the uplinks have room, and the nodes are batching
   */
  void onAcknowledged(long weight, long roundTripUs, boolean ofProcessors) {
    dueUs = 2 * Promised.FADE_US + 2 * roundTripUs;
    if (timedUs != NEVER && weight >= timedWeight) {
      boolean overdue = ofProcessors && agenda.nowUs() - timedUs > dueUs;
      shortUs = overdue && wasOverdue ? agenda.nowUs() : shortUs;
      wasOverdue = overdue;
      timedUs = NEVER;
    }
  }

  /** How much may be unacknowledged, while that weight waits for its numbers. */
  long limit(long waiting) {
    return agenda.nowUs() - shortUs < Promised.HEAL_US
        ? Log.BATCH_WEIGHT + (long) (weightPerSecond * dueUs / SECOND + BACKLOG_PART * waiting)
        : Limit.NONE;
  }
}
