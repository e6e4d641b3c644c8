package harrow.serving;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The time since the machine started, including the time for which it was suspended. Java's own
 * monotonic clock leaves that out, so after a laptop had slept a server would date its requests
 * long ago on the node's clock, and they would expire unheard or lose to older ones.
 */
public final class Uptime {
  /** Kept open, since there may be no descriptor to spare later. */
  private static final RandomAccessFile SOURCE = open();

  private static long lastWallMs = Long.MIN_VALUE;
  private static long lastMs;

  private Uptime() {}

  /** In steps of 10 ms. The file is read again only once the wall clock has moved. */
  public static synchronized long nowMs() {
    long wallMs = System.currentTimeMillis();
    if (wallMs != lastWallMs) {
      lastWallMs = wallMs;
      lastMs = read();
    }
    return lastMs;
  }

  /** Tells this start of the machine from any other. It is empty if nothing does. */
  public static String boot() {
    try {
      return Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip();
    } catch (IOException _) {
      return "";
    }
  }

  private static long read() {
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
