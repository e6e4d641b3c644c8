package harrow.protocol.link;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;

/** The least that a delay has lately been, which is what it is without queues. */
final class Floor {
  /** It is forgotten after two of these, so that a slower route is not taken for a queue. */
  private static final long LIFE_US = 4 * SECOND;

  private long leastUs = NEVER;
  private long nextLeastUs = NEVER;
  private long latestUs = NEVER;
  private long sinceUs = LONG_AGO;

  void sample(long nowUs, long delayUs) {
    if (nowUs - sinceUs > LIFE_US) {
      leastUs = nextLeastUs;
      nextLeastUs = delayUs;
      sinceUs = nowUs;
    }
    leastUs = Math.min(leastUs, delayUs);
    nextLeastUs = Math.min(nextLeastUs, delayUs);
    latestUs = delayUs;
  }

  long us() {
    return leastUs;
  }

  /** How far above it the latest sample was. */
  long excessUs() {
    return latestUs - leastUs;
  }
}
