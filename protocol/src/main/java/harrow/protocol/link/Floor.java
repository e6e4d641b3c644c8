package harrow.protocol.link;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;

/** The least that a delay has lately been, which is what it is without queues. */
final class Floor {
  /** It is forgotten after two of these, so that a slower route is not taken for a queue. */
  private static final long LIFE_US = 4 * SECOND;

  /** How much it rises in each life while it is held, so that it is not wrong for ever. */
  private static final long CREEP_US = 5 * MS;

  private long leastUs = NEVER;
  private long nextLeastUs = NEVER;

  private long sinceUs = LONG_AGO;

  void sample(long nowUs, long delayUs) {
    if (nowUs - sinceUs > LIFE_US) {
      leastUs = nextLeastUs;
      nextLeastUs = delayUs;
      sinceUs = nowUs;
    }
    leastUs = Math.min(leastUs, delayUs);
    nextLeastUs = Math.min(nextLeastUs, delayUs);
  }

  long us() {
    return leastUs;
  }

  /** The sample to give in place of that delay, if the floor is to be held where it is. */
  long limit(long delayUs) {
    return Math.min(delayUs - CREEP_US, leastUs) + CREEP_US;
  }
}
