package harrow.cli.archive;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import harrow.client.Keeping;
import harrow.crypto.DirectorySync;
import harrow.crypto.SavedText;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Map;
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
  private final Map<String, String> unwritten = new ConcurrentHashMap<>();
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
        .forEach((id, owed) -> {
          if (begun.add(id)) {
            threads.execute(() -> attempt(id, owed, 1));
          }
        });
  }

  private void attempt(String id, Progress.Owed owed, long restS) {
    try {
      fetch(id, owed.bytes());
      recorder.onFile(id, null);
    } catch (IOException e) {
      // An emptied node may yet fetch the message back, and one that was off keeps it for longer.
      if (Keeping.isNotHeld(e) && System.currentTimeMillis() >= owed.untilMs()) {
        log.accept("the file of " + id + " has expired before it was whole");
        recorder.onFile(id, unwritten.getOrDefault(id, "it expired before it was whole"));
        return;
      }
      if (e instanceof Unwritten && !unwritten.containsKey(id)) {
        String reason = "it could not be written: " + e.getMessage();
        unwritten.put(id, reason);
        recorder.onFileUnwritten(id, reason);
      }
      if (restS == 1) {
        log.accept("the file of " + id + " is not recorded yet: " + SavedText.reason(e));
      }
      long nextS = Math.min(2 * restS, LONGEST_REST_S);
      var _ = threads.schedule(() -> attempt(id, owed, nextS), restS, TimeUnit.SECONDS);
    }
  }

  private void fetch(String id, long bytes) throws IOException {
    Path whole = copyIn(directory, id);
    Path files = whole.resolveSibling("");
    if (Files.notExists(whole)) {
      Path part = files.resolve(id + ".part");
      try (FileChannel out = locally(() -> begin(part, bytes))) {
        var _ = keeping.getFile(group, id, streamTo(out), PATIENCE, _ -> {});
        locally(() -> {
          out.force(true);
          return Files.move(part, whole, StandardCopyOption.ATOMIC_MOVE);
        });
      } finally {
        Files.deleteIfExists(part);
      }
    }
    DirectorySync.force(files);
  }

  /** A copy that fills the disk would stop the record itself. */
  private synchronized FileChannel begin(Path part, long bytes) throws IOException {
    if (Files.getFileStore(directory).getUsableSpace() < bytes) {
      throw new IOException("no space is left for it on the record's disk");
    }
    RecordFile.createPrivate(part.resolveSibling(""));
    return RecordFile.openPrivate(part, CREATE, WRITE, TRUNCATE_EXISTING);
  }

  private static OutputStream streamTo(FileChannel channel) {
    return new FilterOutputStream(Channels.newOutputStream(channel)) {
      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        locally(() -> {
          out.write(bytes, offset, length);
          return length;
        });
      }
    };
  }

  private static <T> T locally(Step<T> step) throws Unwritten {
    try {
      return step.run();
    } catch (IOException e) {
      throw new Unwritten(e);
    }
  }

  private interface Step<T> {
    T run() throws IOException;
  }

  /** The record's own disk has failed, and not the node. */
  private static final class Unwritten extends IOException {
    private static final long serialVersionUID = 1;

    Unwritten(IOException cause) {
      super(SavedText.reason(cause), cause);
    }
  }
}
