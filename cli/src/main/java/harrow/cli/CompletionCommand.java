package harrow.cli;

import picocli.AutoComplete;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code harrow completion}. Like help, it needs every verb to have been modelled. */
@Command(
    name = "completion",
    header = "Print a completion script for bash or zsh.",
    helpCommand = true,
    footerHeading = "%nExample:%n",
    footer = "  source <(harrow completion)")
final class CompletionCommand implements Runnable {
  @Spec private CommandSpec spec = CommandSpec.create();

  @Override
  public void run() {
    System.out.print(AutoComplete.bash("harrow", spec.root().commandLine()));
  }
}
