package harrow.lab.network;

import harrow.lab.report.Measurements;
import java.util.Arrays;
import java.util.Optional;
import java.util.OptionalLong;

/** One direction of one site's uplink: a tail-drop queue, which threads may share. */
public final class UplinkQueue {
  private double freeUs;
  private long zeroUs = Long.MAX_VALUE;
  private long[] bytesEachSecond = new long[0];
  private long packets;
  private long dropped;
  private double lastKbitS;

  public synchronized void begin(long nowUs) {
    zeroUs = nowUs;
  }

  /** When the packet has passed, or empty if the queue was full. */
  public synchronized OptionalLong admit(long nowUs, int bytes, double kbitS) {
    boolean full = freeUs - nowUs > Links.UPLINK_QUEUE_US;
    if (!full) {
      freeUs = Math.max(freeUs, (double) nowUs) + bytes * 8_000.0 / kbitS;
    }
    if (nowUs >= zeroUs) {
      lastKbitS = kbitS;
      packets++;
      dropped += full ? 1 : 0;
      int second = (int) ((freeUs - zeroUs) / 1e6);
      if (second >= bytesEachSecond.length) {
        bytesEachSecond = Arrays.copyOf(bytesEachSecond, second + 1);
      }
      bytesEachSecond[second] += full ? 0 : bytes;
    }
    return full ? OptionalLong.empty() : OptionalLong.of((long) Math.ceil(freeUs));
  }

  /** Empty if it carried nothing under a cap. */
  public synchronized Optional<Measurements.Uplink> measured(String site) {
    return packets == 0
        ? Optional.empty()
        : Optional.of(new Measurements.Uplink(site, lastKbitS, bytesEachSecond, packets, dropped));
  }
}
