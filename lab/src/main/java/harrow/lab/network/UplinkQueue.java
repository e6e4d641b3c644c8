package harrow.lab.network;

import harrow.lab.report.Measurements;
import java.util.Arrays;
import java.util.Optional;
import java.util.OptionalLong;

/** One direction of one site's uplink: a tail-drop queue, which threads may share. */
public final class UplinkQueue {
  private double lastStartUs;
  private double freeUs;
  private long zeroUs = Long.MAX_VALUE;
  private long[] bytesEachSecond = new long[0];
  private long packets;
  private long dropped;
  private double lastKbitS;

  public synchronized void begin(long nowUs) {
    zeroUs = nowUs;
  }

  /**
   * When the packet has passed, or empty if the queue was full. However short the queue is, one
   * packet can wait behind the one that is being sent.
   */
  public synchronized OptionalLong admit(long nowUs, int bytes, double kbitS, Uplink uplink) {
    // A token bucket lets each packet go so much sooner than the bare rate would.
    double creditUs = uplink.burstBytes() * 8_000.0 / kbitS;
    boolean full =
        freeUs - creditUs - nowUs > uplink.queueMs() * 1000 && lastStartUs - creditUs > nowUs;
    if (!full) {
      lastStartUs = Math.max(freeUs, (double) nowUs);
      freeUs = lastStartUs + bytes * 8_000.0 / kbitS;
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
    return full
        ? OptionalLong.empty()
        : OptionalLong.of(Math.max(nowUs, (long) Math.ceil(freeUs - creditUs)));
  }

  /** Empty if it carried nothing under a cap. */
  public synchronized Optional<Measurements.Uplink> measured(String site) {
    return packets == 0
        ? Optional.empty()
        : Optional.of(
            new Measurements.Uplink(site, lastKbitS, bytesEachSecond.clone(), packets, dropped));
  }
}
