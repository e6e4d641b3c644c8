package harrow.node.machine;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether this is the first node of its fleet on its processors (T1), by a lock that it
 * holds for as long as it runs. Nodes that start together could not settle that over the network
 * before their first views.
 */
final class Seniority {
  /** Every user may lock this, nothing else uses it, and a lock on it leaves nothing behind. */
  static final Path SHARED_FILE = Path.of("/dev/full");

  private final Path file;
  private @Nullable Boolean first;

  /** The lock would go if the channel were collected. */
  private @Nullable FileChannel channel;

  Seniority(Path file) {
    this.file = file;
  }

  /** The first answer stands. A node that cannot tell counts as alone, which costs only time. */
  boolean isFirstOn(int machineId) {
    if (first == null) {
      try {
        channel = FileChannel.open(file, StandardOpenOption.WRITE);
        first = channel.tryLock(Integer.toUnsignedLong(machineId), 1, false) != null;
      } catch (OverlappingFileLockException _) {
        first = false;
      } catch (IOException _) {
        first = true;
      }
    }
    return first;
  }
}
