package harrow.cli.ca;

import harrow.crypto.CertificateAuthority;
import harrow.crypto.CredentialFiles;
import harrow.crypto.DirectorySync;
import harrow.crypto.Entropy;
import harrow.crypto.Passphrase;
import harrow.crypto.TextFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "init",
    header = "Make a new authority.",
    description = "Whoever can read CA_DIR/authority.key can enrol any device in any group.",
    footerHeading = "%nExample:%n",
    footer = "  harrow ca init ca")
@SuppressWarnings("NullAway.Init") // Picocli fills the fields.
final class InitCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(paramLabel = "CA_DIR", description = "Where to keep it.")
  private Path directory;

  @Mixin private final Passphrases.New passphrase = new Passphrases.New();

  @Override
  public Integer call() throws IOException {
    if (Files.exists(directory.resolve(CredentialFiles.CREDENTIAL))
        || Files.exists(directory.resolve(CredentialFiles.DEVICE_KEY))) {
      throw new IOException(directory + " belongs to a device: choose another directory");
    }
    CertificateAuthority ca = CertificateAuthority.create(Entropy.system());
    create(ca, passphrase.ifWanted());
    spec.commandLine()
        .getOut()
        .println("made authority " + ca.authority().fingerprint() + " in " + directory);
    return 0;
  }

  /** What a killed run has left bears a mark, and so has signed nothing, and can be replaced. */
  private void create(CertificateAuthority ca, Optional<Passphrase> lock) throws IOException {
    TextFiles.createDirectories(directory);
    try (var _ = OpenAuthority.lock(directory)) {
      Path mark = directory.resolve(OpenAuthority.UNFINISHED);
      Path key = directory.resolve(CredentialFiles.AUTHORITY_KEY);
      if (OpenAuthority.isUnfinished(directory) && Files.exists(key)) {
        // No key is ever destroyed, in case somebody has put a real one here since.
        Files.move(
            key,
            Files.createTempFile(directory, "unused-", ".key"),
            StandardCopyOption.ATOMIC_MOVE);
      } else if (!CredentialFiles.isAuthoritys(directory)) {
        TextFiles.writePrivate(mark, "");
      }
      CredentialFiles.createCa(directory, ca, lock);
      Files.delete(mark);
      DirectorySync.force(directory);
    }
  }
}
