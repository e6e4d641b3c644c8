package harrow.cli.field;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A shell command on a laptop, with what it has printed so far. */
record Job(String command, Process process, Path stdout, Path stderr) {
  /** Only keeps a broken test from hanging; no test measures speed. */
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  String out() {
    return read(stdout);
  }

  String err() {
    return read(stderr);
  }

  /** Waits until either stream shows a match. */
  Job shows(String regex) {
    Pattern pattern = Pattern.compile(regex);
    until(() -> pattern.matcher(out() + err()).find(), () -> regex + " from " + this);
    return this;
  }

  int exit() {
    until(() -> !process.isAlive(), () -> "the end of " + this + stacks());
    return process.exitValue();
  }

  /** Where its JVMs' threads stand, since a command that hangs seldom does so a second time. */
  private String stacks() {
    return Stream.concat(Stream.of(process.toHandle()), process.descendants())
        .filter(each -> each.info().command().orElse("").endsWith("/java"))
        .map(Job::stacksOf)
        .collect(Collectors.joining());
  }

  private static String stacksOf(ProcessHandle jvm) {
    String jstack = Path.of(System.getProperty("java.home"), "bin", "jstack").toString();
    var command = new ProcessBuilder("timeout", "20", jstack, Long.toString(jvm.pid()));
    try (var output = command.redirectErrorStream(true).start().getInputStream()) {
      return new String(output.readAllBytes(), UTF_8);
    } catch (IOException e) {
      return e.toString();
    }
  }

  Job succeeds() {
    assertThat(exit()).as(this::toString).isZero();
    return this;
  }

  /** Returns the one line with which a command must explain its failure. */
  String complaint() {
    assertThat(exit()).as(this::toString).isNotZero();
    assertThat(err()).hasLineCount(1);
    return err();
  }

  Job type(String keys) throws IOException {
    process.getOutputStream().write(keys.getBytes(UTF_8));
    process.getOutputStream().flush();
    return this;
  }

  void kill() {
    // The JDK finds descendants by number alone, and an ended job's may be a stranger's by now.
    if (!process.isAlive()) {
      return;
    }
    var family = process.descendants().toList();
    process.destroyForcibly();
    family.forEach(ProcessHandle::destroyForcibly);
    exit();
  }

  static void until(BooleanSupplier condition, Supplier<String> what) {
    Instant end = Instant.now().plus(PATIENCE);
    while (!condition.getAsBoolean()) {
      if (Instant.now().isAfter(end)) {
        throw new AssertionError("never saw " + what.get());
      }
      LockSupport.parkNanos(20_000_000);
    }
  }

  private static String read(Path file) {
    try {
      return new String(Files.readAllBytes(file), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public String toString() {
    return "`" + command + "`, which printed:\n" + out() + err();
  }
}
