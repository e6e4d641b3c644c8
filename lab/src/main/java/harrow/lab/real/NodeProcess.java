package harrow.lab.real;

import harrow.lab.direct.Application;
import harrow.lab.linux.Proc;
import harrow.lab.linux.RunClock;
import harrow.lab.linux.Signal;
import harrow.lab.linux.Threads;
import harrow.lab.scenario.Disk;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** One node over all its lives: a process, and a client connection to it, for each. */
final class NodeProcess {
  private final ProcessBuilder command;
  private final NodeFiles files;
  private final Path log;
  private final Reader reader;

  /** Stands for the present life, from the order to start until the kill. */
  private @Nullable Attachment life;

  private @Nullable Process process;
  private boolean paused;
  private boolean failed;
  private long earlierCpuUs;
  private Proc.Usage lastUsage = new Proc.Usage(0, 0);

  NodeProcess(ProcessBuilder command, NodeFiles files, Path log, Reader reader) {
    this.command =
        command
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()));
    this.files = files;
    this.log = log;
    this.reader = reader;
  }

  /** Returns at once, since starting a process takes longer than a director can wait. */
  synchronized void start(Disk disk, Application application, Executor spawner) {
    Attachment next = new Attachment(files.socket(), application);
    Process previous = process;
    life = next;
    paused = false;
    spawner.execute(
        Threads.guarded(() -> {
          if (previous != null) {
            previous.waitFor();
          }
          files.prepare(disk);
          spawn(next, application);
        }));
  }

  synchronized void kill() {
    usage();
    if (process != null) {
      process.destroyForcibly();
    }
    if (life != null) {
      life.close();
      life = null;
    }
  }

  synchronized void pause(boolean paused) {
    this.paused = paused;
    if (process != null) {
      (paused ? Signal.STOP : Signal.CONT).send(process);
    }
  }

  synchronized void stall(boolean stalled) {
    if (life != null) {
      life.stall(stalled);
    }
  }

  /** Whether it has ever ended by itself. */
  synchronized boolean hasFailed() {
    return failed;
  }

  /** The CPU time of all its lives, and the largest that any of them was. */
  synchronized Proc.Usage usage() {
    if (process != null && process.isAlive()) {
      Proc.usage(process.pid())
          .ifPresent(now ->
              lastUsage =
                  new Proc.Usage(
                      earlierCpuUs + now.cpuUs(),
                      Math.max(lastUsage.peakResidentKb(), now.peakResidentKb())));
    }
    return lastUsage;
  }

  private synchronized void spawn(Attachment next, Application application) throws IOException {
    if (next.equals(life)) {
      earlierCpuUs = lastUsage.cpuUs();
      process = command.start();
      process.getOutputStream().close();
      var _ = process.onExit().thenAccept(ended -> exited(next, ended.exitValue(), application));
      reader.add(next);
      if (paused) {
        Signal.STOP.send(process);
      }
    }
  }

  private synchronized void exited(Attachment which, int code, Application application) {
    if (which.equals(life)) {
      kill();
      application.failed(RunClock.nowUs(), "exited with code " + code + lastWords());
      failed = true;
    }
  }

  private String lastWords() {
    try {
      return Files.readAllLines(log, StandardCharsets.ISO_8859_1).reversed().stream()
          .filter(line -> !line.isBlank() && !line.startsWith("\t"))
          .findFirst()
          .map(line -> ": " + line)
          .orElse("");
    } catch (IOException unreadable) {
      return "";
    }
  }
}
