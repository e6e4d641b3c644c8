package harrow.lab.real;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** One process's wall clock, moved by libfaketime. Its monotonic clock is left alone. */
final class WallClock {
  private final Path library;
  private final Path file;

  WallClock(Path library, Path file) {
    this.library = library;
    this.file = file;
    setOffset(0);
  }

  static Optional<Path> findLibrary() {
    Stream<String> directories =
        Stream.concat(
            Stream.of(System.getenv().getOrDefault("LD_LIBRARY_PATH", "").split(":", -1)),
            Stream.of("/usr/lib/x86_64-linux-gnu", "/usr/lib/aarch64-linux-gnu", "/usr/lib64"));
    return directories
        .map(directory -> Path.of(directory, "faketime", "libfaketime.so.1"))
        .filter(Files::isRegularFile)
        .findFirst();
  }

  Map<String, String> environment() {
    return Map.of(
        "LD_PRELOAD", library.toString(),
        "FAKETIME_TIMESTAMP_FILE", file.toString(),
        "FAKETIME_CACHE_DURATION", "1",
        "FAKETIME_DONT_FAKE_MONOTONIC", "1",
        // Without this the JVM's timed waits return at once, and it spins.
        "FAKETIME_FORCE_MONOTONIC_FIX", "0");
  }

  /** Takes effect within about a second. */
  void setOffset(long offsetUs) {
    try {
      Path next = file.resolveSibling(file.getFileName() + ".next");
      Files.writeString(next, String.format(Locale.ROOT, "%+f%n", offsetUs / 1e6));
      Files.move(next, file, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
