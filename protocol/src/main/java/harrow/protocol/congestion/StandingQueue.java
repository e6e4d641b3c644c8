package harrow.protocol.congestion;

import harrow.protocol.path.PathEstimator;
import harrow.protocol.station.Promised;

/**
 * Tells a queue from a stall, as CoDel does (RFC 8289). A processor, a tunnel or a radio that stops
 * for a moment delays packets as a full link does, but then lets them all go at once.
 */
public final class StandingQueue {
  /** A quiet link is timed so seldom that two of its packets may each meet a stall by chance. */
  private static final int LEAST_SAMPLES = 4;

  /** Of the packets that have been delayed, with none on time between them. */
  private int samples;

  private long firstSentUs;
  private long firstLetGoUs;
  private boolean outlasts;
  private boolean stands;

  /** A packet that was sent at that time took so much longer than the path does. */
  public void onSample(long sentUs, long delayUs) {
    if (samples == 0) {
      firstSentUs = sentUs;
      firstLetGoUs = sentUs + delayUs;
    }
    samples = delayUs > PathEstimator.JITTER_US ? Math.min(samples + 1, LEAST_SAMPLES) : 0;
    long letGoUs = Math.min(firstLetGoUs + PathEstimator.JITTER_US, firstSentUs + Promised.FADE_US);
    outlasts = samples > 0 && sentUs + delayUs > letGoUs;
    stands = samples == LEAST_SAMPLES && sentUs - firstSentUs >= Promised.FADE_US;
  }

  /** Whether the delay has gone on after a single stall, of a fade at most, would have ended. */
  public boolean outlastsOneStall() {
    return outlasts;
  }

  /** Whether all have been delayed for a fade, which even many stalls seldom do. */
  public boolean stands() {
    return stands;
  }
}
