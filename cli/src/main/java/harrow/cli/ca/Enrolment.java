package harrow.cli.ca;

import harrow.crypto.BundleFiles;
import harrow.crypto.CertificateAuthority;
import harrow.crypto.Credential;
import harrow.crypto.CredentialException;
import harrow.crypto.CredentialFiles;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/** What {@code issue} and {@code sign} share: the grants, and where the result goes. */
final class Enrolment {
  @Option(
      names = "--groups",
      split = ",",
      paramLabel = "PATTERN",
      description = "Groups that it may join; * and ? are wildcards. Repeatable.")
  private List<String> grants = new ArrayList<>();

  @Option(
      names = "--relay",
      description = "In place of --groups: grant none, as a relay needs none.")
  private boolean relay;

  @Option(names = "--out", paramLabel = "DIR", description = "Write DIR/NAME/. Default: here.")
  private Path out = Path.of("");

  // Off by default. It keeps a stolen device from showing the names and grants of devices that it
  // never met, but a group's first sends are then confirmed later on thin links. Turn it on where
  // those names are secret. See journal/register.md.
  @Option(names = "--no-preload", description = "Leave out the credentials of the other devices.")
  private boolean noPreload;

  /** Puts beside each of those new credentials all that could share a group with it. */
  void preload(CertificateAuthority ca, List<String> names) throws IOException {
    if (!noPreload && !ca.isDeputy()) {
      BundleFiles.savePeers(names.stream().map(this::directoryOf).toList(), ca.peersFor(grants()));
    }
  }

  /** To be called before anything is changed. */
  void check(CommandLine command) {
    if (relay != grants.isEmpty()) {
      throw new ParameterException(command, "Give either --groups=PATTERN, or --relay");
    }
  }

  List<String> grants() {
    return grants.stream().distinct().toList();
  }

  Path directoryOf(String name) {
    return out.resolve(name);
  }

  /** Fails unless a new device can have the directory. */
  static void requireVacant(Path directory) throws IOException {
    if (CredentialFiles.isAuthoritys(directory)) {
      throw new IOException(directory + " belongs to an authority: choose another --out");
    }
    Path keyFile = directory.resolve(CredentialFiles.DEVICE_KEY);
    if (Files.exists(keyFile)) {
      throw new IOException(
          keyFile + " exists, and a key is never overwritten: move it away first");
    }
  }

  /**
   * Enters the device's credential, if one lies in that directory. It tells a ledger the key of a
   * name that a deputy, another copy or an earlier version has issued.
   */
  static Optional<Credential> consult(CertificateAuthority ca, Path directory, String name) {
    try {
      Credential held =
          CredentialFiles.loadCredential(
              directory.resolve(CredentialFiles.CREDENTIAL), ca.authority());
      if (held.name().equals(name)) {
        ca.acknowledge(held);
        return Optional.of(held);
      }
    } catch (CredentialException absentOrForeign) {
      // The ledger must then know the key itself.
    }
    return Optional.empty();
  }

  /** A request chooses the name, and so the directory: it must not spoil another device's. */
  static void requireOwn(Path directory, Credential credential) throws IOException {
    if (CredentialFiles.holdsAnotherKey(directory, credential.keys())) {
      throw new IOException(directory + " holds another key: choose another --out");
    }
  }

  static void savePublicFiles(CertificateAuthority ca, Path directory, Credential credential)
      throws IOException {
    CredentialFiles.savePublicFiles(directory, credential, ca.authority(), ca.passFor(credential));
  }

  static void warnOfEarlierCredential(String name, PrintWriter err) {
    err.println(
        "warning: %s was enrolled already, so it keeps its key, and its earlier credential stays valid. To replace the device, or take a group from it, revoke %1$s and enrol a new name"
            .formatted(name));
  }
}
