package harrow.node.machine;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * A control group's limit on processor time, as a container or a service may have.
 *
 * @param usage the file that says how much the whole group has used
 */
record CpuQuota(double cores, Path usage) {
  private static final String USED = "usage_usec ";

  /** The tightest of this process's group and those above it, in either version of cgroups. */
  static Optional<CpuQuota> of(Path proc, Path cgroups) throws IOException {
    List<CpuQuota> found = new ArrayList<>();
    Path memberships = proc.resolve("self/cgroup");
    for (String line :
        Files.exists(memberships) ? Files.readAllLines(memberships) : List.<String>of()) {
      String[] fields = line.split(":", 3);
      boolean isFirstVersion = List.of(fields[1].split(",", -1)).contains("cpu");
      if (isFirstVersion || fields[1].isEmpty()) {
        for (Path group = Path.of(fields[2]); group != null; group = group.getParent()) {
          String below = group.toString().substring(1);
          (isFirstVersion
                  ? ofFirstVersion(cgroups, below)
                  : ofSecondVersion(cgroups.resolve(below)))
              .ifPresent(found::add);
        }
      }
    }
    return found.stream().min(Comparator.comparingDouble(CpuQuota::cores));
  }

  private static Optional<CpuQuota> ofFirstVersion(Path cgroups, String group) throws IOException {
    Path limits = cgroups.resolve("cpu").resolve(group);
    if (!Files.exists(limits.resolve("cpu.cfs_quota_us"))) {
      return Optional.empty();
    }
    return of(
        Files.readString(limits.resolve("cpu.cfs_quota_us")),
        Files.readString(limits.resolve("cpu.cfs_period_us")),
        cgroups.resolve("cpuacct").resolve(group).resolve("cpuacct.usage"));
  }

  private static Optional<CpuQuota> ofSecondVersion(Path group) throws IOException {
    if (!Files.exists(group.resolve("cpu.max"))) {
      return Optional.empty();
    }
    String[] limit = Files.readString(group.resolve("cpu.max")).split(" ", 2);
    return of(limit[0], limit[1], group.resolve("cpu.stat"));
  }

  private static Optional<CpuQuota> of(String quotaUs, String periodUs, Path usage) {
    return quotaUs.startsWith("max") || quotaUs.startsWith("-")
        ? Optional.empty()
        : Optional.of(
            new CpuQuota(Double.parseDouble(quotaUs) / Double.parseDouble(periodUs), usage));
  }

  /** It stays 0 where the group's use is not counted. */
  long usedUs() throws IOException {
    if (!Files.exists(usage)) {
      return 0;
    }
    String first = Files.readString(usage).lines().findFirst().orElse("0");
    // The first version has only a number, in nanoseconds.
    return first.startsWith(USED)
        ? Long.parseLong(first.substring(USED.length()))
        : Long.parseLong(first) / 1000;
  }
}
