package harrow.cli.ca;

import harrow.crypto.CertificateAuthority;
import harrow.crypto.Credential;
import harrow.crypto.CredentialFiles;
import harrow.crypto.KeyRequest;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "sign",
    header = "Enrol a key that was made on its device.",
    description = {
      "Writes credential, pass, authority and peers in DIR/NAME/. None is secret. First",
      "check with `harrow ca show REQUEST` that its fingerprint is the device's."
    },
    footerHeading = "%nExample:%n",
    footer = "  harrow ca sign ca --groups medics --out signed /media/stick/request")
@SuppressWarnings("NullAway.Init") // Picocli fills the fields.
final class SignCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(index = "0", paramLabel = "CA_DIR", description = "From `harrow ca init`.")
  private Path directory;

  @Parameters(index = "1", paramLabel = "REQUEST", description = "From `harrow ca request`.")
  private Path file;

  @Mixin private final Enrolment enrolment = new Enrolment();
  @Mixin private final Passphrases.Current passphrase = new Passphrases.Current();

  @Override
  public Integer call() throws IOException {
    enrolment.check(spec.commandLine());
    KeyRequest request = CredentialFiles.loadRequest(file);
    Path out = enrolment.directoryOf(request.name());
    try (OpenAuthority open = new OpenAuthority(directory, passphrase)) {
      CertificateAuthority ca = open.ca();
      open.recallIssued(spec.commandLine().getErr());
      Enrolment.consult(ca, file.resolveSibling(""), request.name());
      Enrolment.consult(ca, out, request.name());
      boolean wasEnrolled = !ca.isFree(request.name());
      Credential credential = ca.sign(request, enrolment.grants());
      Enrolment.requireOwn(out, credential);
      open.saveLedger();
      open.saveIssued();
      Enrolment.savePublicFiles(ca, out, credential);
      enrolment.preload(ca, List.of(request.name()));
      if (wasEnrolled) {
        Enrolment.warnOfEarlierCredential(request.name(), spec.commandLine().getErr());
      }
    }
    PrintWriter say = spec.commandLine().getOut();
    say.println(
        "signed the key of " + request.name() + ", with fingerprint " + request.fingerprint());
    say.println("carry the files in " + out + " to the device, and put them beside its device.key");
    return 0;
  }
}
