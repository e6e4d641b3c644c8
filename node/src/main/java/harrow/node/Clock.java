package harrow.node;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Time since the node started. Setting the wall clock does not move it. Unlike Java's monotonic
 * clock it includes the time for which the machine was suspended, so a sleep is only a pause.
 */
final class Clock {
  /** Well over the 10 ms in which Linux gives its uptime. */
  private static final long LEAST_SLEEP_US = 50_000;

  /** The nodes of a machine agree on the time modulo this, and so can poll together (L14). */
  private static final long BEAT_NS = 20_000_000;

  private final LongSupplier awakeNs;
  private final LongSupplier wallMs;
  private final Supplier<OptionalLong> uptimeUs;
  private final long originNs;
  private final OptionalLong originUptimeUs;
  private long wallAheadUs;
  private long sleptUs;

  Clock() {
    this(System::nanoTime, System::currentTimeMillis, Clock::readUptimeUs);
  }

  Clock(LongSupplier awakeNs, LongSupplier wallMs, Supplier<OptionalLong> uptimeUs) {
    this.awakeNs = awakeNs;
    this.wallMs = wallMs;
    this.uptimeUs = uptimeUs;
    long nowNs = awakeNs.getAsLong();
    long earlyNs = Math.floorMod(nowNs, BEAT_NS);
    originNs = nowNs - earlyNs;
    originUptimeUs = uptimeUs.get().stream().map(us -> us - earlyNs / 1000).findFirst();
  }

  long nowUs() {
    // The uptime is dear to read. The wall clock is cheap, and leaps at every waking.
    long awakeUs = awakeUs();
    long aheadUs = wallMs.getAsLong() * 1000 - awakeUs;
    if (Math.abs(aheadUs - wallAheadUs) > LEAST_SLEEP_US
        && originUptimeUs.isPresent()
        && uptimeUs.get() instanceof OptionalLong uptime
        && uptime.isPresent()) {
      wallAheadUs = aheadUs;
      // Read after the uptime, so that a pause between the two is not taken for a sleep.
      awakeUs = awakeUs();
      long gapUs = uptime.getAsLong() - originUptimeUs.getAsLong() - awakeUs;
      sleptUs = gapUs > sleptUs + LEAST_SLEEP_US / 2 ? gapUs : sleptUs;
    }
    return awakeUs + sleptUs;
  }

  /** The machine's uptime when this clock began. */
  long startedMs() {
    return originUptimeUs.orElse(0) / 1000;
  }

  private long awakeUs() {
    return (awakeNs.getAsLong() - originNs) / 1000;
  }

  private static OptionalLong readUptimeUs() {
    try {
      String seconds = Files.readString(Path.of("/proc/uptime")).split(" ", 2)[0];
      return OptionalLong.of(new BigDecimal(seconds).movePointRight(6).longValue());
    } catch (IOException | NumberFormatException _) {
      return OptionalLong.empty();
    }
  }
}
