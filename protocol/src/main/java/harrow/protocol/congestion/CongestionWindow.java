package harrow.protocol.congestion;

import static harrow.protocol.station.Agenda.LONG_AGO;

import harrow.protocol.station.Promised;

/**
 * How much one link may have in flight. The {@link Budget} guards our own uplink; this guards the
 * peer's, and the local network. It is AIMD on queueing delay and on heavy loss. Light loss is a
 * radio's, and changes nothing.
 */
public final class CongestionWindow {
  private static final int MIN_BYTES = 4 * Promised.LEAST_DATAGRAM_BYTES;

  /** Two of the largest messages. A new parent cannot wait for slow start within the deadline. */
  private static final int INITIAL_BYTES = 128 << 10;

  private static final int MAX_BYTES = 8 * INITIAL_BYTES;
  private static final double LOSS_WEIGHT = 1 / 64.0;
  private static final double CONGESTIVE_LOSS = 7 * Promised.WORST_LOSS;

  /** It grows slowly for so many round trips after a decrease, and then doubles in each. */
  private static final int CAUTIOUS_ROUND_TRIPS = 4;

  private int bytes = INITIAL_BYTES;
  private double loss;
  private long congestedUs = LONG_AGO;
  private long decreasedUs = LONG_AGO;
  private Queue latest = Queue.NONE;

  /** What a packet's delay says of the path. */
  public enum Queue {
    NONE,
    /** It may be a stall. The window heeds it, but forgets it with the next packet on time. */
    POSSIBLE,
    PROVEN
  }

  /** What one acknowledgement showed. Arrivals and losses are counted in packets. */
  public record Sample(
      long rttUs, int inFlightBytes, int arrivedBytes, int arrived, int lost, Queue queue) {}

  public void onAcknowledgement(long nowUs, Sample sample) {
    int settled = sample.arrived + sample.lost;
    loss += (sample.lost - loss * settled) * LOSS_WEIGHT / Math.max(1, settled * LOSS_WEIGHT);
    latest = sample.lost > 0 && isLossy() ? Queue.PROVEN : sample.queue;
    if (latest != Queue.NONE) {
      congestedUs = latest == Queue.PROVEN ? nowUs : congestedUs;
      // A link that has little in flight did not cause the queue, and would gain nothing.
      if (nowUs - decreasedUs > sample.rttUs && sample.inFlightBytes > MIN_BYTES) {
        decreasedUs = nowUs;
        bytes = Math.max(MIN_BYTES, Math.min(bytes, sample.inFlightBytes) * 3 / 4);
      }
    } else if (isCalm(nowUs) && bytes < INITIAL_BYTES) {
      bytes = INITIAL_BYTES;
    } else if (2 * sample.inFlightBytes > bytes) {
      boolean cautious = nowUs - decreasedUs < CAUTIOUS_ROUND_TRIPS * sample.rttUs;
      bytes = Math.min(MAX_BYTES, bytes + sample.arrivedBytes / (cautious ? 4 : 1));
    }
  }

  /** Whether the path has shown no congestion for as long as a heal may take. */
  public boolean isCalm(long nowUs) {
    return latest != Queue.POSSIBLE && nowUs - congestedUs > Promised.HEAL_US;
  }

  /** Whether the path loses far more than a radio does. */
  public boolean isLossy() {
    return loss > CONGESTIVE_LOSS;
  }

  public int bytes() {
    return bytes;
  }
}
