package harrow.cli.web;

import harrow.web.people.Invitations;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ParentCommand;

/** {@code harrow web withdraw}. */
@Command(
    name = "withdraw",
    header = "Void a person's token.",
    description = "They can send no more, and their open pages close within a second.")
final class WithdrawCommand implements Callable<Integer> {
  @ParentCommand private WebCommand web = new WebCommand();

  @Parameters(paramLabel = "NAME", description = "As `harrow web people` lists it.")
  private String name = "";

  @Override
  public Integer call() throws IOException {
    new Invitations(web.state).withdraw(name);
    System.out.println(name.strip() + " can no longer use the page.");
    return 0;
  }
}
