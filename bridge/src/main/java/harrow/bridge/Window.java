package harrow.bridge;

import harrow.client.Client;
import java.util.function.LongSupplier;

/**
 * Shares among the groups what a node lets one client have open. A group may have as many sends
 * open as are still free (Choudhury and Hahne's dynamic threshold), so one that is behind leaves
 * room. The same goes for their bytes.
 *
 * <p>A node sends in the order of arrival, so its other senders wait for all that is open here. A
 * group therefore has no more open than it has lately confirmed in {@link #DRAIN_MS}.
 */
final class Window {
  /** A node refuses a send once it holds 7/8 MiB for the group. This leaves room for one more. */
  private static final long GROUP_BYTES = 768 << 10;

  /** It also refuses once 7 MiB of one client's are open, whatever their groups. */
  private static final long CLIENT_BYTES = 13 << 19;

  /** Well within a send's usual hold, and well above a round trip. */
  private static final double DRAIN_MS = 8000;

  /** The payload that a group may have open however little it has confirmed. */
  private static final long LEAST_BYTES = 32 << 10;

  private final LongSupplier clock;
  private int free = Client.WINDOW;
  private long freeBytes = CLIENT_BYTES;

  Window(LongSupplier clock) {
    this.clock = clock;
  }

  /** What one group has open. */
  final class Share {
    private int open;
    private long openBytes;

    /** The payload that has been confirmed, decayed exponentially up to {@link #drainedMs}. */
    private double drainedBytes;

    private long drainedMs = clock.getAsLong();

    boolean hasRoom() {
      long payloadBytes = openBytes - (long) open * Outgoing.OVERHEAD_BYTES;
      return open < free
          && openBytes < Math.min(freeBytes, GROUP_BYTES)
          && (payloadBytes < LEAST_BYTES || payloadBytes < drainedBy(clock.getAsLong()));
    }

    void noteConfirmed(int payloadBytes) {
      long nowMs = clock.getAsLong();
      drainedBytes = Math.min(drainedBy(nowMs) + payloadBytes, (double) GROUP_BYTES);
      drainedMs = nowMs;
    }

    private double drainedBy(long nowMs) {
      return drainedBytes * Math.exp((drainedMs - nowMs) / DRAIN_MS);
    }

    void take(int bytes) {
      add(1, bytes);
    }

    void release(int bytes) {
      add(-1, -bytes);
    }

    private void add(int sends, int bytes) {
      open += sends;
      free -= sends;
      openBytes += bytes;
      freeBytes -= bytes;
    }
  }
}
