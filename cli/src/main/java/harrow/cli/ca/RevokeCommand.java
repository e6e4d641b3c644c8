package harrow.cli.ca;

import harrow.crypto.Authority;
import harrow.crypto.CertificateAuthority;
import harrow.crypto.CredentialFiles;
import harrow.crypto.Revocation;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "revoke",
    header = "Shut out a lost or stolen device.",
    description = {
      "Writes DIR/NAME.revocation, which voids the name for ever.",
      "It takes effect once any one node is given it, by --socket or by `announce`.",
      "A replacement needs a new name, such as ben-2."
    },
    footerHeading = "%nExamples:%n",
    footer = {
      "  harrow ca revoke ca ben",
      "  harrow ca revoke ca ben --socket /run/harrow/harrow.sock",
      "  harrow ca revoke ca --deputy north",
      "  harrow ca revoke ca --deputy north --keep ana keys/north-01 --rest-lost"
    })
@SuppressWarnings("NullAway.Init") // Picocli fills the fields.
final class RevokeCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(index = "0", paramLabel = "CA_DIR", description = "From `harrow ca init`.")
  private Path directory;

  @Parameters(index = "1..*", paramLabel = "NAME", description = "The devices to revoke.")
  private List<String> names = new ArrayList<>();

  @Option(
      names = "--credential",
      paramLabel = "FILE",
      description = "Revoke by credential, for when CA_DIR is an old copy that never saw it.")
  private List<Path> credentials = new ArrayList<>();

  @Option(
      names = "--unlisted",
      description = "Revoke NAME although CA_DIR is an old copy that has never heard of it.")
  private boolean unlisted;

  /** Earlier versions needed it, and it now means just {@code --unlisted}. */
  @Option(names = "--generation", hidden = true)
  private @Nullable Integer generation;

  @Mixin private final DeputyEnd deputyEnd = new DeputyEnd();

  @Option(names = "--out", paramLabel = "DIR", description = "Where to write. Default: here.")
  private Path out = Path.of("");

  @Option(names = "--socket", paramLabel = "PATH", description = "Also hand it to this node.")
  private @Nullable Path socket;

  @Mixin private final Passphrases.Current passphrase = new Passphrases.Current();

  @Override
  public Integer call() throws IOException, InterruptedException {
    deputyEnd.check(spec.commandLine());
    if (names.isEmpty() && credentials.isEmpty() && !deputyEnd.isWanted()) {
      throw new ParameterException(spec.commandLine(), "name a device to revoke");
    }
    PrintWriter say = spec.commandLine().getOut();
    List<Path> files = revoke();
    if (socket == null) {
      say.println("no node knows yet: give it to any one with `harrow ca announce`");
      return 0;
    }
    List<String> failures = AnnounceCommand.announce(socket, files, say).failures();
    if (!failures.isEmpty()) {
      throw new IOException(String.join("; ", failures));
    }
    return 0;
  }

  /** Returns the files to announce. */
  private List<Path> revoke() throws IOException {
    try (OpenAuthority open = new OpenAuthority(directory, passphrase)) {
      CertificateAuthority ca = open.ca();
      Map<String, Revocation> revoked = new LinkedHashMap<>();
      for (String name : names) {
        revoked.put(name, revokeByName(ca, name));
      }
      for (Path file : credentials) {
        Revocation revocation = ca.revoke(CredentialFiles.loadCredential(file, ca.authority()));
        revoked.put(revocation.name(), revocation);
      }
      open.recallIssued(spec.commandLine().getErr());
      List<Revocation> ends = deputyEnd.sign(ca, directory, out);
      ends.forEach(each -> revoked.put(each.name(), each));
      open.saveLedger();
      deputyEnd.handOut(open, out, spec.commandLine().getOut());
      List<Path> files = new ArrayList<>();
      for (Revocation revocation : revoked.values()) {
        files.addAll(write(revocation, ca.authority()));
      }
      deputyEnd.markEnded(directory);
      deputyEnd.warnOfEarlierDeputies(ca, spec.commandLine().getErr());
      return files;
    }
  }

  private Revocation revokeByName(CertificateAuthority ca, String name) {
    if (!unlisted && generation == null) {
      return ca.revoke(name);
    }
    if (!ca.ledger().containsKey(name)) {
      spec.commandLine()
          .getErr()
          .println("warning: this authority has issued nothing to '" + name + "': check the name");
    }
    return ca.revokeUnchecked(name);
  }

  /**
   * The file that is there may not have been announced yet, so it gives way only to one that does
   * all that it does. Returns the files that count.
   */
  private List<Path> write(Revocation revocation, Authority authority) throws IOException {
    PrintWriter say = spec.commandLine().getOut();
    Path usual = out.resolve(revocation.name() + ".revocation");
    Revocation there =
        CredentialFiles.findRevocation(usual, authority)
            .filter(it -> it.name().equals(revocation.name()) && !it.equals(revocation))
            .orElse(null);
    if (there != null && there.outdates(revocation)) {
      say.println("kept " + usual + ", which voids that and more");
      return List.of(usual);
    }
    boolean needsBoth = there != null && !revocation.outdates(there);
    Path file =
        needsBoth
            ? out.resolve(revocation.name() + "+" + revocation.generation() + ".revocation")
            : usual;
    CredentialFiles.saveRevocation(file, revocation);
    say.println("wrote " + file + (needsBoth ? ", and kept " + usual + ": announce both" : ""));
    return needsBoth ? List.of(usual, file) : List.of(file);
  }
}
