package harrow.cli.talk;

import harrow.cli.front.Ink;
import harrow.cli.front.Json;
import harrow.cli.front.KeptWords;
import harrow.cli.front.NodeOption;
import harrow.client.Client;
import harrow.client.KeptEvent;
import harrow.client.KeptMessage;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code harrow log}. */
@Command(
    name = "log",
    header = "Print the kept messages that this node holds.",
    description =
        "They are in the order of their authors' clocks, whichever side of a split they were sent on. A warning on standard error names the authors of any that it lacks.",
    footerHeading = "%nExamples:%n",
    footer = {"  harrow log ops", "  harrow log ops --json | jq -r 'select(.late).id'"})
public final class LogCommand implements Callable<Integer> {
  @Parameters(paramLabel = "GROUP", description = "The group that they were sent to.")
  private String group = "";

  @Option(names = "--json", description = "Print each as a line of JSON.")
  private boolean json;

  @Mixin private final NodeOption node = new NodeOption();

  private boolean any;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (Client client = node.connect(_ -> {})) {
      NodeOption.await(client.keeping().log(group, this::print, LogCommand::warn));
    }
    if (!any && !json) {
      System.err.println("harrow log: this node holds no kept messages of " + group);
    }
    return 0;
  }

  private static void warn(KeptEvent.Expired gap) {
    KeptWords.warning(gap).ifPresent(words -> System.err.println("harrow log: " + words));
  }

  private void print(KeptMessage message) {
    any = true;
    if (json) {
      Json.print(KeptWords.json(message));
      return;
    }
    String late =
        message.late() ? Ink.WARN.on(" (came " + KeptWords.time(message.received()) + ")") : "";
    System.out.println(
        Ink.FAINT.on(KeptWords.time(message.sent()))
            + " "
            + Ink.BOLD.on(KeptWords.sender(message))
            + " "
            + KeptWords.body(message)
            + late
            + (message.freshFor().isZero() ? Ink.WARN.on(" (may have expired)") : "")
            + (message.file().isPresent() ? "" : Ink.FAINT.on("  " + message.id())));
  }
}
