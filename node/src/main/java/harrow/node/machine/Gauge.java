package harrow.node.machine;

import static java.nio.charset.StandardCharsets.UTF_8;

import harrow.crypto.Authority;
import harrow.crypto.Suites;
import harrow.protocol.api.Processors;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads how many processors the node has, how fast they are and how busy (L14). What it cannot read
 * is {@link Processors#UNKNOWN}, since a wrong figure costs only time.
 */
public final class Gauge {
  /** What one X25519 multiplication takes on a middling core. */
  private static final double MIDDLING_EXCHANGE_NS = 50_000;

  /** The quickest of so many has most likely been neither cold nor interrupted. */
  private static final int TIMINGS = 3;

  /** An operator seldom changes a running node's cores or quota. */
  private static final long ALLOTMENT_NS = 30_000_000_000L;

  private record Allotment(int id, CpuSet cpus, Optional<CpuQuota> quota, long foundNs) {}

  private record Counts(long atNs, CpuSet.Times times, long quotaUsedUs) {}

  private final Path proc;
  private final Path cgroups;
  private final Authority authority;
  private final LongSupplier clockNs;
  private final Seniority seniority = new Seniority(Seniority.SHARED_FILE);
  private @Nullable Allotment allotment;
  private @Nullable Counts earlier;

  public Gauge(Authority authority) {
    this(Path.of("/proc"), Path.of("/sys/fs/cgroup"), authority, System::nanoTime);
  }

  Gauge(Path proc, Path cgroups, Authority authority, LongSupplier clockNs) {
    this.proc = proc;
    this.cgroups = cgroups;
    this.authority = authority;
    this.clockNs = clockNs;
  }

  /** The first reading has no earlier one to go by, and shows an idle machine. */
  public Processors read() {
    try {
      Allotment before = allotment != null ? allotment : allot();
      Counts now = count(before);
      double busy = earlier == null ? 0 : busyShare(before, earlier, now);
      Allotment next = now.atNs - before.foundNs < ALLOTMENT_NS ? before : allot();
      allotment = next;
      earlier = next.foundNs == before.foundNs ? now : count(next);
      int cores = Math.max(1, now.times.cores());
      return new Processors(
          before.id,
          seniority.isFirstOn(before.id),
          before.quota.map(quota -> Math.min(quota.cores(), cores)).orElse((double) cores),
          speed(),
          busy);
    } catch (IOException | NumberFormatException | IndexOutOfBoundsException _) {
      allotment = null;
      earlier = null;
      return Processors.UNKNOWN;
    }
  }

  /** Clones of a machine share everything but the boot's id. Another fleet sees another hash. */
  private Allotment allot() throws IOException {
    CpuSet cpus = CpuSet.of(proc);
    Optional<CpuQuota> quota = CpuQuota.of(proc, cgroups);
    String shared =
        Files.readString(proc.resolve("sys/kernel/random/boot_id"))
            + cpus.cores()
            + quota.map(it -> it.usage().toString()).orElse("");
    int id = ByteBuffer.wrap(authority.tag("machine id", shared.getBytes(UTF_8))).getInt();
    return new Allotment(id, cpus, quota, clockNs.getAsLong());
  }

  private Counts count(Allotment of) throws IOException {
    long usedUs = of.quota.isPresent() ? of.quota.get().usedUs() : 0;
    return new Counts(clockNs.getAsLong(), of.cpus.times(), usedUs);
  }

  /**
   * Linux times idleness exactly, but only samples the rest, and a node that wakes by a timer can
   * slip between the samples. So whatever was not idle counts, unless a sandbox counts nothing.
   */
  private static double busyShare(Allotment of, Counts from, Counts to) {
    double elapsedUs = Math.max(1, (to.atNs - from.atNs) / 1000);
    boolean counted =
        to.times.allUs() > from.times.allUs() && to.times.cores() == from.times.cores();
    double ofCores =
        counted
            ? 1 - (to.times.idleUs() - from.times.idleUs()) / (elapsedUs * to.times.cores())
            : 0;
    double ofQuota =
        of.quota
            .map(it -> (to.quotaUsedUs - from.quotaUsedUs) / (elapsedUs * it.cores()))
            .orElse(0.0);
    return Math.clamp(Math.max(ofCores, ofQuota), 0, 1);
  }

  /** The same machine code runs under any compiler of Java, so all builds agree on the figure. */
  private double speed() {
    long leastNs = Long.MAX_VALUE;
    for (int timing = 0; timing < TIMINGS; timing++) {
      long beganNs = clockNs.getAsLong();
      Suites.exercise();
      leastNs = Math.min(leastNs, clockNs.getAsLong() - beganNs);
    }
    // A coarse clock may not have moved at all.
    return leastNs > 0 ? MIDDLING_EXCHANGE_NS / leastNs : 1;
  }
}
