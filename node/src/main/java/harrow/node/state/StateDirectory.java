package harrow.node.state;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import harrow.crypto.DirectorySync;
import harrow.protocol.api.Address;
import harrow.protocol.api.Memory;
import harrow.protocol.api.Whereabouts;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a node's {@link Memory}. A disk that is damaged or full earns a warning, and is tried again
 * until it takes it: a revocation that is lost lets its device back in.
 */
public final class StateDirectory implements Closeable {
  /** Room for as many revocations as a link can queue for a node that has none. */
  static final int MAX_BYTES = 18 << 20;

  static final int RETRY_S = 1;

  /** A save takes four syncs or so. After this long, whoever waits is told that it has failed. */
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  /** A stop takes at most 5 s, and no process can end before a sync that it has begun. */
  private static final Duration STOP = Duration.ofSeconds(2);

  private static final Duration LEAST = Duration.ofMillis(100);

  /** The most that {@link #close} takes once a stop's time for the disk is up. */
  public static final Duration CLOSING = LEAST.multipliedBy(2);

  private final Path directory;
  private final Path file;
  private final Consumer<String> warn;
  private final RecordLog register;
  private final ScheduledExecutorService writer = Executors.newSingleThreadScheduledExecutor();

  /** A queue of one: only the newest memory is worth writing. */
  private final AtomicReference<@Nullable Memory> unsaved = new AtomicReference<>();

  /** Each client has one request here at most. */
  private final BlockingQueue<Consumer<Boolean>> waiting = new LinkedBlockingQueue<>();

  /** What tells one file from another at the same path. */
  private record Version(@Nullable Object key, FileTime modified, long bytes) {}

  /** The file as it was last read or written, and what it should hold. */
  private Optional<Version> known = Optional.empty();

  private @Nullable Memory latest;

  /** The last that was given to {@link #save}. */
  private volatile @Nullable Memory given;

  private volatile @Nullable Spare spare;
  private final Set<CompletableFuture<Boolean>> unanswered = ConcurrentHashMap.newKeySet();
  private volatile @Nullable Long stopByNs;
  private volatile List<byte[]> savedRevocations = List.of();

  private @Nullable FileChannel lock;
  private @Nullable Future<?> retries;
  private boolean released;

  private StateDirectory(Path directory, Consumer<String> warn) {
    this.directory = directory;
    this.file = fileIn(directory);
    this.warn = warn;
    register = new RecordLog(directory.resolve("register"), warn);
  }

  private static Path fileIn(Path directory) {
    return directory.resolve("memory");
  }

  /** Whether a node has left its memory there. */
  public static boolean wasUsed(Path directory) {
    return Files.exists(fileIn(directory));
  }

  /** Whether a node in another process holds it. */
  public static boolean isInUse(Path directory) {
    try (FileChannel lock = FileChannel.open(directory.resolve("lock"))) {
      return lock.tryLock(0, Long.MAX_VALUE, true) == null;
    } catch (IOException _) {
      return false;
    }
  }

  /** Fails only for what a person must mend: a wrong path, or another node in the directory. */
  public static StateDirectory open(Path directory, Consumer<String> warn) throws IOException {
    StateDirectory state = new StateDirectory(directory, warn);
    try {
      makeDirectory(directory);
    } catch (AccessDeniedException | FileAlreadyExistsException e) {
      String why = e instanceof AccessDeniedException ? "permission denied" : "a file is there";
      throw new IOException("cannot make the state directory " + directory + ": " + why, e);
    } catch (IOException e) {
      warn.accept("cannot make the state directory: " + e.getMessage());
      return state;
    }
    if (state.isHeldByAnother()) {
      state.close();
      throw new IOException("the state directory " + directory + " is in use by another node");
    }
    return state;
  }

  /** From now on the revocations are kept in the first of these too, and loaded from all. */
  public synchronized StateDirectory withSpareIn(Path... others) {
    spare = new Spare(List.of(others), warn);
    return this;
  }

  /** A file that cannot be read is set aside, lest a save replace it, and tried at each start. */
  public synchronized Memory load() {
    Set<Address> peers = new LinkedHashSet<>();
    Map<ByteBuffer, byte[]> revocations = new LinkedHashMap<>();
    Map<Address, String> names = new LinkedHashMap<>();
    Map<String, Whereabouts> members = new LinkedHashMap<>();
    long uplinkRate = 0;
    List<Path> sources = Aside.with(file);
    for (Path source : sources) {
      try {
        Optional<Version> version = versionOf(source);
        Memory memory = version.isEmpty() ? Memory.EMPTY : read(source);
        known = source.equals(file) ? version : known;
        uplinkRate = source.equals(file) ? memory.uplinkRate() : uplinkRate;
        peers.addAll(memory.peers());
        memory.names().forEach(names::putIfAbsent);
        memory.members().forEach(each -> members.putIfAbsent(each.name(), each));
        memory
            .revocations()
            .forEach(statement -> revocations.put(ByteBuffer.wrap(statement), statement));
      } catch (IOException e) {
        Path vacant = Aside.vacant(file);
        Path kept =
            source.equals(file) && file.toFile().renameTo(vacant.toFile()) ? vacant : source;
        warn.accept(
            "starting without "
                + kept
                + ", which counts again at the first start that can read it: "
                + e);
      }
    }
    int inState = revocations.size();
    List<byte[]> copies = spare == null ? List.of() : spare.load();
    copies.forEach(statement -> revocations.put(ByteBuffer.wrap(statement), statement));
    Memory merged =
        new Memory(List.copyOf(peers), List.copyOf(revocations.values()), names)
            .withUplinkRate(uplinkRate)
            .withMembers(List.copyOf(members.values()));
    latest = merged;
    savedRevocations = merged.revocations();
    if (sources.size() > 1 || revocations.size() > inState) {
      // So that what was set aside may be deleted, once it has been read.
      saveFile(merged);
    } else if (spare != null) {
      spare.save(merged.revocations());
    }
    Map<String, List<byte[]>> tables = register.load();
    // This opens the log, so that the first new record need not wait for that.
    register.save(tables);
    return merged.withTables(tables);
  }

  private Memory read(Path source) throws IOException {
    try (InputStream in = Files.newInputStream(source)) {
      return MemoryFormat.decode(in.readNBytes(MAX_BYTES), warn);
    }
  }

  /** Empty only if there is surely no file. */
  private static Optional<Version> versionOf(Path path) throws IOException {
    try {
      return Optional.of(Files.readAttributes(path, BasicFileAttributes.class))
          .filter(BasicFileAttributes::isRegularFile)
          .map(each -> new Version(each.fileKey(), each.lastModifiedTime(), each.size()));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  private boolean isAsKnown() {
    try {
      return versionOf(file).equals(known);
    } catch (IOException _) {
      return false;
    }
  }

  /** Returns at once. */
  public void save(Memory memory) {
    register.save(memory.tables());
    boolean onlyTablesDiffer =
        given != null && !given.equals(memory) && given.withTables(memory.tables()).equals(memory);
    given = memory;
    if (!onlyTablesDiffer) {
      saveFile(memory);
    }
  }

  private void saveFile(Memory memory) {
    if (unsaved.getAndSet(memory) == null) {
      writer.execute(this::flushFile);
    }
    if (spare != null) {
      spare.save(memory.revocations());
    }
  }

  /** Returns at once, and later gives the result of a {@link #flush}, on another thread. */
  public void whenSaved(Consumer<Boolean> saved) {
    CompletableFuture<Boolean> answer = new CompletableFuture<>();
    unanswered.add(answer);
    var _ = limit(answer).thenAccept(saved).thenRun(() -> unanswered.remove(answer));
    waiting.add(answer::complete);
    writer.execute(this::flushForWaiting);
  }

  /** The node has been told to stop, and no wait for the disk may hold that up. */
  public void hurry() {
    stopByNs = System.nanoTime() + STOP.toNanos();
    unanswered.forEach(answer -> {
      var _ = limit(answer);
    });
  }

  private CompletableFuture<Boolean> limit(CompletableFuture<Boolean> wait) {
    long leftNs = stopByNs instanceof Long byNs ? byNs - System.nanoTime() : PATIENCE.toNanos();
    return wait.completeOnTimeout(false, Math.max(leftNs, LEAST.toNanos()), TimeUnit.NANOSECONDS);
  }

  private boolean endsInTime(Runnable work) {
    Executor apart = task -> Thread.ofPlatform().daemon().start(task);
    return limit(CompletableFuture.runAsync(work, apart).thenApply(_ -> true)).join();
  }

  /** A group commit. With a save each, they would also wait for all that came meanwhile. */
  private void flushForWaiting() {
    List<Consumer<Boolean>> batch = new ArrayList<>();
    if (waiting.drainTo(batch) == 0) {
      return;
    }
    boolean ok = flushFile() && register.flush();
    Runnable answer = () -> batch.forEach(saved -> saved.accept(ok));
    if (spare == null) {
      answer.run();
    } else {
      spare.whenTried(answer);
    }
  }

  /** Waits for the disk, and returns whether all that was given to {@link #save} is on it. */
  public boolean flush() {
    boolean saved = flushFile();
    saved &= register.flush();
    if (spare != null) {
      spare.flush();
    }
    return saved;
  }

  private synchronized boolean flushFile() {
    if (released) {
      return false;
    }
    Memory memory = unsaved.getAndSet(null);
    if (memory == null && !isAsKnown()) {
      // Someone has deleted the file, or put another in its place.
      memory = latest;
    }
    if (memory != null) {
      latest = memory;
      try {
        replace(MemoryFormat.encode(memory));
        savedRevocations = memory.revocations();
        if (retries != null) {
          retries.cancel(false);
          retries = null;
          warn.accept("peers and revocations are saved again");
        }
      } catch (IOException e) {
        unsaved.compareAndSet(null, memory);
        if (retries == null) {
          warn.accept("cannot save peers and revocations, and will keep trying: " + e);
          retries =
              writer.scheduleWithFixedDelay(this::flushFile, RETRY_S, RETRY_S, TimeUnit.SECONDS);
        }
      }
    }
    return retries == null;
  }

  /** Returns at once. If all can be saved, the directory is then left to another node for good. */
  public void release() {
    writer.execute(this::unlockIfSaved);
  }

  private synchronized void unlockIfSaved() {
    released = flushFile() && register.flush();
    if (released) {
      register.release();
    }
    if (released && spare != null) {
      spare.release();
    }
    try {
      if (released && lock != null) {
        lock.close();
      }
    } catch (IOException e) {
      warn.accept("cannot unlock the state directory: " + e);
    }
  }

  @Override
  public void close() {
    if (!endsInTime(this::closeFiles)) {
      warn.accept("stopping without waiting any longer for the disk");
      var _ = endsInTime(this::setRevocationsAside);
    }
  }

  private void closeFiles() {
    try (FileChannel _ = lock) {
      flush();
      writer.close();
      register.close();
      if (spare != null) {
        spare.close();
      }
    } catch (IOException e) {
      warn.accept("cannot unlock the state directory: " + e);
    }
  }

  /** A sync that hangs need not keep the kernel from taking them. The next start reads the file. */
  private void setRevocationsAside() {
    byte[] saved = MemoryFormat.encode(new Memory(List.of(), savedRevocations));
    byte[] all =
        given instanceof Memory last
            ? MemoryFormat.encode(new Memory(List.of(), last.revocations()))
            : saved;
    try {
      if (!Arrays.equals(all, saved)) {
        Path draft = Files.write(directory.resolve("memory.last"), all);
        Files.move(draft, Aside.vacant(file));
      }
    } catch (IOException e) {
      warn.accept("cannot save the last revocations: " + e);
    }
  }

  private boolean isHeldByAnother() {
    try {
      lock = FileChannel.open(directory.resolve("lock"), CREATE, WRITE);
      return lock.tryLock() == null;
    } catch (IOException e) {
      warn.accept("cannot lock the state directory: " + e);
      return false;
    }
  }

  static void makeDirectory(Path directory) throws IOException {
    Files.createDirectories(
        directory,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
  }

  private void replace(byte[] bytes) throws IOException {
    // The disk may have had no room for it at the start.
    makeDirectory(directory);
    Path draft = directory.resolve("memory.new");
    Files.deleteIfExists(draft);
    try (FileChannel out = FileChannel.open(draft, CREATE_NEW, WRITE)) {
      for (ByteBuffer rest = ByteBuffer.wrap(bytes); rest.hasRemaining(); ) {
        out.write(rest);
      }
      out.force(false);
    }
    if (!isAsKnown() && Files.isRegularFile(file)) {
      Path aside = Files.move(file, Aside.vacant(file));
      warn.accept("kept a memory that this node has not read as " + aside + ", for the next start");
    }
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    known = versionOf(file);
    DirectorySync.force(directory);
  }
}
