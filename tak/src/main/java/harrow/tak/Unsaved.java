package harrow.tak;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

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
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * The {@link Outbox} on disk, a file for each event, so that a kill of the server loses none. A
 * file is synced only if its event has to wait, since until then its sender has been promised
 * nothing.
 */
final class Unsaved implements AutoCloseable {
  private static final String FORMAT = "1";

  /**
   * What an earlier run has left.
   *
   * @param left its lifetime, less its age by the wall clock
   * @param floor a change of its marker that has a higher stamp was made after it
   */
  record Found(Cot event, Duration left, Stamp floor) {}

  private final Path directory;
  private final FileChannel lock;
  private final LongSupplier wallMs;
  private final Consumer<String> log;

  private Unsaved(Path directory, FileChannel lock, LongSupplier wallMs, Consumer<String> log) {
    this.directory = directory;
    this.lock = lock;
    this.wallMs = wallMs;
    this.log = log;
  }

  /** Takes the first numbered directory in that one which no running server has. */
  static Unsaved open(Path parent, LongSupplier wallMs, Consumer<String> log) throws IOException {
    for (int slot = 1; ; slot++) {
      Path directory = parent.resolve(Integer.toString(slot));
      TextFiles.createDirectories(directory);
      FileChannel lock = openPrivate(directory.resolve("lock"), CREATE);
      if (lock.tryLock() != null) {
        return new Unsaved(directory, lock, wallMs, log);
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

  /** By serial number. */
  NavigableMap<Long, Found> read() throws IOException {
    NavigableMap<Long, Found> all = new TreeMap<>();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "[0-9]*.cot")) {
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

  private Found parse(String text) throws CotParser.Malformed {
    String[] fields = text.split("\n", 5);
    if (fields.length < 5 || !fields[0].equals(FORMAT)) {
      throw new NumberFormatException("no heading");
    }
    long ageMs = Math.max(0, wallMs.getAsLong() - Long.parseLong(fields[1]));
    return new Found(
        CotParser.parse(fields[4].getBytes(UTF_8)),
        Duration.ofMillis(Long.parseLong(fields[2]) - ageMs),
        new Stamp(fields[3]));
  }

  /** Returns whether the file is written. */
  boolean add(long serial, Cot event, Duration lifetime, Stamp floor) {
    String text =
        "%s\n%s\n%s\n%s\n%s"
            .formatted(FORMAT, wallMs.getAsLong(), lifetime.toMillis(), floor.text(), event.xml());
    try (OutputStream out = Channels.newOutputStream(openPrivate(fileOf(serial), CREATE_NEW))) {
      out.write(text.getBytes(UTF_8));
      return true;
    } catch (IOException e) {
      return failed("write", serial, e);
    }
  }

  /** Returns whether the file will now outlast a power cut. */
  boolean sync(long serial) {
    try (FileChannel file = FileChannel.open(fileOf(serial), WRITE)) {
      file.force(true);
      DirectorySync.force(directory);
      return true;
    } catch (IOException e) {
      return failed("sync", serial, e);
    }
  }

  void remove(long serial) {
    try {
      Files.deleteIfExists(fileOf(serial));
    } catch (IOException e) {
      var _ = failed("delete", serial, e);
    }
  }

  private boolean failed(String verb, long serial, IOException cause) {
    log.accept("cannot %s %s: %s".formatted(verb, fileOf(serial), SavedText.reason(cause)));
    return false;
  }

  private Path fileOf(long serial) {
    return directory.resolve(serial + ".cot");
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
