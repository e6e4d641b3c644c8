package harrow.node.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import harrow.protocol.api.Boot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.function.LongSupplier;

/**
 * The clocks that the store reads.
 *
 * @param elapsedUs time since some moment of this run, suspensions included
 * @param boot tells this start of the machine from any other, or is empty if nothing does
 * @param startedUs the machine's uptime at that moment
 */
public record MachineTime(
    LongSupplier elapsedUs, LongSupplier wallUs, String boot, long startedUs) {
  /** Linux gives its uptime no more finely. */
  static final long UPTIME_STEP_US = 10_000;

  /** The real ones. An uptime of 0 stands for one that could not be read. */
  public static MachineTime of(LongSupplier elapsedUs, long startedUs) {
    return new MachineTime(
        elapsedUs,
        () -> System.currentTimeMillis() * 1000,
        startedUs == 0 ? "" : readBoot(),
        startedUs);
  }

  /** The same for an engine that runs on this clock. */
  public Boot asBoot() {
    long id = UUID.nameUUIDFromBytes(boot.getBytes(UTF_8)).getMostSignificantBits();
    return new Boot(boot.isEmpty() ? 0 : id, startedUs);
  }

  private static String readBoot() {
    try {
      return Files.readString(Path.of("/proc/sys/kernel/random/boot_id"));
    } catch (IOException _) {
      return "";
    }
  }
}
