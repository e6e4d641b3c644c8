package harrow.cli.ca;

import harrow.crypto.CredentialFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "passphrase",
    header = "Set, change or remove the passphrase of an authority's or a deputy's key.",
    description =
        "A forgotten one cannot be recovered. Earlier copies of the key stay as they were.",
    footerHeading = "%nExample:%n",
    footer = "  harrow ca passphrase ca")
@SuppressWarnings("NullAway.Init") // Picocli fills the fields.
final class PassphraseCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(paramLabel = "CA_DIR", description = "From `harrow ca init` or `appoint`.")
  private Path directory;

  @Option(names = "--remove", description = "Leave the key without one.")
  private boolean remove;

  @Mixin private final Passphrases.Current current = new Passphrases.Current();
  @Mixin private final Passphrases.New next = new Passphrases.New();

  @Override
  public Integer call() throws IOException {
    if (remove && next.isWanted()) {
      throw new ParameterException(spec.commandLine(), "--remove takes no new passphrase");
    }
    try (OpenAuthority open = new OpenAuthority(directory, current)) {
      CredentialFiles.relock(
          directory, open.ca(), remove ? Optional.empty() : Optional.of(next.ask()));
    }
    String state =
        remove ? "has no passphrase" : "is locked; earlier copies of it are as they were";
    spec.commandLine().getOut().println("the key in " + directory + " " + state);
    return 0;
  }
}
