package harrow.protocol.path;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.NEVER;

import harrow.protocol.station.Promised;

/** The least that a delay has lately been, which is what it is without queues. */
final class WindowedMin {
  /** Half of the window. It outlasts the queues that a split or a heal causes. */
  private static final long BUCKET_US = Promised.HEAL_US;

  /** A quiet path's bucket stays open until it has this many, or its least would mean little. */
  private static final int BUCKET_SAMPLES = 4;

  private long olderUs = NEVER;
  private long newerUs = NEVER;
  private long openedUs = LONG_AGO;
  private int samples = BUCKET_SAMPLES;

  void add(long nowUs, long delayUs) {
    if (nowUs - openedUs > BUCKET_US && samples >= BUCKET_SAMPLES) {
      olderUs = newerUs;
      newerUs = NEVER;
      openedUs = nowUs;
      samples = 0;
    }
    samples++;
    newerUs = Math.min(newerUs, delayUs);
  }

  /** The path is another one, on which the least so far is that much more. */
  void raise(long byUs) {
    newerUs = us() + byUs;
    olderUs = NEVER;
  }

  long us() {
    return Math.min(olderUs, newerUs);
  }
}
