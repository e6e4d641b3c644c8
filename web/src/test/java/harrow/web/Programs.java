package harrow.web;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** Commands that a test runs in its directory, and that end with it. */
final class Programs implements AutoCloseable {
  record Job(Process process, File output) {
    /** Waits until it has printed a match, and returns that. */
    String shows(String regex) {
      Pattern pattern = Pattern.compile(regex);
      String all = Await.until(regex, () -> contentOf(output), pattern.asPredicate());
      return pattern.matcher(all).results().findFirst().orElseThrow().group();
    }

    void kill() {
      process.destroyForcibly().onExit().join();
    }
  }

  private final Path directory;
  private final List<Job> jobs = new ArrayList<>();

  Programs(Path directory) {
    this.directory = directory;
  }

  Job start(String command) throws IOException {
    File output = directory.resolve("output-" + jobs.size()).toFile();
    var builder = new ProcessBuilder("bash", "-c", "exec " + command).directory(directory.toFile());
    Path root = Path.of(System.getProperty("harrow.launcher")).getParent();
    builder.environment().put("PATH", root + ":" + System.getenv("PATH"));
    builder.environment().put("XDG_STATE_HOME", directory.resolve("state").toString());
    jobs.add(new Job(builder.redirectErrorStream(true).redirectOutput(output).start(), output));
    return jobs.getLast();
  }

  Job run(String command) throws IOException, InterruptedException {
    Job job = start(command);
    assertThat(job.process.waitFor()).as(() -> command + ": " + contentOf(job.output)).isZero();
    return job;
  }

  @Override
  public void close() {
    jobs.forEach(Job::kill);
  }
}
