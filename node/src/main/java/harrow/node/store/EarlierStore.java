package harrow.node.store;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import harrow.crypto.DirectorySync;
import harrow.crypto.EarlierStoreKey;
import harrow.crypto.Identity;
import harrow.crypto.Secret;
import harrow.crypto.StoreSecrets;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Takes over a store of format 3 or earlier, whose secret lay beside it in key files that the
 * authority could open. No step needs room on the disk, and the next start finishes any that a kill
 * has cut short. The {@link Resealer} does the rest.
 */
record EarlierStore(Path directory, Identity device) {
  private static final List<String> KEY_SUFFIXES = List.of(".key", ".key-copy");

  Optional<StoreFile> find() {
    return secrets().map(this::fileUnder).filter(file -> Files.exists(file.path())).findFirst();
  }

  /** The first versions had no key files, and went by the device's own key. */
  private Stream<Secret> secrets() {
    Stream<Secret> unwrapped =
        EarlierStoreKey.allOf(device).stream()
            .flatMap(key -> filesOf(key).flatMap(file -> key.unwrap(read(file)).stream()));
    return Stream.concat(unwrapped, Stream.of(device.storageSecret()));
  }

  private Stream<Path> filesOf(EarlierStoreKey key) {
    return KEY_SUFFIXES.stream().map(suffix -> directory.resolve(key.name() + suffix));
  }

  StoreFile fileUnder(Secret secret) {
    StoreSecrets secrets = StoreSecrets.after(device, secret);
    long id = ByteBuffer.wrap(secrets.numbering().authenticate("file", new byte[0])).getLong();
    return new StoreFile(
        directory.resolve(HexFormat.of().toHexDigits(id) + StoreFile.SUFFIX), secrets, false);
  }

  /** Returns the store as it is afterwards, which on a read-only disk is as it was. */
  StoreFile convert(StoreFile found) {
    StoreFile converted = found.isConverted() ? found : rename(found);
    for (Secret secret : secrets().toList()) {
      // Another store's key files stay, and so do those of a copy that still has its earlier name.
      StoreFile earlier = fileUnder(secret);
      if (earlier.secrets().name().equals(found.secrets().name())
          && Files.notExists(earlier.path())) {
        deleteKeyFilesOf(secret);
      }
    }
    return converted;
  }

  /** No earlier key finds it from then on, and so none takes its resealed rows for damaged. */
  private StoreFile rename(StoreFile earlier) {
    StoreFile later = StoreFile.in(directory, earlier.secrets());
    try {
      Resealer.begin(later);
      moveCompanions(earlier, later);
      Files.move(earlier.path(), later.path(), ATOMIC_MOVE);
    } catch (IOException _) {
      try {
        moveCompanions(later, earlier);
        return earlier;
      } catch (IOException e) {
        throw new UncheckedIOException(
            "the store " + earlier.path() + " has been parted from its log; check its disk", e);
      }
    }
    return later;
  }

  /** Its log, and whatever else is named after it. */
  private void moveCompanions(StoreFile from, StoreFile to) throws IOException {
    for (Path file : StoreDirectory.filesIn(directory).toList()) {
      String name = file.getFileName().toString();
      if (name.startsWith(from.name() + "-") && !file.equals(Resealer.markOf(from))) {
        Files.move(file, to.beside(name.substring(from.name().length())), ATOMIC_MOVE);
        DirectorySync.force(directory);
      }
    }
  }

  /** This device's own go last, since they lead the next start to any that a kill has left. */
  private void deleteKeyFilesOf(Secret secret) {
    List<Path> own = EarlierStoreKey.allOf(device).stream().flatMap(this::filesOf).toList();
    List<Path> files =
        StoreDirectory.filesIn(directory)
            .filter(file -> KEY_SUFFIXES.stream().anyMatch(file.toString()::endsWith))
            .filter(file -> EarlierStoreKey.wraps(read(file), secret))
            .sorted(Comparator.comparing(own::contains))
            .toList();
    try {
      for (Path file : files) {
        // The store's new name is all that will be left of its secret, so that is synced first.
        DirectorySync.force(directory);
        Files.delete(file);
      }
    } catch (IOException _) {
      // The next start tries again, and they open no row that has been resealed.
    }
  }

  private static byte[] read(Path file) {
    try {
      return Files.readAllBytes(file);
    } catch (IOException _) {
      return new byte[0];
    }
  }
}
