package harrow.protocol.path;

import static harrow.protocol.path.PathEstimator.JITTER_US;
import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.NEVER;

import harrow.protocol.station.Promised;

/** The least that a delay has lately been, which is what it is without queues. */
public final class WindowedMin {
  /** Half of the window. It outlasts the queues that a split or a heal causes. */
  private static final long BUCKET_US = Promised.HEAL_US;

  /** A quiet path's bucket stays open until it has this many, or its least would mean little. */
  private static final int BUCKET_SAMPLES = 4;

  private final int bucketSamples;
  private long olderUs = NEVER;
  private long newerUs = NEVER;
  private long openedUs = LONG_AGO;
  private int samples;

  /** The least before a steep fall that nothing has borne out yet, and the samples since. */
  private long formerUs = NEVER;

  private long fellUs;
  private int samplesAsBefore;

  WindowedMin() {
    this(BUCKET_SAMPLES);
  }

  /** One whose buckets stay open until they have that many samples. */
  public WindowedMin(int bucketSamples) {
    this.bucketSamples = bucketSamples;
    samples = bucketSamples;
  }

  public void add(long nowUs, long delayUs) {
    reviewFall(nowUs, delayUs);
    if (nowUs - openedUs > BUCKET_US && samples >= bucketSamples) {
      olderUs = newerUs;
      newerUs = NEVER;
      openedUs = nowUs;
      samples = 0;
    }
    samples++;
    newerUs = Math.min(newerUs, delayUs);
  }

  /**
   * The packets that are under way as a route changes can be the only ones to see the short one,
   * and in one direction. All that follow would then seem to have queued.
   */
  private void reviewFall(long nowUs, long delayUs) {
    if (formerUs == NEVER) {
      formerUs = delayUs < us() - 2 * JITTER_US ? us() : NEVER;
      fellUs = nowUs;
      samplesAsBefore = 0;
    } else if (nowUs - fellUs > Promised.LONGEST_RTT_US) {
      if (Math.abs(delayUs - formerUs) > 2 * JITTER_US) {
        formerUs = NEVER;
      } else if (++samplesAsBefore == BUCKET_SAMPLES) {
        raise(formerUs - us());
      }
    }
  }

  boolean hasJustFallen() {
    return formerUs != NEVER;
  }

  void believeFall() {
    formerUs = NEVER;
  }

  /** The path is another one, on which the least so far is that much more. */
  void raise(long byUs) {
    newerUs = us() + byUs;
    olderUs = NEVER;
    formerUs = NEVER;
  }

  public long us() {
    return Math.min(olderUs, newerUs);
  }
}
