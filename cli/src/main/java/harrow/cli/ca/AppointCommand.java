package harrow.cli.ca;

import harrow.crypto.CertificateAuthority;
import harrow.crypto.CredentialFiles;
import harrow.crypto.DirectorySync;
import harrow.crypto.Entropy;
import harrow.crypto.Passphrase;
import harrow.crypto.Warrant;
import harrow.crypto.WarrantFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "appoint",
    header = "Let a deputy enrol, grant and revoke some names in the field.",
    description = {
      "DIR/DEPUTY/ holds a secret key. Use it as CA_DIR to issue, sign, grant, revoke.",
      "`harrow ca revoke CA_DIR --deputy DEPUTY` ends it, and asks which devices to keep."
    },
    footerHeading = "%nExample:%n",
    footer = "  harrow ca appoint ca north --groups 'ops-*' north-{01..40}")
@SuppressWarnings("NullAway.Init") // Picocli fills the fields.
final class AppointCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(index = "0", paramLabel = "CA_DIR", description = "From `harrow ca init`.")
  private Path directory;

  @Parameters(index = "1", paramLabel = "DEPUTY", description = "What to call the deputy.")
  private String deputy;

  @Parameters(
      index = "2..*",
      arity = "1..*",
      paramLabel = "NAME",
      description = "The names that it may enrol and revoke, in use or spare.")
  private List<String> names = new ArrayList<>();

  @Option(
      names = "--groups",
      required = true,
      split = ",",
      paramLabel = "PATTERN",
      description = "Groups that it may grant. Repeatable.")
  private List<String> grants = new ArrayList<>();

  @Option(names = "--out", paramLabel = "DIR", description = "Write DIR/DEPUTY/. Default: here.")
  private Path out = Path.of("");

  @Mixin private final Passphrases.Current passphrase = new Passphrases.Current();
  @Mixin private final Passphrases.New deputys = new Passphrases.New();

  @Override
  public Integer call() throws IOException {
    Path record = WarrantFiles.ofDeputy(directory, deputy);
    Path home = out.resolve(deputy);
    try (OpenAuthority open = new OpenAuthority(directory, passphrase)) {
      Enrolment.requireVacant(home);
      Path draft = out.resolve("." + deputy + ".unfinished");
      open.recallIssued(spec.commandLine().getErr());
      if (Files.notExists(record)) {
        begin(open.ca(), draft, record, home);
      } else if (isDraftOf(record, draft)) {
        resume(WarrantFiles.load(record, open.ca().authority()), draft);
      } else {
        throw new IOException("there has been a deputy called " + deputy + ": choose another name");
      }
      open.ca().noteAppointed(WarrantFiles.load(record, open.ca().authority()));
      open.saveLedger();
      Files.move(draft, home, StandardCopyOption.ATOMIC_MOVE);
      DirectorySync.force(out.toAbsolutePath());
      spec.commandLine().getOut().println("appointed " + deputy + " in " + home);
    }
    return 0;
  }

  /**
   * Writing the record is what appoints the deputy. A failure before that changes nothing, and
   * after it the same command finishes the rest.
   */
  private void begin(CertificateAuthority ca, Path draft, Path record, Path home)
      throws IOException {
    if (!filesIn(home).isEmpty()) {
      throw new IOException(home + " is not empty: choose another --out");
    }
    CertificateAuthority appointed = ca.appoint(names, grants, Entropy.system());
    var lock = deputys.ifWanted();
    discard(draft);
    try {
      CredentialFiles.createCa(draft, appointed, lock);
      WarrantFiles.save(record, appointed.warrants());
    } finally {
      if (Files.notExists(record)) {
        discard(draft);
      }
    }
  }

  /** What the record says stands, so only the command that wrote it may report success. */
  private void resume(List<Warrant> given, Path draft) throws IOException {
    List<String> itsNames = given.stream().map(Warrant::name).toList();
    List<String> itsGrants = given.getFirst().grants();
    if (!Set.copyOf(itsNames).equals(Set.copyOf(names))
        || !Set.copyOf(itsGrants).equals(Set.copyOf(grants))) {
      throw new IOException(
          "%s was being appointed with `--groups '%s' %s`: finish that, or choose another name"
              .formatted(deputy, String.join(",", itsGrants), String.join(" ", itsNames)));
    }
    Optional<Passphrase> lock = deputys.ifWanted();
    if (lock.isPresent()) {
      CredentialFiles.relock(draft, CredentialFiles.loadCa(draft, lock::get), lock);
    }
  }

  private static boolean isDraftOf(Path record, Path draft) throws IOException {
    Path warrants = draft.resolve(WarrantFiles.OWN);
    return Files.exists(warrants) && Files.mismatch(warrants, record) < 0;
  }

  private static void discard(Path draft) throws IOException {
    for (Path file : filesIn(draft)) {
      Files.delete(file);
    }
    if (Files.exists(draft)) {
      Files.delete(draft);
    }
  }

  private static List<Path> filesIn(Path folder) throws IOException {
    try (Stream<Path> files =
        Files.isDirectory(folder) ? Files.list(folder) : Stream.of(folder).filter(Files::exists)) {
      return files.toList();
    }
  }
}
