package harrow.bridge;

import harrow.client.Client;
import java.util.HashSet;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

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

  /** A larger publication shows a group's {@link Pace}. A smaller one waits for no other group. */
  static final int SMALL_BYTES = 4 << 10;

  private static final long QUICK_MS = 2000;

  /** For the groups whose pace is unknown, together. It takes 11 s at 96 kbit/s. */
  private static final long TRIAL_BYTES = 4 * LEAST_BYTES;

  /** One that has not moved for half of a send's usual hold is held, and stops no other. */
  static final long STALLED_MS = 15_000;

  /** Whether a group's last large publication was confirmed within {@link #QUICK_MS}. */
  private enum Pace {
    UNKNOWN,
    QUICK,
    SLOW
  }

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

  private long largeBytesOf(Predicate<Pace> which) {
    long sinceMs = clock.getAsLong() - STALLED_MS;
    return busy.stream()
        .filter(each -> which.test(each.pace) && each.movedMs > sinceMs)
        .mapToLong(each -> each.largeBytes)
        .sum();
  }

  /** What one group has open. */
  final class Share {
    private final Drained drained = new Drained();
    private int open;
    private long openBytes;
    private long largeBytes;
    private Pace pace = Pace.UNKNOWN;

    /** When it last confirmed one, or began to have any open. */
    private long movedMs = Long.MIN_VALUE;

    boolean hasRoom(boolean isLarge) {
      return open < free
          && openBytes < Math.min(freeBytes, GROUP_BYTES)
          && drained.allowsMoreThan(openBytes - (long) open * Outgoing.OVERHEAD_BYTES)
          && (!isLarge || othersLeaveRoom());
    }

    private boolean othersLeaveRoom() {
      return switch (pace) {
        case QUICK -> true;
        case UNKNOWN -> largeBytesOf(it -> it == Pace.UNKNOWN) < TRIAL_BYTES;
        case SLOW -> drainedSlowly.allowsMoreThan(largeBytesOf(it -> it != Pace.QUICK));
      };
    }

    long movedMs() {
      return movedMs;
    }

    void noteConfirmed(int payloadBytes, boolean isLarge, long sentMs) {
      movedMs = clock.getAsLong();
      drained.add(payloadBytes);
      if (isLarge) {
        pace = movedMs - sentMs < QUICK_MS ? Pace.QUICK : Pace.SLOW;
        drainedSlowly.add(pace == Pace.SLOW ? payloadBytes : 0);
      }
    }

    void take(int bytes, boolean isLarge) {
      if (open == 0) {
        busy.add(this);
        movedMs = clock.getAsLong();
      }
      add(1, bytes, isLarge);
    }

    void release(int bytes, boolean isLarge) {
      add(-1, -bytes, isLarge);
      if (open == 0) {
        busy.remove(this);
      }
    }

    private void add(int sends, int bytes, boolean isLarge) {
      largeBytes += isLarge ? bytes : 0;
      open += sends;
      free -= sends;
      openBytes += bytes;
      freeBytes -= bytes;
    }
  }
}
