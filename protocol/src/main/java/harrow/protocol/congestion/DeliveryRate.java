package harrow.protocol.congestion;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.station.Promised;

/**
 * The highest rate at which bytes that were acknowledged have lately left the uplink. They are
 * counted by when they left, so that neither delayed acknowledgements nor unlike round trips smear
 * a burst.
 */
final class DeliveryRate {
  private static final long BIN_US = 50 * MS;

  /** A rate is taken over so many bins that jitter of one is a small error, and so many packets. */
  private static final int MIN_WINDOW = 5;

  private static final int WINDOW_BYTES = 8 * Promised.LEAST_DATAGRAM_BYTES;

  private static final int BINS = 64;

  private final int[] bytes = new int[BINS];
  private long newest = Long.MIN_VALUE / 2;

  void add(long departedUs, int count) {
    long bin = Math.floorDiv(departedUs, BIN_US);
    advanceTo(bin);
    if (bin > newest - BINS) {
      bytes[Math.floorMod(bin, BINS)] += count;
    }
  }

  private void advanceTo(long bin) {
    for (long stale = Math.max(newest + 1, bin - BINS + 1); stale <= bin; stale++) {
      bytes[Math.floorMod(stale, BINS)] = 0;
    }
    newest = Math.max(newest, bin);
  }

  /** In bytes a second, over the last three seconds or so, on an uplink of about that rate. */
  double peak(long nowUs, double expected) {
    return peak(nowUs, expected, MIN_WINDOW);
  }

  /** The same over a whole second, of which a queue that swallows a burst explains little. */
  double sustained(long nowUs, double expected) {
    return peak(nowUs, expected, (int) (SECOND / BIN_US));
  }

  private double peak(long nowUs, double expected, int leastWindow) {
    int window =
        Math.clamp((long) (WINDOW_BYTES / expected * SECOND / BIN_US), leastWindow, BINS / 2);
    advanceTo(Math.floorDiv(nowUs, BIN_US));
    long sum = 0;
    long most = 0;
    for (int age = 0; age < BINS; age++) {
      sum += bytes[Math.floorMod(newest - age, BINS)];
      sum -= age < window ? 0 : bytes[Math.floorMod(newest - age + window, BINS)];
      most = Math.max(most, sum);
    }
    return most * (double) SECOND / (window * BIN_US);
  }
}
