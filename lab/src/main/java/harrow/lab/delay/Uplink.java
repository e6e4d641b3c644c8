package harrow.lab.delay;

import harrow.lab.network.Links;
import harrow.lab.report.Measurements;
import java.util.Arrays;
import java.util.OptionalLong;

/** One direction of a site's uplink: a tail-drop queue that every lane shares. */
final class Uplink {
  private double freeAtUs = Double.NEGATIVE_INFINITY;
  private double lowestKbitS = Double.POSITIVE_INFINITY;
  private long measuredFromUs = Long.MAX_VALUE;
  private long[] bytesEachSecond = new long[64];
  private long packets;
  private long dropped;

  /** When the packet has got through, or empty if the queue is full. */
  synchronized OptionalLong pass(long nowUs, int bytes, double kbitS) {
    lowestKbitS = Math.min(lowestKbitS, kbitS);
    packets++;
    if (freeAtUs - nowUs > Links.UPLINK_QUEUE_US) {
      dropped++;
      return OptionalLong.empty();
    }
    freeAtUs = Math.max(freeAtUs, (double) nowUs) + bytes * 8000.0 / kbitS;
    long throughUs = (long) freeAtUs;
    if (throughUs >= measuredFromUs) {
      int second = (int) ((throughUs - measuredFromUs) / 1_000_000);
      if (second >= bytesEachSecond.length) {
        bytesEachSecond = Arrays.copyOf(bytesEachSecond, 2 * second);
      }
      bytesEachSecond[second] += bytes;
    }
    return OptionalLong.of(throughUs);
  }

  synchronized void beginMeasuring(long nowUs) {
    measuredFromUs = nowUs;
    packets = 0;
    dropped = 0;
  }

  synchronized boolean wasCapped() {
    return Double.isFinite(lowestKbitS);
  }

  synchronized Measurements.Uplink measure(String site, long nowUs) {
    int seconds = (int) Math.max(1, (nowUs - measuredFromUs) / 1_000_000);
    return new Measurements.Uplink(
        site, lowestKbitS, Arrays.copyOf(bytesEachSecond, seconds), packets, dropped);
  }
}
