package harrow.tak;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import harrow.client.Put;
import harrow.client.Stamp;
import harrow.crypto.DirectorySync;
import harrow.crypto.SavedText;
import harrow.crypto.TextFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * One server's directory: the {@link Outbox}, a file for each event, so that a kill loses none, and
 * the {@link Bookmark}. A file is synced only if its event has to wait, since until then its sender
 * has been promised nothing. No sync runs on the server's thread.
 */
final class Unsaved implements AutoCloseable {
  /** Format 1 had no boot and no uptime. */
  private static final String FORMAT = "2";

  private static final String BOOKMARK = "chat";

  /** An event, with the time that it has left. */
  record Held(Cot event, Duration left, Put.Date date) {}

  /**
   * The machine's clocks and threads.
   *
   * @param boot tells this start of the machine from any other, or is empty if nothing does
   * @param syncs runs what waits for the disk
   * @param loop the server's thread, on which futures complete
   */
  record Machine(
      String boot, LongSupplier uptimeMs, LongSupplier wallMs, Executor syncs, Executor loop) {}

  private final Path directory;
  private final FileChannel lock;
  private final Machine machine;
  private final Consumer<String> log;

  private Unsaved(Path directory, FileChannel lock, Machine machine, Consumer<String> log) {
    this.directory = directory;
    this.lock = lock;
    this.machine = machine;
    this.log = log;
  }

  /** Takes the first numbered directory in that one which no running server has. */
  static Unsaved open(Path parent, Machine machine, Consumer<String> log) throws IOException {
    for (int slot = 1; ; slot++) {
      Path directory = parent.resolve(Integer.toString(slot));
      TextFiles.createDirectories(directory);
      FileChannel lock = openPrivate(directory.resolve("lock"), CREATE);
      if (lock.tryLock() != null) {
        return new Unsaved(directory, lock, machine, log);
      }
      lock.close();
    }
  }

  private static FileChannel openPrivate(Path file, OpenOption creation) throws IOException {
    return FileChannel.open(
        file,
        Set.of(creation, WRITE),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
  }

  /**
   * What any server that no longer runs has left beside it or in it, by serial number and oldest
   * first.
   */
  SequencedMap<Long, Held> read() throws IOException {
    NavigableMap<Long, Held> all = readIn(directory);
    int own = all.size();
    try (DirectoryStream<Path> slots =
        Files.newDirectoryStream(directory.resolveSibling(""), "[0-9]*")) {
      for (Path other : slots) {
        if (Files.isDirectory(other) && !Files.isSameFile(other, directory)) {
          adopt(other, all);
        }
      }
    }
    if (all.size() == own) {
      // One server's numbers are surer than its dates.
      return all;
    }
    SequencedMap<Long, Held> byDate = new LinkedHashMap<>();
    all.entrySet().stream()
        .sorted(Comparator.comparingLong(each -> each.getValue().date.atMs()))
        .forEach(each -> byDate.put(each.getKey(), each.getValue()));
    return byDate;
  }

  private void adopt(Path other, NavigableMap<Long, Held> all) throws IOException {
    try (FileChannel itsLock = openPrivate(other.resolve("lock"), CREATE)) {
      if (itsLock.tryLock() == null) {
        return;
      }
      for (Map.Entry<Long, Held> left : readIn(other).entrySet()) {
        long serial = all.isEmpty() ? 1 : all.lastKey() + 1;
        Files.move(fileOf(other, left.getKey()), fileOf(serial), ATOMIC_MOVE);
        all.put(serial, left.getValue());
      }
      DirectorySync.force(directory);
      DirectorySync.force(other);
    }
  }

  private NavigableMap<Long, Held> readIn(Path slot) throws IOException {
    NavigableMap<Long, Held> all = new TreeMap<>();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(slot, "[0-9]*.cot")) {
      for (Path file : files) {
        String text = new String(Files.readAllBytes(file), UTF_8);
        try {
          all.put(Long.parseLong(file.getFileName().toString().replace(".cot", "")), parse(text));
        } catch (CotParser.Malformed | NumberFormatException e) {
          log.accept("an event is lost, since " + file + " was cut short or is damaged");
          Files.delete(file);
        }
      }
    }
    return all;
  }

  /**
   * Across a reboot only the wall clock knows the event's age, and may be wrong. It dates the
   * change, but only time that has surely passed counts towards its expiry.
   */
  private Held parse(String text) throws CotParser.Malformed {
    boolean isFirstFormat = text.startsWith("1\n");
    int count = isFirstFormat ? 5 : 7;
    String[] fields = text.split("\n", count);
    if (fields.length < count || !(isFirstFormat || fields[0].equals(FORMAT))) {
      throw new NumberFormatException("no heading");
    }
    Cot event = CotParser.parse(fields[count - 1].getBytes(UTF_8));
    long nowMs = machine.uptimeMs.getAsLong();
    long ageMs = Math.max(0, machine.wallMs.getAsLong() - Long.parseLong(fields[1]));
    long sureAgeMs = Math.min(ageMs, nowMs);
    if (!isFirstFormat && !machine.boot.isEmpty()) {
      boolean isSameBoot = fields[4].equals(machine.boot);
      sureAgeMs = isSameBoot ? nowMs - Long.parseLong(fields[5]) : nowMs;
      ageMs = isSameBoot ? sureAgeMs : Math.max(ageMs, nowMs);
    }
    Duration lifetime =
        event.kind() == Cot.Kind.CHAT
            ? Duration.ofMillis(Long.parseLong(fields[2]))
            : event.lifetime();
    // Format 1 may have a bare time here.
    Optional<Stamp> after =
        Optional.of(fields[3]).filter(each -> each.matches("[0-7]\\w{15}-\\w{16}")).map(Stamp::new);
    return new Held(
        event, lifetime.minusMillis(Math.max(0, sureAgeMs)), new Put.Date(nowMs - ageMs, after));
  }

  /** Takes an event that has just been read, and returns whether its file is written. */
  boolean add(long serial, Held held) {
    String text =
        String.join(
            "\n",
            FORMAT,
            Long.toString(machine.wallMs.getAsLong()),
            Long.toString(held.left.toMillis()),
            held.date.after().map(Stamp::text).orElse(""),
            machine.boot,
            Long.toString(held.date.atMs()),
            held.event.xml().toString());
    try (OutputStream out = Channels.newOutputStream(openPrivate(fileOf(serial), CREATE_NEW))) {
      out.write(text.getBytes(UTF_8));
      return true;
    } catch (IOException e) {
      return failed("write", fileOf(serial), e);
    }
  }

  /** The future says whether those files will now outlast a power cut. */
  CompletableFuture<Boolean> sync(List<Long> serials) {
    return CompletableFuture.supplyAsync(() -> syncNow(serials), machine.syncs)
        .whenCompleteAsync((_, _) -> {}, machine.loop);
  }

  private boolean syncNow(List<Long> serials) {
    try {
      for (long serial : serials) {
        try (FileChannel file = FileChannel.open(fileOf(serial), WRITE)) {
          file.force(true);
        } catch (NoSuchFileException _) {
          // Its event has been saved meanwhile.
        }
      }
      DirectorySync.force(directory);
      return true;
    } catch (IOException e) {
      return failed("sync", directory, e);
    }
  }

  void remove(long serial) {
    try {
      Files.deleteIfExists(fileOf(serial));
    } catch (IOException e) {
      var _ = failed("delete", fileOf(serial), e);
    }
  }

  /** Without a sound one, every gap that the node knows of is told. */
  Bookmark bookmark() {
    Path file = directory.resolve(BOOKMARK);
    try {
      TextFiles.sweep(directory);
      return Files.exists(file) ? Bookmark.parse(SavedText.read(file)) : Bookmark.START;
    } catch (IOException | IllegalArgumentException e) {
      log.accept("cannot use " + file + ": " + e.getMessage());
      return Bookmark.START;
    }
  }

  CompletableFuture<?> save(Bookmark bookmark) {
    return CompletableFuture.runAsync(
        () -> {
          try {
            TextFiles.writePrivate(directory.resolve(BOOKMARK), bookmark.text());
          } catch (IOException e) {
            var _ = failed("write", directory.resolve(BOOKMARK), e);
          }
        },
        machine.syncs);
  }

  private boolean failed(String verb, Path file, IOException cause) {
    log.accept("cannot %s %s: %s".formatted(verb, file, SavedText.reason(cause)));
    return false;
  }

  private Path fileOf(long serial) {
    return fileOf(directory, serial);
  }

  private static Path fileOf(Path slot, long serial) {
    return slot.resolve(serial + ".cot");
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
