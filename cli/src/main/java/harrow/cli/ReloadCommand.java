package harrow.cli;

import harrow.cli.front.NodeOption;
import harrow.cli.front.Words;
import harrow.client.Client;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code harrow reload}. */
@Command(
    name = "reload",
    header = "Have the running node take a wider credential, and added groups.",
    description = {
      "The node reads its credential again, as `harrow ca grant` has rewritten it.",
      "It joins the groups that its settings file now names, and says what needs a restart.",
      "Its clients and the groups that it is in notice nothing."
    })
final class ReloadCommand implements Callable<Integer> {
  @Mixin private final NodeOption node = new NodeOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (Client client = node.connect(_ -> {})) {
      List<String> grants = NodeOption.await(client.reload());
      System.out.println(
          client.node()
              + " may join "
              + (grants.isEmpty() ? "no group" : String.join(", ", grants)));
      NodeOption.await(client.status()).troubles().stream()
          .filter(trouble -> trouble.cause().equals("settings"))
          .forEach(trouble -> System.err.println("warning: " + Words.plain(trouble.text())));
    }
    return 0;
  }
}
