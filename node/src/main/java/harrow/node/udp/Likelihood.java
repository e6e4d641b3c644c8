package harrow.node.udp;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** How likely an interface is to lead to other machines, as sysfs tells it. The likeliest first. */
enum Likelihood {
  /** A card or a radio, or a bridge, bond or VLAN on one. */
  HARDWARE,
  /** Something has come in on it, as on a container's own or a tunnel, or nothing is known. */
  HEARD,
  /** A bridge of this machine's own containers or virtual machines, or one of its ports. */
  INNER,
  /** Nothing has ever come in on it. */
  SILENT;

  static final Path SYSFS = Path.of("/sys/class/net");

  /** The kernel stacks no more interfaces than this. */
  private static final int MAX_DEPTH = 8;

  private static final String LOWER = "lower_";

  static Likelihood of(Path sysfs, String name) {
    // An alias, such as eth0:1, is its interface's.
    Path own = sysfs.resolve(name.split(":", 2)[0]);
    if (isOnHardware(own, MAX_DEPTH)) {
      return HARDWARE;
    } else if (hasHeardNothing(own)) {
      return SILENT;
    }
    boolean inner = Files.exists(own.resolve("bridge")) || Files.exists(own.resolve("brport"));
    return inner ? INNER : HEARD;
  }

  private static boolean isOnHardware(Path own, int depth) {
    File directory = own.toFile();
    List<String> files = Stream.ofNullable(directory.list()).flatMap(Arrays::stream).toList();
    return files.contains("device")
        || (depth > 0
            && files.stream()
                .filter(file -> file.startsWith(LOWER))
                .map(file -> own.resolveSibling(file.substring(LOWER.length())))
                .anyMatch(lower -> isOnHardware(lower, depth - 1)));
  }

  private static boolean hasHeardNothing(Path own) {
    try {
      return Files.readString(own.resolve("statistics/rx_packets")).strip().equals("0");
    } catch (IOException _) {
      return false;
    }
  }
}
