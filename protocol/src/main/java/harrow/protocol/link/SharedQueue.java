package harrow.protocol.link;

import static harrow.protocol.station.Agenda.LONG_AGO;

import harrow.protocol.congestion.UplinkController;
import harrow.protocol.station.Promised;

/**
 * The queue into or out of this site: the least that far links' packets have just been delayed
 * (L9). A quiet link's packets wait in it too, before that link has had a chance to measure it.
 */
final class SharedQueue {
  private long leastUs;
  private long leastAtUs = LONG_AGO;

  void onPacket(long nowUs, long queueUs) {
    if (queueUs <= leastUs || nowUs - leastAtUs > UplinkController.REPORT_US) {
      leastUs = queueUs;
      leastAtUs = nowUs;
    }
  }

  /** A queue keeps packets coming, so there is none if they have stopped. */
  long us(long nowUs) {
    return nowUs - leastAtUs < Promised.FADE_US / 2 ? Math.max(0, leastUs) : 0;
  }
}
