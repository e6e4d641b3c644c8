package harrow.protocol.link;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.MS;

import harrow.protocol.congestion.UplinkController;
import harrow.protocol.path.PathEstimator;
import harrow.protocol.path.WindowedMin;
import harrow.protocol.station.Promised;

/** What one path's packets show of whether it stays within a local network (D5, D12). */
public final class Distance {
  /** Light crosses no more than a town in this time, nor a packet more than a local network. */
  public static final long NEAR_US = 8 * MS;

  /** A handshake and the two exchanges that follow it on every link. */
  private static final int FIRST_SAMPLES = 3;

  /** Jitter seldom lengthens so many round trips in a row by much. */
  private static final int STEADY_SAMPLES = 16;

  /** As in CoDel, a burst or a fade is no bottleneck. */
  private static final long STANDING_US = 2 * Promised.FADE_US;

  private final WindowedMin least = new WindowedMin(STEADY_SAMPLES);
  private int samples;

  /** Whether the same address has been reached by a far longer way, or may have been. */
  private boolean wasLong;

  // How many samples have been like the least, and when the first and the latest of them came.
  private int alike;
  private long shortSinceUs;
  private long shortUntilUs;

  /** For how much longer the path has lately been full than not. */
  private long fullUs;

  private long receiptUs = LONG_AGO;

  /** Round trips up to this differ from that one by no more than those of one network do. */
  public static long reachFrom(long roundTripUs) {
    return Math.max(NEAR_US, roundTripUs * 3 / 2);
  }

  void onRoundTrip(long nowUs, long sampleUs) {
    if (reachFrom(sampleUs) < us()) {
      wasLong |= alike >= FIRST_SAMPLES && us() - sampleUs > Promised.FADE_US / 2;
      shortSinceUs = nowUs;
      alike = 0;
    }
    least.add(nowUs, Math.max(0, sampleUs));
    if (sampleUs <= reachFrom(us())) {
      shortUntilUs = nowUs;
      alike = Math.min(alike + 1, FIRST_SAMPLES);
    }
    samples = Math.min(samples + 1, STEADY_SAMPLES);
  }

  void onReceipt(long nowUs, boolean full) {
    long stepUs = Math.min(nowUs - receiptUs, UplinkController.REPORT_US);
    fullUs = Math.clamp(fullUs + (full ? stepUs : -stepUs), 0, 2 * STANDING_US);
    receiptUs = nowUs;
  }

  /** The least round trip of late, less the delays at its ends. It is never without a sample. */
  public long us() {
    return least.us();
  }

  /** Whether that rests on more than a handshake, which a cold node is slow to finish. */
  public boolean isKnown() {
    return samples >= FIRST_SAMPLES;
  }

  /** Whether the path has been that short for longer than a passing route is. */
  public boolean hasLasted() {
    return shortUntilUs - shortSinceUs > Promised.SPLIT_US / 2;
  }

  /** Another of this node's paths has only just turned short, so this one may have too. */
  void doubt() {
    wasLong = true;
  }

  /** Whether a long path has only just turned short, which no local network does. */
  public boolean mayBePassing() {
    return wasLong && !hasLasted();
  }

  /** Whether further samples would tell no more. */
  public boolean isSteady() {
    return samples == STEADY_SAMPLES;
  }

  /** What further samples are unlikely to go below. */
  public long atLeastUs() {
    return isKnown() ? us() - PathEstimator.JITTER_US / samples : 0;
  }

  /** Whether the path has a bottleneck, at which packets queue or are dropped just now. */
  public boolean isFull(long nowUs) {
    return fullUs > STANDING_US && nowUs - receiptUs < STANDING_US;
  }
}
