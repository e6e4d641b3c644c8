package harrow.cli.inspect;

import harrow.cli.front.Json;
import harrow.cli.front.NodeOption;
import harrow.cli.front.Screen;
import harrow.client.Client;
import harrow.client.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code harrow status}. */
@Command(
    name = "status",
    header = "Show who can hear this node.",
    description = "Members that show the same key for a group are on the same side of any split.",
    footerHeading = "%nExamples:%n",
    footer = {
      "  harrow status",
      "  harrow status --watch",
      "  harrow status --json | jq '.groups[].missing'"
    })
public final class StatusCommand implements Callable<Integer> {
  private static final Duration REFRESH = Duration.ofMillis(500);

  /** Others put a node out that is silent for about so long. */
  private static final Duration STALE = Duration.ofSeconds(2);

  @Option(names = "--watch", description = "Keep it up to date until Ctrl-C.")
  private boolean watch;

  @Option(names = "--all", description = "List every member and peer, however many.")
  private boolean all;

  @Option(names = "--json", description = "Print it as a line of JSON, with the counters.")
  private boolean json;

  @Option(names = "--socket-path", description = "Print only where the node's socket is.")
  private boolean socketPath;

  @Mixin private final NodeOption node = new NodeOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (Client client = watch ? node.attach(_ -> {}) : node.connect(_ -> {})) {
      if (socketPath) {
        System.out.println(node.socket());
      } else if (watch) {
        watch(client);
      } else {
        System.out.println(render(NodeOption.await(client.status())));
      }
    }
    return 0;
  }

  private void watch(Client client) throws InterruptedException {
    Screen screen = new Screen(json);
    Future<Status> asked = client.status();
    while (!System.out.checkError()) {
      screen.show(pageOf(asked));
      Thread.sleep(REFRESH);
      asked = asked.isDone() ? client.status() : asked;
    }
  }

  private String pageOf(Future<Status> asked) throws InterruptedException {
    try {
      return render(asked.get(STALE.toMillis(), TimeUnit.MILLISECONDS));
    } catch (ExecutionException _) {
      return trouble("is not running");
    } catch (TimeoutException _) {
      return trouble("is not answering");
    }
  }

  private String trouble(String what) {
    return json ? "{\"error\":\"the node " + what + "\"}" : "The node " + what + ".";
  }

  private String render(Status status) {
    return json
        ? Json.line(Json.of(status))
        : String.join("\n", new StatusPage(status, all).lines());
  }
}
