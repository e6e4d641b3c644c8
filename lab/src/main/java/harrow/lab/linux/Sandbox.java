package harrow.lab.linux;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Runs this program again, in network, process and mount namespaces of its own. When its first
 * process ends, however that happens, the kernel kills the rest and removes every device, rule and
 * scratch file, so there is no clean-up to get wrong.
 */
public final class Sandbox {
  private static final String INSIDE = "harrow.sandboxed";
  private static final String SCRATCH = "/dev/shm";
  private static final Path SETTINGS = Path.of("/proc/sys/net");

  private static final long USUAL_HEAP_MB = 4096;
  private static final long HEAP_MB_PER_NODE = 14;

  /** Pauses of the lab would show up as delays of the network, so its collector must not pause. */
  private static final List<String> JVM_OPTIONS =
      List.of(
          "-XX:+UseZGC",
          "-Xmx16g",
          "-XX:SoftMaxHeapSize=" + USUAL_HEAP_MB + "m",
          "-XX:+AlwaysPreTouch",
          "-XX:-UsePerfData",
          "--enable-native-access=ALL-UNNAMED");

  private Sandbox() {}

  public static boolean isInside() {
    return Boolean.getBoolean(INSIDE);
  }

  /**
   * Runs the main class inside, on this terminal, with room to watch so many nodes. Gives its exit
   * code.
   */
  public static int run(Class<?> main, List<String> arguments, int nodes)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>();
    command.addAll(List.of(Programs.path("setpriv"), "--pdeathsig", "KILL"));
    command.addAll(unshare());
    command.addAll(List.of(Path.of(System.getProperty("java.home"), "bin", "java").toString()));
    command.addAll(JVM_OPTIONS);
    command.add("-Xms" + firstHeapMb(nodes) + "m");
    System.getProperties().stringPropertyNames().stream()
        .filter(name -> name.startsWith("harrow.lab."))
        .forEach(name -> command.add("-D" + name + "=" + System.getProperty(name)));
    command.add("-D" + INSIDE + "=true");
    command.add("-Dharrow.launcher=" + System.getProperty("harrow.launcher", ""));
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), main.getName()));
    command.addAll(arguments);
    return new ProcessBuilder(command).inheritIO().start().waitFor();
  }

  /** Brings up the loopback device, and gives an empty directory in memory that only we see. */
  public static Path furnish() {
    requireInside();
    Programs.run("", "ip", "link", "set", "lo", "up");
    Programs.run("", "mount", "-n", "-t", "tmpfs", "tmpfs", SCRATCH);
    return Path.of(SCRATCH);
  }

  /** Makes a further network namespace, which ends with the sandbox, and gives its file. */
  public static Path addNetwork(int number) {
    requireInside();
    try {
      Files.createFile(network(number));
    } catch (IOException e) {
      throw new MachineException("cannot make " + network(number), e);
    }
    Programs.run("", "unshare", "--net=" + network(number), "true");
    return network(number);
  }

  public static Path network(int number) {
    return Path.of(SCRATCH, "net" + number);
  }

  /** Writes one of this namespace's settings under /proc/sys/net. */
  public static void configure(String setting, int value) {
    requireInside();
    try {
      Files.writeString(SETTINGS.resolve(setting), Integer.toString(value));
    } catch (IOException e) {
      throw new MachineException("cannot configure " + SETTINGS.resolve(setting), e);
    }
  }

  /** The same, for a setting of a module that may not be loaded. */
  public static void configureIfPresent(String setting, int value) {
    if (Files.exists(SETTINGS.resolve(setting))) {
      configure(setting, value);
    }
  }

  private static void requireInside() {
    if (!isInside()) {
      throw new IllegalStateException("refusing to change the host's own network");
    }
  }

  /**
   * On a virtual machine the first touch of a page can take 50 µs. A heap that grew as the traffic
   * began would hold the readers up for seconds, so it is touched before any node starts.
   */
  private static long firstHeapMb(int nodes) {
    long affordableMb = Math.min(USUAL_HEAP_MB, Proc.availableMemoryMb() / 8);
    return Math.max(HEAP_MB_PER_NODE, Math.min(nodes * HEAP_MB_PER_NODE, affordableMb));
  }

  /** Root asks for a user namespace too where, as in a container, it may not make the others. */
  private static List<String> unshare() throws IOException, InterruptedException {
    boolean root = Files.getAttribute(Path.of("/proc/self"), "unix:uid").equals(0);
    List<String> command = new ArrayList<>(List.of(Programs.path("unshare")));
    command.addAll(List.of("--net", "--pid", "--mount-proc", "--kill-child"));
    if (root && works(command)) {
      return command;
    }
    command.addAll(List.of("--user", "--map-root-user"));
    if (works(command)) {
      return command;
    }
    throw new MachineException(
        "cannot make a network namespace: run as root, or allow unprivileged user namespaces");
  }

  private static boolean works(List<String> unshare) throws IOException, InterruptedException {
    List<String> trial = new ArrayList<>(unshare);
    trial.add("true");
    return new ProcessBuilder(trial)
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start()
            .waitFor()
        == 0;
  }
}
