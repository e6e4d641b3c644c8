package harrow.crypto;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.Path;
import java.util.Objects;

/** A new name is safe from a power cut only once its directory is on the disk too. */
public final class DirectorySync {
  private DirectorySync() {}

  /** Fails if the disk does, but not where there is no way to ask, as on some network shares. */
  public static void force(Path directory) throws IOException {
    try {
      fsync(directory);
    } catch (AccessDeniedException _) {
      // A drop box may be written, but not opened.
    } catch (IOException e) {
      if (!meansUnsupported(e)) {
        throw e;
      }
    }
  }

  /** Java gives EINVAL only as translated text, so it is compared with one that is certain. */
  private static boolean meansUnsupported(IOException failure) {
    try {
      fsync(Path.of("/dev/null"));
      return false;
    } catch (IOException unsupported) {
      return Objects.equals(failure.getMessage(), unsupported.getMessage());
    }
  }

  private static void fsync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }
}
