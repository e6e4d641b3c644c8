package harrow.node.state;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import harrow.crypto.DirectorySync;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the tables of a node's memory, which are its registers and the credentials that it has
 * learned, in a log that is rewritten once half of it is out of date (G7).
 *
 * <p>One thread appends and another syncs. A record therefore reaches the kernel at once, and
 * survives a kill, however slow the disk is.
 */
final class RecordLog implements Closeable {
  /** Makes what has been written to a file durable. */
  interface Sync {
    void force(FileChannel channel) throws IOException;
  }

  /** A log this short is not worth rewriting. */
  private static final int SLACK_BYTES = 64 << 10;

  /** Earlier builds kept this table to tell the file from a copy, and nothing reads it now. */
  private static final String BIRTH = "birth";

  private final Path file;
  private final Consumer<String> warn;
  private final Sync disk;

  /** The kernel reports a failure to one sync alone, so the next must wait for its verdict. */
  private final Object syncing = new Object();

  private final ScheduledExecutorService writer = Executors.newSingleThreadScheduledExecutor();
  private final ExecutorService syncer = Executors.newSingleThreadExecutor();

  /** Queues of one, since only the newest tables are worth writing, and one sync covers all. */
  private final AtomicReference<@Nullable Map<String, List<byte[]>>> unsaved =
      new AtomicReference<>();

  private final AtomicReference<@Nullable FileChannel> unsynced = new AtomicReference<>();

  private Map<String, List<byte[]>> written = Map.of();

  /** Null if the file is absent or may end in a torn record, so that it must be rewritten. */
  private @Nullable FileChannel log;

  /**
   * The file as it was loaded, if it was whole, until the log has been opened with a copy of it.
   */
  private byte @Nullable [] loaded;

  private @Nullable Object logKey;
  private long logBytes;
  private long rewriteAtBytes;
  private @Nullable Future<?> retries;
  private boolean released;

  RecordLog(Path file, Consumer<String> warn) {
    this(file, warn, channel -> channel.force(false));
  }

  RecordLog(Path file, Consumer<String> warn, Sync disk) {
    this.disk = disk;
    this.file = file;
    this.warn = warn;
  }

  /** A file that cannot be read is set aside, and its contents are learned from peers again. */
  synchronized Map<String, List<byte[]>> load() {
    try {
      RecordFormat.Contents contents = RecordFormat.read(file);
      written = contents.tables();
      loaded = written.remove(BIRTH) == null ? contents.wholeText().orElse(null) : null;
      if (contents.damagedLines() > 0) {
        warn.accept(
            "skipped "
                + contents.damagedLines()
                + " damaged lines of "
                + file
                + ", which peers will make good");
      }
    } catch (NoSuchFileException _) {
      // A new node has none.
    } catch (IOException e) {
      Path aside = Aside.vacant(file);
      if (file.toFile().renameTo(aside.toFile())) {
        warn.accept("starting without " + aside + ", so peers must say who belongs: " + e);
      }
    }
    return written;
  }

  /** Returns at once. A record that is the same array as before is taken to be written already. */
  void save(Map<String, List<byte[]>> tables) {
    if (unsaved.getAndSet(tables) == null) {
      writer.execute(this::write);
    }
  }

  /** Waits for the disk, and returns whether all that was given to {@link #save} is on it. */
  boolean flush() {
    FileChannel channel;
    synchronized (this) {
      if (log != null && isReplaced()) {
        unsaved.compareAndSet(null, written);
      }
      if (!write()) {
        return false;
      }
      channel = log;
    }
    return sync(channel);
  }

  /** From now on the file is another node's. */
  synchronized void release() {
    released = true;
  }

  private synchronized boolean write() {
    Map<String, List<byte[]>> tables = unsaved.getAndSet(null);
    if (tables == null || released || (tables.isEmpty() && written.isEmpty())) {
      return !released;
    }
    try {
      if (log != null && isReplaced()) {
        closeLog();
      }
      if (loaded instanceof byte[] text) {
        // The last run's sync may have failed, and then only the kernel's cache has the file.
        loaded = null;
        rewrite(text);
      }
      byte[] lines = log == null ? new byte[0] : RecordFormat.encode(newIn(tables));
      if (log != null) {
        append(log, lines);
      }
      // Until something is new, the tables may be those of the load, with all that is out of date.
      if (log == null || (lines.length > 0 && isHalfOutOfDate(tables))) {
        rewrite(RecordFormat.encodeFile(tables));
      }
      written = tables;
      if (retries != null) {
        retries.cancel(false);
        retries = null;
        warn.accept("the register is saved again");
      }
      return true;
    } catch (IOException e) {
      retryLater(tables, e);
      return false;
    }
  }

  private boolean isHalfOutOfDate(Map<String, List<byte[]>> tables) {
    if (logBytes > rewriteAtBytes) {
      rewriteAtBytes = 2 * RecordFormat.lengthOf(tables) + SLACK_BYTES;
    }
    return logBytes > rewriteAtBytes;
  }

  /** Someone may have deleted the file or the whole directory, or put a copy back. */
  private synchronized boolean isReplaced() {
    try {
      BasicFileAttributes found = Files.readAttributes(file, BasicFileAttributes.class);
      return !Objects.equals(found.fileKey(), logKey) || found.size() != logBytes;
    } catch (IOException _) {
      return true;
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private Map<String, List<byte[]>> newIn(Map<String, List<byte[]>> tables) {
    Map<String, List<byte[]>> fresh = new LinkedHashMap<>();
    tables.forEach((name, records) -> {
      List<byte[]> before = written.getOrDefault(name, List.of());
      if (records != before) {
        fresh.put(name, newIn(records, before));
      }
    });
    return fresh;
  }

  /** Most records keep their places, and need not be looked up. */
  @SuppressWarnings("ReferenceEquality")
  private static List<byte[]> newIn(List<byte[]> records, List<byte[]> before) {
    List<byte[]> moved = new ArrayList<>();
    Set<byte[]> displaced = Collections.newSetFromMap(new IdentityHashMap<>());
    for (int i = 0; i < Math.max(records.size(), before.size()); i++) {
      if (i >= records.size()) {
        displaced.add(before.get(i));
      } else if (i >= before.size()) {
        moved.add(records.get(i));
      } else if (records.get(i) != before.get(i)) {
        moved.add(records.get(i));
        displaced.add(before.get(i));
      }
    }
    moved.removeIf(displaced::contains);
    return moved;
  }

  private void writeAll(FileChannel channel, byte[] bytes) throws IOException {
    for (ByteBuffer rest = ByteBuffer.wrap(bytes); rest.hasRemaining(); ) {
      channel.write(rest);
    }
    logBytes = channel.position();
  }

  private void append(FileChannel channel, byte[] bytes) throws IOException {
    writeAll(channel, bytes);
    if (bytes.length > 0 && unsynced.getAndSet(channel) == null) {
      syncer.execute(() -> sync(unsynced.getAndSet(null)));
    }
  }

  private void rewrite(byte[] text) throws IOException {
    Path directory = file.resolveSibling("");
    StateDirectory.makeDirectory(directory);
    closeLog();
    // With nothing to lose, the first records need not wait for a sync before they count.
    Path draft = Files.exists(file) ? file.resolveSibling(file.getFileName() + ".new") : file;
    Files.deleteIfExists(draft);
    FileChannel channel = FileChannel.open(draft, CREATE_NEW, WRITE);
    log = channel;
    logKey = Files.readAttributes(draft, BasicFileAttributes.class).fileKey();
    writeAll(channel, text);
    disk.force(channel);
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    DirectorySync.force(directory);
    rewriteAtBytes = 0;
  }

  private boolean sync(@Nullable FileChannel channel) {
    synchronized (syncing) {
      return force(channel);
    }
  }

  private boolean force(@Nullable FileChannel channel) {
    try {
      if (channel != null) {
        disk.force(channel);
      }
      return true;
    } catch (ClosedChannelException _) {
      // A rewrite has taken its place, and has either synced all or failed.
      synchronized (this) {
        return retries == null;
      }
    } catch (IOException e) {
      synchronized (this) {
        retryLater(written, e);
      }
      return false;
    }
  }

  private void retryLater(Map<String, List<byte[]>> tables, IOException cause) {
    closeLog();
    unsaved.compareAndSet(null, tables);
    if (retries == null && !writer.isShutdown()) {
      warn.accept("cannot save the register, and will keep trying: " + cause);
      int gap = StateDirectory.RETRY_S;
      retries = writer.scheduleWithFixedDelay(this::write, gap, gap, TimeUnit.SECONDS);
    }
  }

  private synchronized void closeLog() {
    try (FileChannel _ = log) {
      log = null;
    } catch (IOException e) {
      warn.accept("cannot close " + file + ": " + e);
    }
  }

  @Override
  public void close() {
    flush();
    writer.close();
    syncer.close();
    closeLog();
  }
}
