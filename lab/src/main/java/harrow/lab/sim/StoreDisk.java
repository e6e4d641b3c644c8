package harrow.lab.sim;

import harrow.crypto.Entropy;
import harrow.crypto.Identity;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Where one simulated node keeps its store, over all its lives. */
final class StoreDisk {
  /** A file system in memory syncs at no cost. */
  private static final Path MEMORY = Path.of("/dev/shm");

  private @Nullable Path directory;
  private @Nullable SimStore open;

  SimStore open(Identity identity, Entropy entropy, LongSupplier nowUs) {
    close();
    try {
      if (directory == null) {
        boolean roomy = MEMORY.toFile().getUsableSpace() > 1L << 30 && Files.isWritable(MEMORY);
        directory =
            roomy
                ? Files.createTempDirectory(MEMORY, "harrow-sim")
                : Files.createTempDirectory("harrow-sim");
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    open = new SimStore(directory, identity, entropy, nowUs);
    return open;
  }

  void close() {
    if (open != null) {
      open.kill();
      open = null;
    }
  }

  void erase() {
    close();
    if (directory != null) {
      try (Stream<Path> files = Files.walk(directory)) {
        for (Path file : files.toList().reversed()) {
          Files.delete(file);
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      directory = null;
    }
  }
}
