package harrow.cli.ca;

import harrow.crypto.CertificateAuthority;
import harrow.crypto.CertificateAuthority.Kept;
import harrow.crypto.Credential;
import harrow.crypto.CredentialFiles;
import harrow.crypto.LedgerEntry;
import harrow.crypto.Revocation;
import harrow.crypto.Warrant;
import harrow.crypto.WarrantFiles;
import harrow.node.fleet.AssignmentFiles;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/**
 * The part of {@code revoke} that ends deputies. The authority cannot know what a deputy has
 * issued, so a device goes on only if the operator vouches for it: by {@code --keep}, or by having
 * issued it again since the appointment.
 */
final class DeputyEnd {
  @Option(
      names = "--deputy",
      paramLabel = "DEPUTY",
      description = "End this deputy, and revoke its names but for those issued again or kept.")
  private List<String> deputies = new ArrayList<>();

  @Option(
      names = "--keep",
      arity = "1..*",
      paramLabel = "DEVICE",
      description = "Keep this device, and what it has saved: its name, or its credential's path.")
  private List<String> devices = new ArrayList<>();

  @Option(
      names = "--lost",
      arity = "1..*",
      paramLabel = "NAME",
      description = "Revoke this name of the deputy's, whose device is lost or was never issued.")
  private List<String> lost = new ArrayList<>();

  @Option(names = "--rest-lost", description = "Revoke all its names that --keep does not give.")
  private boolean restLost;

  /** What the kept devices are to run with. */
  private final List<Credential> successors = new ArrayList<>();

  private final List<String> issuedSince = new ArrayList<>();
  private final List<String> revoked = new ArrayList<>();
  private @Nullable DeputyTerms terms;

  void check(CommandLine command) {
    if (!isWanted() && (restLost || !lost.isEmpty() || !devices.isEmpty())) {
      throw new ParameterException(command, "--keep, --lost and --rest-lost go with --deputy");
    }
  }

  boolean isWanted() {
    return !deputies.isEmpty();
  }

  /** Returns a statement for each name of the deputies, and writes nothing. */
  List<Revocation> sign(CertificateAuthority ca, Path directory, Path out) throws IOException {
    if (!isWanted()) {
      return List.of();
    }

    DeputyTerms all = new DeputyTerms(directory, ca.authority(), deputies);
    terms = all;
    Map<String, Warrant> warrants = all.ending();
    for (String name : lost) {
      requireAmong(warrants.keySet(), name);
      var _ = ca.revokeUnchecked(name);
    }
    Map<String, List<Credential>> held = credentialsOfKept(ca, warrants.keySet());
    List<Revocation> ends = new ArrayList<>();
    List<String> undecided = new ArrayList<>();
    for (Warrant warrant : warrants.values()) {
      String name = warrant.name();
      if (held.get(name) instanceof List<Credential> credentials) {
        Kept kept = ca.keep(warrant, credentials, all.leftUpTo(name));
        Enrolment.requireOwn(out.resolve(name), kept.credential());
        successors.add(kept.credential());
        ends.add(kept.end());
      } else if (!restLost
          && ca.keepIfIssuedSince(warrant, all.leftUpTo(name)).orElse(null)
              instanceof Revocation end) {
        issuedSince.add(name);
        ends.add(end);
      } else if (restLost || isRevoked(ca, name) || isLostByDefault(ca, warrant)) {
        revoked.add(name);
        ends.add(ca.revokeUnchecked(name));
      } else {
        undecided.add(name);
      }
    }
    if (!undecided.isEmpty()) {
      throw new IOException(
          "say what becomes of %s: give --keep for each device that goes on, here or under a later deputy, and --lost or --rest-lost for the others. Those are revoked for ever, and what they have saved is void"
              .formatted(String.join(", ", undecided)));
    }
    return ends;
  }

  /**
   * An operator who lists some names may have forgotten one. And if a later deputy has the name,
   * only the operator knows whether its device is lost, or goes on under that deputy. So it is if
   * an earlier version may have revoked its key, or it was kept at another deputy's end.
   */
  private boolean isLostByDefault(CertificateAuthority ca, Warrant warrant) {
    return lost.isEmpty()
        && devices.isEmpty()
        && !ca.mayGoOnWithout(warrant)
        && !isUnsure(ca, warrant.name());
  }

  private static boolean isUnsure(CertificateAuthority ca, String name) {
    return ca.ledger().get(name) instanceof LedgerEntry entry && entry.unsure();
  }

  private static boolean isRevoked(CertificateAuthority ca, String name) {
    return ca.ledger().get(name) instanceof LedgerEntry entry && entry.revoked().coversAll();
  }

  private Map<String, List<Credential>> credentialsOfKept(
      CertificateAuthority ca, Set<String> names) throws IOException {
    Map<String, List<Credential>> held = new TreeMap<>();
    for (String device : devices) {
      Credential credential = names.contains(device) ? remembered(ca, device) : read(ca, device);
      requireAmong(names, credential.name());
      held.computeIfAbsent(credential.name(), _ -> new ArrayList<>()).add(credential);
    }
    return held;
  }

  private static void requireAmong(Set<String> names, String name) throws IOException {
    if (!names.contains(name)) {
      throw new IOException("'" + name + "' is not one of the deputy's names");
    }
  }

  private static Credential remembered(CertificateAuthority ca, String name) throws IOException {
    if (isRevoked(ca, name)) {
      throw new IOException("'" + name + "' has been revoked, and cannot be kept");
    } else if (isUnsure(ca, name)) {
      throw new IOException(
          "an earlier version may have replaced the key that this authority has for '%s': copy the file `credential` from the device itself, and give --keep its path"
              .formatted(name));
    }
    return ca.latestOf(name)
        .orElseThrow(() ->
            new IOException(
                "this authority has no credential of '%s': give --keep a copy of the device's file `credential`, by a path such as ./%1$s"
                    .formatted(name)));
  }

  private static Credential read(CertificateAuthority ca, String device) throws IOException {
    Path path = Path.of(device);
    if (Files.notExists(path)) {
      throw new IOException("'" + device + "' is neither one of the deputy's names nor a file");
    }
    Path file = Files.isDirectory(path) ? path.resolve(CredentialFiles.CREDENTIAL) : path;
    return AssignmentFiles.latestOf(
        CredentialFiles.loadCredential(file, ca.authority()),
        List.of(file.resolveSibling("")),
        ca.authority());
  }

  /** Says what has become of each name, and writes the new credentials once the ledger has them. */
  void handOut(OpenAuthority open, Path out, PrintWriter say) throws IOException {
    if (!successors.isEmpty()) {
      open.saveIssued();
    }
    if (!revoked.isEmpty()) {
      say.println("revoked for ever: " + String.join(" ", revoked));
    }
    if (!issuedSince.isEmpty()) {
      say.println("kept, under the credential last issued here: " + String.join(" ", issuedSince));
    }
    for (Credential each : successors) {
      Path home = out.resolve(each.name());
      Enrolment.savePublicFiles(open.ca(), home, each);
      say.println(
          "kept %s, with groups %s: once the end is announced, it needs the files in %s"
              .formatted(each.name(), String.join(" ", each.grants()), home));
    }
  }

  void warnOfEarlierDeputies(CertificateAuthority ca, PrintWriter err) {
    if (terms != null) {
      terms.warnings(name -> !isRevoked(ca, name)).forEach(it -> err.println("warning: " + it));
    }
  }

  void markEnded(Path directory) throws IOException {
    for (String deputy : deputies) {
      WarrantFiles.markEnded(directory, deputy);
    }
  }
}
