package harrow.protocol.link;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;

/**
 * How fast a node may send on long ways (L10). Where a loss costs a second, the uplink's limit is
 * not sought by a burst: the rate follows what it has carried, or what it is expected to carry.
 */
final class Ramp {
  private static final double GROWTH = 2.5;
  private static final double FIRST_RATE = 90_000;
  private static final long BURST_US = 120 * MS;

  /** A new parent owes each child some seconds of messages, and has about one to send them in. */
  private static final double CATCHING_UP = 6;

  private static final long OWED_MEMORY_US = SECOND / 2;

  final Bucket bucket = new Bucket();
  private double owedPerSecond;
  private long owedUs = LONG_AGO;
  private double bytesPerSecond = FIRST_RATE;

  /** The busiest group speaks for all. */
  void owes(long nowUs, double perSecond) {
    if (perSecond >= owedPerSecond || nowUs - owedUs > OWED_MEMORY_US) {
      owedPerSecond = perSecond;
      owedUs = nowUs;
    }
  }

  /** What is owed is no guide on an uplink that has overflowed. */
  void refill(long nowUs, double carriedPerSecond, boolean overflowed) {
    boolean owing = !overflowed && nowUs - owedUs <= 2 * OWED_MEMORY_US;
    bytesPerSecond =
        Math.max(
            Math.max(FIRST_RATE, GROWTH * carriedPerSecond),
            owing ? CATCHING_UP * owedPerSecond : 0);
    bucket.fill(nowUs, bytesPerSecond, bytesPerSecond * BURST_US / SECOND);
  }

  int bytesIn(long timeUs) {
    return (int) (bytesPerSecond * timeUs / SECOND);
  }
}
