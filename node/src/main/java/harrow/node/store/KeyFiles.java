package harrow.node.store;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import harrow.crypto.DirectorySync;
import harrow.crypto.Identity;
import harrow.crypto.Secret;
import harrow.crypto.StoreKey;
import harrow.protocol.store.StorageFailure;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Two copies of a {@link StoreKey}, by which a device that is issued again finds its store. */
final class KeyFiles {
  /** Whoever takes it erases it. */
  final Secret secret;

  private final Identity device;
  private final byte[] wrapped;
  private final List<Path> files;
  private List<Path> unwritten = List.of();

  KeyFiles(Path directory, Identity device) {
    this.device = device;
    String name = StoreKey.nameFor(device);
    files = List.of(directory.resolve(name + ".key"), directory.resolve(name + ".key-copy"));
    secret =
        files.stream()
            .flatMap(file -> readIfAble(file).stream())
            .findFirst()
            .orElseGet(device::storageSecret);
    wrapped = StoreKey.wrap(device, secret);
  }

  private Optional<Secret> readIfAble(Path file) {
    try {
      return read(file);
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  private Optional<Secret> read(Path file) throws IOException {
    try {
      return StoreKey.unwrap(device, Files.readAllBytes(file));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  /** Throws a {@link StorageFailure} unless the next start will come to the same secret. */
  void check() {
    List<Path> lacking = new ArrayList<>();
    IOException unreadable = null;
    boolean found = false;
    for (Path file : files) {
      try {
        if (!(read(file).orElse(null) instanceof Secret held)) {
          lacking.add(file);
          continue;
        }
        found = Arrays.equals(StoreKey.wrap(device, held), wrapped);
        held.erase();
        if (!found) {
          throw new StorageFailure(
              "the store's key " + file + " has come since the start; restart this node", null);
        }
      } catch (IOException e) {
        unreadable = e;
      }
    }
    if (!found && unreadable != null) {
      throw new StorageFailure(
          "the store's key " + files.getFirst() + " cannot be read; check its owner and its disk",
          unreadable);
    }
    unwritten = lacking;
  }

  /** Writes any that is missing or damaged. One that fails is tried again at the next call. */
  void save() {
    unwritten = unwritten.stream().filter(file -> !write(file)).toList();
  }

  private boolean write(Path file) {
    var ownerOnly =
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));
    try (FileChannel out =
        FileChannel.open(file, Set.of(CREATE, TRUNCATE_EXISTING, WRITE, SYNC), ownerOnly)) {
      boolean isWhole = out.write(ByteBuffer.wrap(wrapped)) == wrapped.length;
      DirectorySync.force(file.resolveSibling(""));
      return isWhole;
    } catch (IOException _) {
      return false;
    }
  }
}
