package harrow.node.store;

import harrow.crypto.StoreSecrets;
import java.nio.file.Path;

/**
 * Where a store is, and what opens it.
 *
 * @param isConverted false while it has an earlier version's name, and so that version's cipher
 */
record StoreFile(Path path, StoreSecrets secrets, boolean isConverted) {
  static final String SUFFIX = ".db";

  static StoreFile in(Path directory, StoreSecrets secrets) {
    return new StoreFile(directory.resolve(secrets.name() + SUFFIX), secrets, true);
  }

  String name() {
    return path.getFileName().toString();
  }

  Path beside(String suffix) {
    return path.resolveSibling(name() + suffix);
  }
}
