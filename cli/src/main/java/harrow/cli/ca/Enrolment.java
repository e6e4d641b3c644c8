package harrow.cli.ca;

import harrow.crypto.BundleFiles;
import harrow.crypto.CertificateAuthority;
import harrow.crypto.CredentialFiles;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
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

  static void warnOfItsStore(CertificateAuthority ca, String name, PrintWriter err) {
    if (ca.ledger().get(name) instanceof CertificateAuthority.Entry last && !last.revoked()) {
      err.println(
          "warning: a new key opens the store of %s only if %s; if in doubt, keep the key by `harrow ca request --same-key`"
              .formatted(name, whatInheritingTakes(ca, name)));
    }
  }

  private static String whatInheritingTakes(CertificateAuthority ca, String name) {
    if (ca.isDeputy()) {
      return "this deputy made the old one";
    }
    return ca.knowsKeyOf(name)
        ? "`ca issue` made the old one, and its node and any deputy that made it had been upgraded"
        : "a deputy of this version made the old one, since this authority has NO usable record of it";
  }

  /** Issuing again changes grants or replaces a device, but takes nothing away from the old one. */
  static void warnIfEnrolled(CertificateAuthority ca, String name, PrintWriter err) {
    CertificateAuthority.Entry entry = ca.ledger().get(name);
    if (entry != null && !entry.revoked()) {
      err.println(
          "warning: the earlier credential of "
              + name
              + " stays valid; to end it, revoke and issue again");
    }
  }
}
