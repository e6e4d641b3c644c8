package harrow.lab.linux;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.Stream;

/** Finds and runs the system's programs. */
public final class Programs {
  private Programs() {}

  /** Looks in the sbin directories too, which an ordinary user's PATH lacks. */
  public static Optional<Path> find(String name) {
    String path = System.getenv().getOrDefault("PATH", "");
    return Stream.concat(Arrays.stream(path.split(":", -1)), Stream.of("/usr/sbin", "/sbin"))
        .map(directory -> Path.of(directory).resolve(name))
        .filter(file -> Files.isRegularFile(file) && Files.isExecutable(file))
        .findFirst();
  }

  public static String path(String name) {
    return find(name)
        .orElseThrow(() -> new MachineException("the program " + name + " is not installed"))
        .toString();
  }

  /** Runs a program to its end, and fails with what it printed unless it succeeds. */
  public static void run(String input, String name, String... arguments) {
    var command = Stream.concat(Stream.of(path(name)), Arrays.stream(arguments)).toList();
    try {
      Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
      try (OutputStream in = process.getOutputStream()) {
        in.write(input.getBytes(UTF_8));
      }
      String output = new String(process.getInputStream().readAllBytes(), UTF_8);
      if (process.onExit().join().exitValue() != 0) {
        throw new MachineException(name + " failed: " + output.strip().replace('\n', ' '));
      }
    } catch (IOException e) {
      throw new MachineException("cannot run " + name, e);
    }
  }
}
