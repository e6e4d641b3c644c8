package harrow.cli.tak;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ParentCommand;

/** {@code harrow tak withdraw}. */
@Command(
    name = "withdraw",
    header = "Void a person's package.",
    description = "Their connections close within two seconds.")
final class WithdrawCommand implements Callable<Integer> {
  @ParentCommand private TakCommand tak = new TakCommand();

  @Parameters(paramLabel = "NAME", description = "As it was invited.")
  private String name = "";

  @Override
  public Integer call() throws IOException {
    tak.invitations().withdraw(name);
    System.out.println(name + " can no longer connect.");
    return 0;
  }
}
