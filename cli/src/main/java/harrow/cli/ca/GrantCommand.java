package harrow.cli.ca;

import harrow.crypto.Credential;
import harrow.crypto.CredentialFiles;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "grant",
    header = "Let an enrolled device join more groups.",
    description = {
      "Replaces the credential with a wider one for the same key. The file is no secret.",
      "Once it is back on the device, `harrow reload` gives it to the running node."
    },
    footerHeading = "%nExamples:%n",
    footer = {
      "  harrow ca grant ca --groups medics keys/ana",
      "  harrow ca grant north --groups ops-river /media/stick/credential"
    })
@SuppressWarnings("NullAway.Init") // Picocli fills the fields.
final class GrantCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(index = "0", paramLabel = "CA_DIR", description = "An authority, or a deputy.")
  private Path directory;

  @Parameters(
      index = "1",
      paramLabel = "CREDENTIAL",
      description = "A device's credential, or the directory that holds it.")
  private Path path;

  @Option(
      names = "--groups",
      required = true,
      split = ",",
      paramLabel = "PATTERN",
      description = "Groups to add; * and ? are wildcards. Repeatable.")
  private List<String> grants = new ArrayList<>();

  @Mixin private final Passphrases.Current passphrase = new Passphrases.Current();

  @Override
  public Integer call() throws IOException {
    Path file = Files.isDirectory(path) ? path.resolve(CredentialFiles.CREDENTIAL) : path;
    PrintWriter say = spec.commandLine().getOut();
    PrintWriter err = spec.commandLine().getErr();
    try (OpenAuthority open = new OpenAuthority(directory, passphrase)) {
      open.recallIssued(err);
      Credential held = CredentialFiles.loadCredential(file, open.ca().authority());
      Credential wider = open.ca().widen(held, grants);
      if (wider.equals(held)) {
        say.println(held.name() + " is granted that already");
        return 0;
      }
      if (wider.generation() > held.generation() + 1) {
        err.println(
            "warning: that was not the latest credential of %s, and now outranks it"
                .formatted(held.name()));
      }
      open.saveLedger();
      open.saveIssued();
      CredentialFiles.replaceCredential(file, wider);
      say.println(wider.name() + " may now join " + String.join(", ", wider.grants()));
      say.println(
          "put %s beside its device.key, under the name `%s`, and run `harrow reload` there"
              .formatted(file, CredentialFiles.CREDENTIAL));
    }
    return 0;
  }
}
