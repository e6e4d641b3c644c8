package harrow.cli.ca;

import harrow.crypto.BundleFiles;
import harrow.crypto.CertificateAuthority;
import harrow.crypto.CredentialException;
import harrow.crypto.CredentialFiles;
import harrow.crypto.TextFiles;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** An authority's directory, locked so that two commands cannot lose each other's entries. */
final class OpenAuthority implements AutoCloseable {
  /** It is there while {@code init} runs. */
  static final String UNFINISHED = ".unfinished";

  private final Path directory;
  private final FileChannel lock;
  private final CertificateAuthority ca;

  OpenAuthority(Path directory, Passphrases.Current passphrase) throws IOException {
    if (!Files.exists(directory.resolve(CredentialFiles.AUTHORITY_KEY))) {
      throw CredentialFiles.isAuthoritys(directory)
          ? CredentialFiles.keyIsAway(directory)
          : new IOException("no authority in " + directory + ": make one with `harrow ca init`");
    }
    this.directory = directory;
    lock = lock(directory);
    try {
      if (isUnfinished(directory)) {
        throw new IOException(directory + " was never finished: run `harrow ca init` again");
      }
      ca = CredentialFiles.loadCa(directory, passphrase);
    } catch (IOException e) {
      lock.close();
      throw e;
    }
  }

  /** The ledger is written last. */
  static boolean isUnfinished(Path directory) {
    return Files.exists(directory.resolve(UNFINISHED))
        && Files.notExists(directory.resolve(CredentialFiles.LEDGER));
  }

  static FileChannel lock(Path directory) throws IOException {
    return TextFiles.lock(directory.resolve(".lock"));
  }

  CertificateAuthority ca() {
    return ca;
  }

  /** Comes before anything is handed out, so that whatever was issued can be revoked. */
  void saveLedger() throws IOException {
    CredentialFiles.saveLedger(directory, ca);
  }

  /**
   * Reads the credentials that it keeps, and warns of any revoked key that they let in. It comes
   * before anything is signed.
   */
  void recallIssued(PrintWriter err) {
    try {
      if (!ca.isDeputy()) {
        ca.recall(BundleFiles.load(directory.resolve(BundleFiles.ISSUED), ca.authority()));
      }
    } catch (CredentialException e) {
      err.println(
          "warning: "
              + e.getMessage()
              + "; it is begun afresh, and new devices will fetch the earlier credentials from their peers");
    }
    ca.breaches().forEach(each -> err.println("warning: " + each));
  }

  /** Adds what has been issued since it was opened to the credentials that it has recalled. */
  void saveIssued() throws IOException {
    // Only the authority can sign a bundle.
    if (!ca.isDeputy()) {
      BundleFiles.save(directory.resolve(BundleFiles.ISSUED), ca.issued());
    }
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
