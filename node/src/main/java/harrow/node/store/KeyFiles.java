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
import java.nio.file.DirectoryIteratorException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The store's secret under each {@link StoreKey}, by which a device that is issued again finds its
 * store: two copies for itself, and one for its next key unless the store is private.
 */
final class KeyFiles {
  private record KeyFile(Path path, StoreKey key) {}

  /** Whoever takes it erases it. */
  final Secret secret;

  private final StoreKey ownKey;
  private final byte[] wrapped;
  private final List<KeyFile> own;
  private final List<KeyFile> inherited;
  private final boolean isPrivate;
  private final Path heirsFile;
  private final byte[] forHeir;
  private final Map<Path, byte[]> unwritten = new LinkedHashMap<>();
  private boolean mustWithdraw;

  KeyFiles(Path directory, Identity device) {
    ownKey = StoreKey.of(device);
    own = copiesIn(directory, ownKey);
    inherited =
        StoreKey.inheritedBy(device).stream()
            .flatMap(key -> copiesIn(directory, key).stream())
            .toList();
    secret =
        Stream.concat(own.stream(), inherited.stream())
            .flatMap(file -> readIfAble(file).stream())
            .findFirst()
            .orElseGet(device::storageSecret);
    wrapped = ownKey.wrap(secret);
    isPrivate = StoreKey.isPrivateTo(device);
    StoreKey heirs = StoreKey.forHeirOf(device);
    heirsFile = copiesIn(directory, heirs).getFirst().path;
    forHeir = heirs.wrap(secret);
  }

  private static List<KeyFile> copiesIn(Path directory, StoreKey key) {
    return Stream.of(".key", ".key-copy")
        .map(suffix -> new KeyFile(directory.resolve(key.name() + suffix), key))
        .toList();
  }

  private static Optional<Secret> readIfAble(KeyFile file) {
    try {
      return read(file);
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  private static Optional<Secret> read(KeyFile file) throws IOException {
    try {
      return file.key.unwrap(Files.readAllBytes(file.path));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  /** Throws a {@link StorageFailure} unless the next start will come to the same secret. */
  void check() {
    unwritten.clear();
    mustWithdraw = false;
    StorageFailure unreadable = null;
    boolean found = false;
    for (KeyFile file : Stream.concat(own.stream(), inherited.stream()).toList()) {
      if (found && !own.contains(file)) {
        break;
      }
      try {
        if (holdsSecret(file)) {
          found = true;
        } else if (own.contains(file)) {
          unwritten.put(file.path, wrapped);
        }
      } catch (IOException e) {
        unreadable =
            new StorageFailure(
                "the store's key " + file.path + " cannot be read; check its owner and its disk",
                e);
      }
    }
    if (!found && unreadable != null) {
      throw unreadable;
    }
    mustWithdraw = isPrivate;
    if (!isPrivate && !isLeftForHeir()) {
      unwritten.put(heirsFile, forHeir);
    }
  }

  private boolean holdsSecret(KeyFile file) throws IOException {
    if (!(read(file).orElse(null) instanceof Secret held)) {
      return false;
    }
    boolean isSame = Arrays.equals(ownKey.wrap(held), wrapped);
    held.erase();
    if (!isSame) {
      throw new StorageFailure(
          "the store's key " + file.path + " has come since the start; restart this node", null);
    }
    return true;
  }

  private boolean isLeftForHeir() {
    try {
      return Arrays.equals(Files.readAllBytes(heirsFile), forHeir);
    } catch (IOException _) {
      return false;
    }
  }

  /** Writes any that is missing or damaged. One that fails is tried again at the next call. */
  void save() {
    unwritten.entrySet().removeIf(each -> write(each.getKey(), each.getValue()));
    if (mustWithdraw && unwritten.isEmpty()) {
      mustWithdraw = !withdrawOthers();
    }
  }

  /** Deletes the secret's copies under other keys, all of which an issuer can work out. */
  private boolean withdrawOthers() {
    Path directory = heirsFile.resolveSibling("");
    try (var files = Files.newDirectoryStream(directory, "*.{key,key-copy}")) {
      for (Path file : files) {
        if (own.stream().noneMatch(each -> each.path.equals(file))
            && Files.isReadable(file)
            && StoreKey.wrapTheSame(Files.readAllBytes(file), wrapped)) {
          Files.delete(file);
        }
      }
      DirectorySync.force(directory);
      return true;
    } catch (IOException | DirectoryIteratorException _) {
      return false;
    }
  }

  private static boolean write(Path file, byte[] wrapped) {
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
