package harrow.protocol.link;

import static harrow.protocol.station.Agenda.SECOND;

/** Counts one link's bytes, both ways, and says what a day like the last few minutes would cost. */
final class Meter {
  /** The rate is taken over one to two of these, once the link is that old. */
  private static final long PERIOD_US = 120 * SECOND;

  private static final double DAY_US = 86_400.0 * SECOND;

  private long bytes;
  private long earlierBytes;
  private long sinceUs;
  private long earlierSinceUs;

  Meter(long nowUs) {
    sinceUs = earlierSinceUs = nowUs;
  }

  void add(int count) {
    bytes += count;
  }

  void age(long nowUs) {
    if (nowUs - sinceUs >= PERIOD_US) {
      earlierBytes = bytes;
      earlierSinceUs = sinceUs;
      bytes = 0;
      sinceUs = nowUs;
    }
  }

  long bytesPerDay(long nowUs) {
    return (long) ((earlierBytes + bytes) * DAY_US / Math.max(SECOND, nowUs - earlierSinceUs));
  }
}
