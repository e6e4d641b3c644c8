package harrow.cli;

import harrow.cli.front.NodeOption;
import harrow.client.Client;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code harrow reload}. */
@Command(
    name = "reload",
    header = "Have the running node take a wider credential.",
    description = {
      "The node reads its credential again, as `harrow ca grant` has rewritten it.",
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
    }
    return 0;
  }
}
