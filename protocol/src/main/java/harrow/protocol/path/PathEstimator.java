package harrow.protocol.path;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.NEVER;

import harrow.protocol.station.Promised;
import java.util.List;

/**
 * The delays of the path to one peer: its round-trip time as in RFC 9002, section 5, and how long
 * our packets queue on their way there, which is one-way delay above its base as in LEDBAT (RFC
 * 6817). The clocks at the two ends differ by what is mostly a constant, which the base absorbs.
 */
public final class PathEstimator {

  /** Any longer, and one of the ends was paused. */
  private static final long MAX_RTT_US = Promised.LONGEST_RTT_US + 2 * Promised.DEEPEST_QUEUE_US;

  /** The jitter that one direction of a path may have without any queue. */
  public static final long JITTER_US = 50 * MS;

  /** A watched link has a sample more often than this. */
  private static final long FRESH_US = Promised.SPLIT_US;

  private static final int STEADY_SAMPLES = 4;

  private final WindowedMin minRtt = new WindowedMin();
  private final WindowedMin baseOut = new WindowedMin();
  private final WindowedMin baseBack = new WindowedMin();
  private boolean measured;
  private long smoothedUs;
  private long variationUs;
  private long latestUs;
  private long queueUs;
  private long sampledUs;
  private int samples;

  private long steadySinceUs = NEVER;
  private long steadyLeastUs;
  private long steadyMostUs;
  private int steadySamples;

  // By how much both ways were last delayed, and the most that one sample has added to that.
  private long riseUs;
  private long stepUs;

  /** Until there is a sample, that is the round trip to reckon with. */
  public void assume(long roundTripUs) {
    if (!measured) {
      smoothedUs = roundTripUs;
      variationUs = roundTripUs / 4;
    }
  }

  /** Takes a round trip alone, as a handshake gives it. */
  public void onRoundTrip(long nowUs, long sampleUs) {
    // A pause at either end looks like one huge round trip, so a rise is believed by steps.
    long mostUs = measured ? 2 * longRttUs() + Promised.FADE_US / 2 : MAX_RTT_US;
    latestUs = Math.clamp(sampleUs, 0, Math.min(mostUs, MAX_RTT_US));
    minRtt.add(nowUs, latestUs);
    boolean outdated = nowUs - sampledUs >= FRESH_US && latestUs < smoothedUs / 2;
    sampledUs = nowUs;
    samples = Math.min(samples + 1, STEADY_SAMPLES);
    if (measured && !outdated) {
      variationUs += (Math.abs(latestUs - smoothedUs) - variationUs) / 4;
      smoothedUs += (latestUs - smoothedUs) / (latestUs < smoothedUs / 2 ? 2 : 8);
    } else {
      measured = true;
      smoothedUs = latestUs;
      variationUs = latestUs / 8;
    }
  }

  /** Takes a round trip less the delays at its two ends, which shows only how short it can be. */
  public void onTransit(long nowUs, long sampleUs) {
    minRtt.add(nowUs, sampleUs);
  }

  /** Takes a round trip, and how much of it was the way back, give or take the clocks' offset. */
  public void onEcho(long nowUs, long sampleUs, long backUs) {
    onRoundTrip(nowUs, sampleUs);
    baseOut.add(nowUs, sampleUs - backUs);
    baseBack.add(nowUs, backUs);
    if (baseOut.hasJustFallen() && baseBack.hasJustFallen()) {
      // Undone in one direction alone, it would hide the rise in both that marks a longer route.
      List.of(minRtt, baseOut, baseBack).forEach(WindowedMin::believeFall);
    }
    // A queue on one way lengthens the whole round trip. A sleep or a drift of the clocks does not.
    queueUs = Math.min(sampleUs - backUs - baseOut.us(), Math.max(0, sampleUs - minRtt.us()));
    if (isLongerRoute(nowUs, backUs - baseBack.us())) {
      minRtt.raise(2 * steadyLeastUs);
      baseOut.raise(steadyLeastUs);
      baseBack.raise(steadyLeastUs);
      smoothedUs = latestUs;
      queueUs -= steadyLeastUs;
      steadySinceUs = NEVER;
    }
  }

  /** A longer route comes at once, is the same both ways, and stays. Queues seldom do all three. */
  private boolean isLongerRoute(long nowUs, long backQueueUs) {
    long leastUs = Math.min(queueUs, backQueueUs);
    long mostUs = Math.max(queueUs, backQueueUs);
    stepUs = leastUs < JITTER_US ? 0 : Math.max(stepUs, leastUs - riseUs);
    riseUs = leastUs;
    steadyLeastUs = Math.min(steadyLeastUs, leastUs);
    steadyMostUs = Math.max(steadyMostUs, mostUs);
    if (steadySinceUs == NEVER || leastUs < JITTER_US || steadyMostUs - steadyLeastUs > JITTER_US) {
      steadySinceUs = nowUs;
      steadyLeastUs = leastUs;
      steadyMostUs = mostUs;
      steadySamples = 0;
    }
    return ++steadySamples >= STEADY_SAMPLES
        && nowUs - steadySinceUs >= Promised.FADE_US
        && 2 * stepUs >= steadyLeastUs;
  }

  public boolean isMeasured() {
    return measured;
  }

  /** The round trip without queues. */
  public long minRttUs() {
    return measured ? minRtt.us() : smoothedUs;
  }

  public long smoothedRttUs() {
    return smoothedUs;
  }

  /** A round trip that few exceed. */
  public long longRttUs() {
    return Math.max(latestUs, smoothedUs + 2 * variationUs);
  }

  /**
   * The same for a path that may have lain idle. Old samples show the queues and cold JVMs of their
   * time, so the guess is better, unless several of them agree that the path itself is longer.
   */
  public long likelyRttUs(long nowUs, long guessUs) {
    if (!measured || nowUs - sampledUs < FRESH_US) {
      return measured ? longRttUs() : guessUs;
    }
    long leastUs = samples < STEADY_SAMPLES ? 0 : minRtt.us() + JITTER_US;
    return Math.min(longRttUs(), Math.max(guessUs, leastUs));
  }

  /** By how much a packet may be overtaken without being lost. */
  public long reorderingUs() {
    return Math.min(JITTER_US, 3 * variationUs + MS);
  }

  /** How long a packet from the peer queued, if its way took that long by the two clocks. */
  public long queueBackUs(long backUs) {
    return backUs - baseBack.us();
  }

  /** How long the packet last echoed was queued on its way to the peer. */
  public long queueUs() {
    return queueUs;
  }
}
