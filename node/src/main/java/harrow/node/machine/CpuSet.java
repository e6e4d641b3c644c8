package harrow.node.machine;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;

/** The cores on which the kernel lets this process run, whether by a cpuset or by its affinity. */
record CpuSet(Path proc, BitSet cores) {
  /** What some cores have done since the machine started, summed over them. */
  record Times(int cores, long idleUs, long allUs) {}

  private static final String ALLOWED = "Cpus_allowed_list:";

  /** Linux counts in hundredths of a second on every processor that Harrow runs on. */
  private static final long TICK_US = 10_000;

  // The columns of a line of /proc/stat. Those after stolen time repeat earlier ones.
  private static final int IDLE = 4;
  private static final int IOWAIT = 5;
  private static final int STEAL = 8;

  static CpuSet of(Path proc) throws IOException {
    BitSet cores = new BitSet();
    for (String line : Files.readAllLines(proc.resolve("self/status"))) {
      if (line.startsWith(ALLOWED)) {
        for (String range : line.substring(ALLOWED.length()).strip().split(",", -1)) {
          String[] ends = range.split("-", 2);
          cores.set(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]) + 1);
        }
      }
    }
    return new CpuSet(proc, cores);
  }

  /** A container may list only its own cores, under other numbers. Then all of them count. */
  Times times() throws IOException {
    Times own = new Times(0, 0, 0);
    Times listed = own;
    try (BufferedReader stat = Files.newBufferedReader(proc.resolve("stat"))) {
      // The first line sums up the others.
      stat.readLine();
      while (stat.readLine() instanceof String line && line.startsWith("cpu")) {
        String[] columns = line.split(" ", -1);
        listed = add(listed, columns);
        own = cores.get(Integer.parseInt(columns[0].substring(3))) ? add(own, columns) : own;
      }
    }
    return own.cores > 0 ? own : listed;
  }

  private static Times add(Times sum, String[] columns) {
    long idle = 0;
    long all = 0;
    for (int column = 1; column <= STEAL && column < columns.length; column++) {
      long ticks = Long.parseLong(columns[column]);
      idle += column == IDLE || column == IOWAIT ? ticks : 0;
      all += ticks;
    }
    return new Times(sum.cores + 1, sum.idleUs + idle * TICK_US, sum.allUs + all * TICK_US);
  }
}
