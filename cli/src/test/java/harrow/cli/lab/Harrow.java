package harrow.cli.lab;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** One run of a command of this checkout, with its output in a file. */
record Harrow(Process process, Path log) implements AutoCloseable {
  static final Path LAUNCHER = Path.of(System.getProperty("harrow.launcher"));

  static Harrow start(Path directory, Map<String, String> environment, Object... words)
      throws IOException {
    Path log = directory.resolve("output");
    ProcessBuilder command = new ProcessBuilder(Stream.of(words).map(Object::toString).toList());
    command.environment().putAll(environment);
    return new Harrow(command.redirectErrorStream(true).redirectOutput(log.toFile()).start(), log);
  }

  static Path scenario(String name) {
    return LAUNCHER.resolveSibling("cli/src/test/resources/scenarios/" + name + ".toml");
  }

  static JsonNode report(Path directory) throws IOException {
    return new ObjectMapper().readTree(directory.resolve("report.json").toFile());
  }

  static List<String> events(JsonNode report) {
    return report.at("/detail/events").findValuesAsText("what");
  }

  String output() throws IOException {
    return Files.readString(log);
  }

  void awaitExit(int code) throws IOException, InterruptedException {
    assertThat(process.waitFor(5, TimeUnit.MINUTES)).as(output()).isTrue();
    assertThat(process.exitValue()).as(output()).isEqualTo(code);
  }

  void awaitOutput(String text) throws IOException, InterruptedException {
    while (!process.waitFor(50, TimeUnit.MILLISECONDS) && !output().contains(text)) {}
    assertThat(output()).contains(text);
  }

  @Override
  public void close() {
    process.destroyForcibly();
  }
}
