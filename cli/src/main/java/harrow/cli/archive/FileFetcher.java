package harrow.cli.archive;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import harrow.client.Keeping;
import harrow.crypto.DirectorySync;
import harrow.crypto.SavedText;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Copies the files of recorded messages from the node, and tries each until it has expired. */
final class FileFetcher {
  /** So that a file which comes over a thin link holds up no other. */
  private static final int AT_ONCE = 4;

  private static final Duration PATIENCE = Duration.ofSeconds(2);

  /** Each try reads all that has come so far again. */
  private static final long LONGEST_REST_S = 16;

  private final ScheduledExecutorService threads =
      Executors.newScheduledThreadPool(
          AT_ONCE, Thread.ofPlatform().name("files").daemon().factory());
  private final Set<String> begun = ConcurrentHashMap.newKeySet();
  private final Path directory;
  private final String group;
  private final Keeping keeping;
  private final Recorder recorder;
  private final Consumer<String> log;

  FileFetcher(
      Path directory, String group, Keeping keeping, Recorder recorder, Consumer<String> log) {
    this.directory = directory;
    this.group = group;
    this.keeping = keeping;
    this.recorder = recorder;
    this.log = log;
  }

  /** It is named by its message's id, since its own name is only its sender's word. */
  static Path copyIn(Path directory, String id) {
    return directory.resolve("files").resolve(id);
  }

  /** Begins on those that the record has come to be owed. */
  void look() {
    recorder
        .owedFiles()
        .forEach((id, untilMs) -> {
          if (begun.add(id)) {
            threads.execute(() -> attempt(id, untilMs, 1));
          }
        });
  }

  private void attempt(String id, long untilMs, long restS) {
    try {
      fetch(id);
      recorder.onFile(id, null);
    } catch (IOException e) {
      // An emptied node may yet fetch the message back, and one that was off keeps it for longer.
      if (Keeping.isNotHeld(e) && System.currentTimeMillis() >= untilMs) {
        log.accept("the file of " + id + " has expired before it was whole");
        recorder.onFile(id, "it expired before it was whole");
        return;
      }
      if (restS == 1) {
        log.accept("the file of " + id + " is not recorded yet: " + SavedText.reason(e));
      }
      long nextS = Math.min(2 * restS, LONGEST_REST_S);
      var _ = threads.schedule(() -> attempt(id, untilMs, nextS), restS, TimeUnit.SECONDS);
    }
  }

  private void fetch(String id) throws IOException {
    Path whole = copyIn(directory, id);
    Path files = whole.resolveSibling("");
    if (Files.notExists(whole)) {
      Path part = files.resolve(id + ".part");
      synchronized (this) {
        RecordFile.createPrivate(files);
      }
      try (FileChannel out = RecordFile.openPrivate(part, CREATE, WRITE, TRUNCATE_EXISTING)) {
        var _ = keeping.getFile(group, id, Channels.newOutputStream(out), PATIENCE, _ -> {});
        out.force(true);
        Files.move(part, whole, StandardCopyOption.ATOMIC_MOVE);
      } finally {
        Files.deleteIfExists(part);
      }
    }
    DirectorySync.force(files);
  }
}
