package harrow.crypto;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;

/**
 * {@link Bundle}s on disk. A device's {@code peers} holds the credentials of the devices that it
 * may meet, and an authority's {@code issued} holds all that it has signed. Neither is secret, and
 * either may be absent, since a node fetches any credential that it lacks.
 */
public final class BundleFiles {
  public static final String PEERS = "peers";
  public static final String ISSUED = "issued";

  /** Some 400,000 credentials of ordinary length. */
  private static final int MAX_BYTES = 64 << 20;

  private BundleFiles() {}

  public static Bundle load(Path file, Authority authority) throws CredentialException {
    byte[] bytes;
    try (InputStream in = Files.newInputStream(file)) {
      bytes = in.readNBytes(MAX_BYTES);
    } catch (NoSuchFileException _) {
      return Bundle.EMPTY;
    } catch (IOException e) {
      throw new CredentialException("cannot read " + file + ": " + SavedText.reason(e));
    }
    return authority
        .checkBundle(bytes)
        .orElseThrow(() ->
            new CredentialException(
                file + " is damaged, from another authority, or from a later version"));
  }

  public static void save(Path file, Bundle bundle) throws CredentialException {
    TextFiles.writePublic(file, bundle.encode());
  }

  /**
   * Gives each of the devices' directories the same peers. They share one file where the disk
   * allows hard links, since 4,000 copies would take over 2 GB.
   */
  public static void savePeers(List<Path> directories, Bundle peers) throws CredentialException {
    Path written = null;
    for (Path directory : directories) {
      Path file = directory.resolve(PEERS);
      if (written == null || !link(file, written)) {
        save(file, peers);
        written = file;
      }
    }
  }

  private static boolean link(Path file, Path existing) {
    try {
      Files.deleteIfExists(file);
      Files.createLink(file, existing);
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
