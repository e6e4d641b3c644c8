package harrow.cli.ca;

import harrow.crypto.CertificateAuthority;
import harrow.crypto.CredentialFiles;
import harrow.crypto.Entropy;
import harrow.crypto.Identity;
import harrow.crypto.Names;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "issue",
    header = "Make keys and credentials for devices.",
    description = {
      "Each DIR/NAME/ holds a secret key: move it to its device, and give it to",
      "`harrow node --credentials`. To make the key on the device, see `request`."
    },
    footerHeading = "%nExample:%n",
    footer = "  harrow ca issue ca --groups 'ops-*' --groups medics --out keys ana ben")
@SuppressWarnings("NullAway.Init") // Picocli fills the fields.
final class IssueCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(index = "0", paramLabel = "CA_DIR", description = "From `harrow ca init`.")
  private Path directory;

  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "NAME",
      description = "One for each device.")
  private List<String> names = new ArrayList<>();

  @Mixin private final Enrolment enrolment = new Enrolment();
  @Mixin private final Passphrases.Current passphrase = new Passphrases.Current();

  @Override
  public Integer call() throws IOException {
    enrolment.check(spec.commandLine());
    Entropy entropy = Entropy.system();
    List<Identity> issued = new ArrayList<>();
    try (OpenAuthority open = new OpenAuthority(directory, passphrase)) {
      open.recallAll(spec.commandLine().getErr());
      for (String name : names) {
        Enrolment.requireVacant(enrolment.directoryOf(Names.checkNode(name)));
      }
      for (String name : new LinkedHashSet<>(names)) {
        Enrolment.warnIfEnrolled(open.ca(), name, spec.commandLine().getErr());
        Enrolment.warnOfItsStore(open.ca(), name, spec.commandLine().getErr());
        issued.add(open.ca().issueInLine(name, enrolment.grants(), entropy));
      }
      open.saveLedger();
      open.saveIssued();
      handOut(open.ca(), issued);
    }
    for (Identity each : issued) {
      spec.commandLine()
          .getOut()
          .println("issued " + each.name() + " in " + enrolment.directoryOf(each.name()));
    }
    return 0;
  }

  /**
   * The keys come last, so that after a kill a directory is either whole or free. After a failure
   * it takes back those that it has written, which would stop the next try.
   */
  private void handOut(CertificateAuthority ca, List<Identity> issued) throws IOException {
    for (Identity identity : issued) {
      CredentialFiles.savePublicFiles(enrolment.directoryOf(identity.name()), identity);
    }
    enrolment.preload(ca, issued.stream().map(Identity::name).toList());
    List<Path> keys = new ArrayList<>();
    try {
      for (Identity identity : issued) {
        Path out = enrolment.directoryOf(identity.name());
        CredentialFiles.saveKeyOf(out, identity);
        keys.add(out.resolve(CredentialFiles.DEVICE_KEY));
      }
    } catch (IOException e) {
      for (Path key : keys) {
        var _ = key.toFile().delete();
      }
      throw e;
    }
  }
}
