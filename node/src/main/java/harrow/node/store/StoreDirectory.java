package harrow.node.store;

import harrow.crypto.DirectorySync;
import harrow.crypto.Identity;
import harrow.crypto.StoreSecrets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Finds a device's store, and sees to it that no node leaves another behind unasked (X14). */
public final class StoreDirectory {
  private final Path directory;
  private final Identity device;

  StoreDirectory(Path directory, Identity device) {
    this.directory = directory.toAbsolutePath();
    this.device = device;
  }

  static Path in(Path state) {
    return state.resolve("store");
  }

  /** Whether that state directory holds any store. */
  public static boolean isIn(Path state) {
    return storesIn(in(state)).findAny().isPresent();
  }

  /**
   * Throws if the state directory has a store that the node would not use, unless it is to abandon
   * that. The caller must hold the directory's lock.
   */
  public static void admit(Path state, Identity device, boolean abandons, Consumer<String> warn)
      throws IOException {
    StoreDirectory stores = new StoreDirectory(in(state), device);
    Optional<StoreFile> own = stores.find();
    for (Path other : storesIn(stores.directory).toList()) {
      if (own.filter(file -> file.path().equals(other)).isEmpty()) {
        if (!abandons) {
          throw new IOException(stores.refusal(other, own));
        }
        warn.accept("the store " + other + " is abandoned, and now in " + stores.setOthersAside());
        return;
      }
    }
  }

  private String refusal(Path other, Optional<StoreFile> own) {
    String wayOn = "give --abandon-store once, which sets it aside and deletes nothing";
    if (own.isPresent()) {
      return "%s lies beside %s's store %s, and a node uses only one. To use it, move the other away and start with its credentials. Otherwise %s"
          .formatted(other, device.name(), own.get().name(), wayOn);
    }
    return "%s's key cannot open the store %s, which is sealed under another. Start with the credentials that wrote it, and check that the files beside it can be read. To begin an empty store, %s"
        .formatted(device.name(), other, wayOn);
  }

  /** The databases move last, so that the next attempt goes on in the same place after a kill. */
  private Path setOthersAside() throws IOException {
    StoreFile own = open();
    if (!own.isConverted()) {
      throw new IOException("the stores in " + directory + " cannot be moved; check their disk");
    }
    Path aside =
        Stream.iterate(1, number -> number + 1)
            .map(number -> directory.resolveSibling("abandoned-store-" + number))
            .filter(place -> storesIn(place).findAny().isEmpty())
            .findFirst()
            .orElseThrow();
    Files.createDirectories(
        aside, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    DirectorySync.force(aside.resolveSibling(""));
    List<Path> others =
        filesIn(directory)
            .filter(file -> !file.getFileName().toString().startsWith(own.name()))
            .sorted(Comparator.comparing(StoreDirectory::isStore))
            .toList();
    for (Path file : others) {
      Files.move(file, aside.resolve(file.getFileName()));
    }
    DirectorySync.force(aside);
    DirectorySync.force(directory);
    return aside;
  }

  /** This device's store, if it has one. It changes nothing. */
  Optional<StoreFile> find() {
    return storesIn(directory)
        .map(file -> file.getFileName().toString())
        .map(name -> name.substring(0, name.length() - StoreFile.SUFFIX.length()))
        .flatMap(name -> StoreSecrets.named(device, name).stream())
        .map(secrets -> StoreFile.in(directory, secrets))
        .findFirst()
        .or(() -> new EarlierStore(directory, device).find());
  }

  /** The same, converted if its disk allows, or else the one that it is to begin. */
  StoreFile open() {
    return find()
        .map(new EarlierStore(directory, device)::convert)
        .orElseGet(() -> StoreFile.in(directory, StoreSecrets.of(device)));
  }

  static Stream<Path> storesIn(Path directory) {
    return filesIn(directory).filter(StoreDirectory::isStore);
  }

  private static boolean isStore(Path file) {
    return file.getFileName().toString().matches("\\p{XDigit}{16}(-\\p{XDigit}+)?\\.db");
  }

  /** There are none if it cannot be listed. Opening the store then fails too, and says why. */
  static Stream<Path> filesIn(Path directory) {
    return Stream.ofNullable(directory.toFile().list())
        .flatMap(Arrays::stream)
        .sorted()
        .map(directory::resolve);
  }
}
