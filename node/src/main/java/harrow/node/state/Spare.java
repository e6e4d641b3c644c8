package harrow.node.state;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import harrow.crypto.DirectorySync;
import harrow.protocol.api.Memory;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * A second copy of a node's revocations, outside its state directory. Whoever empties that, or puts
 * an old one back, would otherwise let the revoked devices in again.
 */
final class Spare {
  private final Path directory;
  private final Path file;
  private final Consumer<String> warn;
  private byte[] kept = new byte[0];
  private boolean failing;

  Spare(Path directory, Consumer<String> warn) {
    this.directory = directory;
    this.warn = warn;
    file = directory.resolve("revocations");
  }

  List<byte[]> load(int maxBytes) {
    try (InputStream in = Files.newInputStream(file)) {
      kept = in.readNBytes(maxBytes);
    } catch (NoSuchFileException _) {
      // Nobody has been revoked yet.
    } catch (IOException e) {
      warn.accept("cannot read the second copy of the revocations: " + e);
    }
    // The first copy has whatever is damaged here, and the next save mends it.
    return MemoryFormat.decode(kept, _ -> {}).revocations();
  }

  /** A failure earns one warning, and is tried again at the next save. */
  void save(List<byte[]> revocations) {
    byte[] bytes = MemoryFormat.encode(new Memory(List.of(), revocations));
    if (Arrays.equals(bytes, kept)) {
      return;
    }
    try {
      Path draft = directory.resolve("revocations.new");
      Files.deleteIfExists(draft);
      Files.write(draft, bytes, CREATE_NEW, WRITE, SYNC);
      Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
      DirectorySync.force(directory);
      kept = bytes;
      failing = false;
    } catch (IOException e) {
      if (!failing) {
        warn.accept("only the state directory has the revocations, so do not empty it: " + e);
      }
      failing = true;
    }
  }
}
