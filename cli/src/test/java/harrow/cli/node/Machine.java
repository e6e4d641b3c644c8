package harrow.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.CertificateAuthority;
import harrow.crypto.CredentialFiles;
import harrow.crypto.Entropy;
import harrow.testing.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Starts real processes for one test, and ends them. */
final class Machine implements AutoCloseable {
  record Ended(int status, String output) {}

  private final CertificateAuthority ca = CertificateAuthority.create(Entropy.system());
  private final List<Process> processes = new ArrayList<>();
  private final Path directory;
  String launcher = System.getProperty("harrow.launcher");

  Machine(Path directory) {
    this.directory = directory;
  }

  /** One device, which is granted {@code ops*}. */
  final class Device {
    final Map<String, Object> flags = new LinkedHashMap<>();
    final Map<String, String> environment = new LinkedHashMap<>();
    final Path home;
    final Path socket;
    final Path state;
    final String listen;
    Process process;

    Device(String name) throws IOException {
      home = directory.resolve(name);
      socket = home.resolve("sock");
      state = home.resolve("state");
      listen = "127.0.0.1:" + Ports.claim();
      CredentialFiles.saveIdentity(home, ca.issue(name, List.of("ops*"), Entropy.system()));
      with("credentials", home).with("listen", listen).with("state", state).with("socket", socket);
    }

    Device with(String flag, Object value) {
      flags.put(flag, value);
      return this;
    }

    String[] command() {
      List<String> command = new ArrayList<>(List.of(launcher, "node"));
      flags.forEach((flag, value) -> command.add("--" + flag + "=" + value));
      return command.toArray(String[]::new);
    }

    Device start() throws Exception {
      ProcessBuilder builder = new ProcessBuilder(command()).redirectErrorStream(true);
      builder.environment().putAll(environment);
      process = builder.redirectOutput(home.resolve("log").toFile()).start();
      processes.add(process);
      while (!log().contains(" ready ")) {
        assertThat(process.isAlive()).as(log()).isTrue();
        Thread.sleep(20);
      }
      return this;
    }

    void kill() throws InterruptedException {
      process.destroyForcibly().waitFor();
    }

    String log() throws IOException {
      return Files.readString(home.resolve("log"));
    }

    /** The log is written a little after the event, so this waits up to a minute for the text. */
    String logWith(String text) throws IOException, InterruptedException {
      for (int i = 0; i < 3000 && !log().contains(text); i++) {
        Thread.sleep(20);
      }
      return log();
    }

    Line connect() throws IOException {
      return new Line(socket);
    }
  }

  Device device(String name) throws IOException {
    return new Device(name);
  }

  static String freeTcpAddress() throws IOException {
    return "127.0.0.1:" + Ports.claim();
  }

  CertificateAuthority ca() {
    return ca;
  }

  /** Both of its output streams go to the file, and its input stays open. */
  Process start(Path output, String... command) throws IOException {
    Process process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    processes.add(process);
    return process;
  }

  Ended run(String input, String... command) throws Exception {
    Path output = Files.createTempFile(directory, "output", "");
    Process process = start(output, command);
    try (var in = process.getOutputStream()) {
      in.write(input.getBytes(UTF_8));
    }
    return new Ended(process.waitFor(), Files.readString(output));
  }

  @Override
  public void close() {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
  }
}
