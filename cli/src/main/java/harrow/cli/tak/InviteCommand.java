package harrow.cli.tak;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ParentCommand;

/** {@code harrow tak invite}. */
@Command(
    name = "invite",
    header = "Write the package that a person's TAK client imports.",
    description =
        "Whoever has it reads and changes the whole map. It replaces that name's earlier one.")
final class InviteCommand implements Callable<Integer> {
  @ParentCommand private TakCommand tak = new TakCommand();

  @Parameters(paramLabel = "NAME", description = "The name by which it can be withdrawn.")
  private String name = "";

  @Option(
      names = "--address",
      paramLabel = "HOST:PORT",
      required = true,
      description = "The server, as the phone reaches it.")
  private String address = "";

  @Option(
      names = "--out",
      paramLabel = "FILE",
      required = true,
      description = "The zip file to write.")
  private Path out = Path.of("");

  @Override
  public Integer call() throws IOException, GeneralSecurityException {
    tak.invitations().invite(name, address, out);
    System.out.println(
        "Import " + out + " in the TAK client of " + name + ". It holds a secret key.");
    return 0;
  }
}
