package harrow.node.state;

import static harrow.node.state.StateDirectory.RETRY_S;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.stream.Collectors.toSet;

import harrow.crypto.DirectorySync;
import harrow.protocol.api.Memory;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A second copy of a node's revocations, outside its state directory. Whoever empties that, or puts
 * an old one back, would otherwise let the revoked devices in again. It has a writer of its own, so
 * that a disk which hangs under one copy does not keep the other unwritten.
 */
final class Spare {
  private static final String NAME = "revocations";

  private final List<Path> places;
  private final Path directory;
  private final Path file;
  private final Consumer<String> warn;

  private final ScheduledExecutorService writer = Executors.newSingleThreadScheduledExecutor();

  /** A queue of one, which also holds what the disk has refused. */
  private final AtomicReference<@Nullable List<byte[]>> unsaved = new AtomicReference<>();

  /** What this node last read from the file, or wrote to it. */
  private byte[] kept = new byte[0];

  private @Nullable List<byte[]> latest;
  private boolean failing;
  private boolean released;

  /** It is written in the first place, and read in all: which is writable can change. */
  Spare(List<Path> places, Consumer<String> warn) {
    this.places = places;
    this.warn = warn;
    directory = places.getFirst();
    file = directory.resolve(NAME);
    var _ = writer.scheduleWithFixedDelay(this::flush, RETRY_S, RETRY_S, TimeUnit.SECONDS);
  }

  synchronized List<byte[]> load() {
    List<byte[]> revocations = new ArrayList<>();
    for (Path place : places) {
      for (Path source : Aside.with(place.resolve(NAME))) {
        try {
          byte[] bytes = read(source);
          kept = source.equals(file) ? bytes : kept;
          revocations.addAll(
              MemoryFormat.decode(bytes, _ -> warn.accept("ignored damaged lines in " + source))
                  .revocations());
        } catch (IOException e) {
          warn.accept("starting without the revocations in " + source + ": " + e);
        }
      }
    }
    return revocations;
  }

  private static byte[] read(Path source) throws IOException {
    try (InputStream in = Files.newInputStream(source)) {
      return in.readNBytes(StateDirectory.MAX_BYTES);
    } catch (NoSuchFileException _) {
      // Nobody has been revoked yet.
      return new byte[0];
    }
  }

  /** Whether the file may hold a revocation that this node has not read, and is not saving. */
  private boolean holdsMoreThan(List<byte[]> revocations) {
    try {
      byte[] bytes = read(file);
      Set<ByteBuffer> ours = revocations.stream().map(ByteBuffer::wrap).collect(toSet());
      return !Arrays.equals(bytes, kept)
          && !MemoryFormat.decode(bytes, _ -> {}).revocations().stream()
              .map(ByteBuffer::wrap)
              .allMatch(ours::contains);
    } catch (IOException _) {
      return true;
    }
  }

  /** A file that has gained others is left, or two nodes would replace each other's for ever. */
  private boolean hasLostAnyOf(List<byte[]> revocations) {
    try {
      byte[] bytes = read(file);
      return !Arrays.equals(bytes, kept)
          && MemoryFormat.decode(bytes, _ -> {}).revocations().size() < revocations.size()
          && !holdsMoreThan(revocations);
    } catch (IOException _) {
      return false;
    }
  }

  /** Returns at once. */
  void save(List<byte[]> revocations) {
    if (unsaved.getAndSet(revocations) == null) {
      writer.execute(this::flush);
    }
  }

  /** Runs that on the writer's thread, after a {@link #flush}. */
  void whenTried(Runnable then) {
    writer.execute(() -> {
      flush();
      then.run();
    });
  }

  /** After one last try, the file is left to another node. */
  synchronized void release() {
    flush();
    released = true;
  }

  void close() {
    writer.close();
  }

  /** Waits for the disk. A run of failures earns one warning. */
  synchronized void flush() {
    List<byte[]> revocations = unsaved.getAndSet(null);
    if (!released && latest != null && hasLostAnyOf(latest)) {
      // Someone has deleted the file, or put another in its place.
      kept = new byte[0];
      revocations = revocations == null ? latest : revocations;
    }
    if (revocations == null || released) {
      return;
    }
    latest = revocations;
    byte[] bytes = MemoryFormat.encode(new Memory(List.of(), revocations));
    if (Arrays.equals(bytes, kept)) {
      return;
    }
    try {
      Path draft = directory.resolve("revocations.new");
      Files.deleteIfExists(draft);
      Files.write(draft, bytes, CREATE_NEW, WRITE, SYNC);
      if (holdsMoreThan(revocations)) {
        Path aside = Files.move(file, Aside.vacant(file));
        warn.accept(
            "kept revocations that this node has not read as " + aside + ", for the next start");
      }
      Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
      DirectorySync.force(directory);
      kept = bytes;
      failing = false;
    } catch (IOException e) {
      unsaved.compareAndSet(null, revocations);
      if (!failing) {
        warn.accept("only the state directory has the revocations, so do not empty it: " + e);
      }
      failing = true;
    }
  }
}
