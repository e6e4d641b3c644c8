package harrow.cli.ca;

import harrow.crypto.Credential;
import harrow.crypto.CredentialFiles;
import harrow.crypto.Inheritance;
import harrow.crypto.KeyRequest;
import harrow.crypto.Pass;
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
    // The request chooses the name, and so the directory: it must not spoil another device's.
    if (CredentialFiles.holdsAnotherKey(out, request)) {
      throw new IOException(out + " holds another key: choose another --out");
    }
    try (OpenAuthority open = new OpenAuthority(directory, passphrase)) {
      open.recallAll(spec.commandLine().getErr());
      Enrolment.warnIfEnrolled(open.ca(), request.name(), spec.commandLine().getErr());
      Enrolment.warnOfItsStore(open.ca(), request.name(), spec.commandLine().getErr());
      Inheritance inheritance = open.ca().inheritanceOf(request.name());
      Credential credential = open.ca().sign(request, enrolment.grants());
      open.saveLedger();
      open.saveIssued();
      CredentialFiles.saveCredential(out, credential, open.ca().authority());
      inheritance.save(out, credential);
      if (open.ca().passFor(request, credential).orElse(null) instanceof Pass pass) {
        pass.save(out);
      }
      enrolment.preload(open.ca(), List.of(request.name()));
    }
    PrintWriter say = spec.commandLine().getOut();
    say.println(
        "signed the key of " + request.name() + ", with fingerprint " + request.fingerprint());
    say.println("carry the files in " + out + " to the device, and put them beside its device.key");
    return 0;
  }
}
