package harrow.protocol.link;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;

/**
 * What all of a node's links to one site show together of the way there (L17). One idle link sees
 * too little to tell a full uplink from a cut, or a standing queue from a long way.
 */
final class Way {
  private static final long QUEUE_US = 2 * Window.QUEUE_FORMING_US;
  private static final long QUEUE_MEMORY_US = 700 * MS;
  private static final long CROWD_MEMORY_US = 1500 * MS;

  /** In packets lost for each that arrives. Five times what a radio should lose. */
  private static final double HEAVY_LOSS = 0.15;

  private static final double LOSS_MEMORY = 1 / 20.0;

  /** A fade loses many in a row, and says no more of a queue than two would. */
  private static final int MOST_IN_A_ROW = 2;

  private static final long BESIDE_A_QUEUE_US = 2 * SECOND;

  /** A queue that was there before the first measurement is never seen, so loss alone must do. */
  private static final long LASTING_US = 2500 * MS;

  /** Idle links say little, so unless packets show the loss to be over, it is believed for long. */
  private static final long SPILL_MEMORY_US = 8 * SECOND;

  /** After so many in a row with little loss, the floor has been seen without a full queue. */
  private static final int ENOUGH_CALM = 50;

  /** Empty if this is one link's alone, because its peer has no site. */
  final String site;

  Floor floor = new Floor();
  private double loss;
  private int calmPackets;
  private long heavySinceUs;
  private long heavyUs = LONG_AGO;
  private long queuedUs = LONG_AGO;
  private long spilledUs = LONG_AGO;

  Way(String site) {
    this.site = site;
  }

  void echoed(long nowUs, long queueUs) {
    queuedUs = queueUs > QUEUE_US ? nowUs : queuedUs;
  }

  /** Takes news of packets lost either way: 0 for one that arrived, and -1 for one only late. */
  void lost(long nowUs, int packets) {
    loss += (Math.min(packets, MOST_IN_A_ROW) - loss) * LOSS_MEMORY;
    if (loss > HEAVY_LOSS && packets > 0) {
      heavySinceUs = nowUs - heavyUs > LASTING_US ? nowUs : heavySinceUs;
      heavyUs = nowUs;
      boolean lasting = nowUs - heavySinceUs > LASTING_US;
      spilledUs = lasting || nowUs - queuedUs < BESIDE_A_QUEUE_US ? nowUs : spilledUs;
    } else if (loss < HEAVY_LOSS / 2) {
      heavyUs = spilledUs = LONG_AGO;
    }
    if (calmPackets < ENOUGH_CALM) {
      calmPackets = loss < HEAVY_LOSS ? calmPackets + 1 : 0;
    }
  }

  /** A link has found itself on another route, so none of this holds any more. */
  void rerouted() {
    floor = new Floor();
    loss = calmPackets = 0;
    heavyUs = spilledUs = queuedUs = LONG_AGO;
  }

  /** Whether an uplink on it is offered more than it carries, so that its delay is no distance. */
  boolean isSpilling(long nowUs) {
    return nowUs - spilledUs < SPILL_MEMORY_US;
  }

  /** Whether it may have been full ever since it was first measured, and so only seem long. */
  boolean hidesItsLength(long nowUs) {
    return calmPackets < ENOUGH_CALM && isSpilling(nowUs);
  }

  /** Whether what can wait had better not be sent. */
  boolean isCrowded(long nowUs) {
    return nowUs - queuedUs < CROWD_MEMORY_US || isSpilling(nowUs);
  }

  /** Whether a queue may be the cause of a silence that began at that time. */
  boolean excusesSilenceSince(long timeUs) {
    return timeUs - queuedUs <= QUEUE_MEMORY_US || hasSpilledAbout(timeUs);
  }

  /** Whether it spilled at about that time or since. A verdict cannot wait on older news. */
  boolean hasSpilledAbout(long timeUs) {
    return timeUs - spilledUs < LASTING_US;
  }
}
