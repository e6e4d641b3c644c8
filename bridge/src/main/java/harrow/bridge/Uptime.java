package harrow.bridge;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The time since the machine started, including the time for which it was suspended. Java's own
 * monotonic clock leaves that out, so a laptop that had slept would take its stale retained values
 * for young ones, and they would replace the newer values at every other bridge.
 */
final class Uptime {
  private static final Path SOURCE = Path.of("/proc/uptime");

  private Uptime() {}

  /** In steps of 10 ms. */
  static long nowMs() {
    try {
      String seconds = Files.readString(SOURCE, US_ASCII).split(" ", 2)[0];
      return new BigDecimal(seconds).movePointRight(3).longValue();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
