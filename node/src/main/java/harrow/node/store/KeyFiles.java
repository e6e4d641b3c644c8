package harrow.node.store;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import harrow.crypto.Identity;
import harrow.crypto.Secret;
import harrow.crypto.StoreKey;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Two copies of a {@link StoreKey}, by which a device that is issued again finds its store. */
final class KeyFiles {
  /** Whoever takes it erases it. */
  final Secret secret;

  private final byte[] wrapped;
  private final List<Path> unwritten = new ArrayList<>();

  KeyFiles(Path directory, Identity device) {
    List<Secret> found = new ArrayList<>();
    for (String suffix : List.of(".key", ".key-copy")) {
      Path file = directory.resolve(StoreKey.nameFor(device) + suffix);
      read(file, device).ifPresentOrElse(found::add, () -> unwritten.add(file));
    }
    secret = found.isEmpty() ? device.storageSecret() : found.removeFirst();
    found.forEach(Secret::erase);
    wrapped = StoreKey.wrap(device, secret);
  }

  private static Optional<Secret> read(Path file, Identity device) {
    try {
      return StoreKey.unwrap(device, Files.readAllBytes(file));
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  /** Writes any that is missing or damaged. One that fails is tried again at the next call. */
  void save() {
    unwritten.removeIf(this::write);
  }

  private boolean write(Path file) {
    var ownerOnly =
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));
    try (FileChannel out =
        FileChannel.open(file, Set.of(CREATE, TRUNCATE_EXISTING, WRITE, SYNC), ownerOnly)) {
      return out.write(ByteBuffer.wrap(wrapped)) == wrapped.length;
    } catch (IOException _) {
      return false;
    }
  }
}
