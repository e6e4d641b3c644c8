package harrow.lab.linux;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;

/** Readings from {@code /proc}. */
public final class Proc {
  /** The kernel reports times in ticks of USER_HZ, which is 100 on every architecture. */
  private static final long TICK_US = 10_000;

  /** What a process has used since it began. */
  public record Usage(long cpuUs, long peakResidentKb) {}

  /** The time of all cores together since boot. Time stolen by a hypervisor counts as busy. */
  public record Cores(long busyUs, long totalUs) {
    public double busyPercentSince(Cores earlier) {
      return 100.0 * (busyUs - earlier.busyUs) / Math.max(1, totalUs - earlier.totalUs);
    }
  }

  private Proc() {}

  /** Empty if the process has ended. */
  public static Optional<Usage> usage(long pid) {
    try {
      String stat = Files.readString(Path.of("/proc/" + pid + "/stat"));
      // Fields are counted from the end of the name, which may itself hold spaces.
      String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", 14);
      long ticks = Long.parseLong(fields[11]) + Long.parseLong(fields[12]);
      String status = Files.readString(Path.of("/proc/" + pid + "/status"));
      return Optional.of(new Usage(ticks * TICK_US, kilobytes(status, "VmHWM:")));
    } catch (IOException ended) {
      return Optional.empty();
    }
  }

  public static Cores cores() {
    String all = read("/proc/stat").lines().findFirst().orElseThrow();
    long[] ticks = numbers(all.substring("cpu".length()));
    long total = Arrays.stream(ticks, 0, 8).sum();
    long idle = ticks[3] + ticks[4];
    return new Cores((total - idle) * TICK_US, total * TICK_US);
  }

  /** How long the calling thread has waited for a core, or 0 on a kernel that does not say. */
  public static long runQueueUs() {
    try {
      return numbers(Files.readString(Path.of("/proc/thread-self/schedstat")))[1] / 1000;
    } catch (IOException notKept) {
      return 0;
    }
  }

  public static long availableMemoryMb() {
    return kilobytes(read("/proc/meminfo"), "MemAvailable:") / 1024;
  }

  /** Packets that the devices with this prefix dropped because nobody read them in time. */
  public static long transmitDrops(String devicePrefix) {
    return read("/proc/net/dev")
        .lines()
        .filter(line -> line.strip().startsWith(devicePrefix))
        .mapToLong(line -> numbers(line.substring(line.indexOf(':') + 1))[11])
        .sum();
  }

  /** Datagrams dropped in this network namespace because a socket's buffer was full. */
  public static long udpBufferDrops() {
    var lines = read("/proc/net/snmp").lines().filter(line -> line.startsWith("Udp:")).toList();
    int column = Arrays.asList(lines.get(0).split(" ", -1)).indexOf("RcvbufErrors");
    return Long.parseLong(lines.get(1).split(" ", -1)[column]);
  }

  private static long kilobytes(String table, String key) {
    int at = table.indexOf(key);
    return at < 0
        ? 0
        : Long.parseLong(table.substring(at + key.length(), table.indexOf(" kB", at)).strip());
  }

  private static long[] numbers(String line) {
    return Arrays.stream(line.strip().split(" +", -1)).mapToLong(Long::parseLong).toArray();
  }

  private static String read(String file) {
    try {
      return Files.readString(Path.of(file));
    } catch (IOException e) {
      throw new MachineException("cannot read " + file, e);
    }
  }
}
