package harrow.bridge;

import harrow.client.Client;
import java.util.HashSet;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Shares among the groups what a node lets one client have open. A group may have as many sends
 * open as are still free (Choudhury and Hahne's dynamic threshold), so one that is behind leaves
 * room. The same goes for their bytes.
 *
 * <p>A node sends in the order of arrival, so its other senders wait for all that is open here. A
 * group therefore has no more open than it has lately confirmed in {@link #DRAIN_MS}. Groups that
 * are slow may share a link, so the same holds for their large publications together.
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

  /** A publication of up to this size waits for no other group. */
  private static final long SMALL_BYTES = 4 << 10;

  /** A group is slow until it has confirmed a large publication within this time. */
  private static final long QUICK_MS = 2000;

  /** One that has not moved for half of a send's usual hold is held, and stops no other. */
  static final long STALLED_MS = 15_000;

  /** The payload that has been confirmed, decayed exponentially. */
  private final class Drained {
    private double bytes;
    private long atMs = clock.getAsLong();

    void add(int payloadBytes) {
      bytes = Math.min(now() + payloadBytes, (double) GROUP_BYTES);
      atMs = clock.getAsLong();
    }

    boolean allowsMoreThan(long openBytes) {
      return openBytes < LEAST_BYTES || openBytes < now();
    }

    private double now() {
      return bytes * Math.exp((atMs - clock.getAsLong()) / DRAIN_MS);
    }
  }

  private final LongSupplier clock;
  private final Set<Share> busy = new HashSet<>();
  private final Drained drainedSlowly;
  private int free = Client.WINDOW;
  private long freeBytes = CLIENT_BYTES;

  Window(LongSupplier clock) {
    this.clock = clock;
    drainedSlowly = new Drained();
  }

  private long slowPayloadBytes() {
    long sinceMs = clock.getAsLong() - STALLED_MS;
    return busy.stream()
        .filter(each -> !each.isQuick && each.movedMs > sinceMs)
        .mapToLong(Share::payloadBytes)
        .sum();
  }

  /** What one group has open. */
  final class Share {
    private final Drained drained = new Drained();
    private int open;
    private long openBytes;
    private boolean isQuick;

    /** When it last confirmed one, or began to have any open. */
    private long movedMs = Long.MIN_VALUE;

    boolean hasRoomFor(int nextBytes) {
      return open < free
          && openBytes < Math.min(freeBytes, GROUP_BYTES)
          && drained.allowsMoreThan(payloadBytes())
          && (isQuick
              || nextBytes <= SMALL_BYTES
              || drainedSlowly.allowsMoreThan(slowPayloadBytes()));
    }

    long movedMs() {
      return movedMs;
    }

    private long payloadBytes() {
      return openBytes - (long) open * Outgoing.OVERHEAD_BYTES;
    }

    void noteConfirmed(int payloadBytes, long sentMs) {
      movedMs = clock.getAsLong();
      drained.add(payloadBytes);
      if (payloadBytes > SMALL_BYTES) {
        isQuick = movedMs - sentMs < QUICK_MS;
      }
      if (!isQuick) {
        drainedSlowly.add(payloadBytes);
      }
    }

    void take(int bytes) {
      if (open == 0) {
        busy.add(this);
        movedMs = clock.getAsLong();
      }
      add(1, bytes);
    }

    void release(int bytes) {
      add(-1, -bytes);
      if (open == 0) {
        busy.remove(this);
      }
    }

    private void add(int sends, int bytes) {
      open += sends;
      free -= sends;
      openBytes += bytes;
      freeBytes -= bytes;
    }
  }
}
