package harrow.bridge;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.math.BigDecimal;

/**
 * The time since the machine started, including the time for which it was suspended. Java's own
 * monotonic clock leaves that out, so a laptop that had slept would take its stale retained values
 * for young ones, and they would replace the newer values at every other bridge.
 */
final class Uptime {
  /** Kept open, since there may be no descriptor to spare later. */
  private static final RandomAccessFile SOURCE = open();

  private Uptime() {}

  /** In steps of 10 ms. */
  static synchronized long nowMs() {
    try {
      byte[] line = new byte[64];
      SOURCE.seek(0);
      String seconds = new String(line, 0, SOURCE.read(line), US_ASCII).split(" ", 2)[0];
      return new BigDecimal(seconds).movePointRight(3).longValue();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static RandomAccessFile open() {
    try {
      return new RandomAccessFile("/proc/uptime", "r");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
