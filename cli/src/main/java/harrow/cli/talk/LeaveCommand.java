package harrow.cli.talk;

import harrow.cli.front.NodeOption;
import harrow.cli.front.Words;
import harrow.client.Client;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code harrow leave}. */
@Command(
    name = "leave",
    header = "End this device's belonging to a group.",
    description = {
      "Until then the others name it as missing whenever it is away. Its clients are",
      "put out of the group. It belongs again when a client next joins, or when the",
      "group is newly put into the node's --group or its configuration.",
      "Exits 0 once a member has noted it, and 1 if none has yet."
    },
    footerHeading = "%nExample:%n",
    footer = "  harrow leave ops")
public final class LeaveCommand implements Callable<Integer> {
  /** Two round trips by satellite, for the peers that the node is talking to already. */
  private static final Duration DIRECT = Duration.ofMillis(1500);

  private static final Duration BETWEEN_ASKS = Duration.ofMillis(250);

  @Parameters(index = "0", paramLabel = "GROUP", description = "The group to leave.")
  private String group = "";

  @Option(
      names = "--wait",
      paramLabel = "SECONDS",
      description = "Look for a member for this long. Default: 15.")
  private double waitS = 15;

  @Mixin private final NodeOption node = new NodeOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (!(waitS >= 0)) {
      throw new IllegalArgumentException("--wait starts at 0");
    }
    List<String> noted;
    try (Client client = node.connect(_ -> {})) {
      noted = resign(client);
    }
    if (noted.isEmpty()) {
      System.err.println(
          "left "
              + group
              + ", but no member has heard of it: they miss this device until its node meets one."
              + " If the node is restarted first, see that `harrow status` does not say overruled");
      return 1;
    }
    System.out.println("left " + group + ", as noted by " + Words.list(noted));
    return 0;
  }

  private List<String> resign(Client client) throws IOException, InterruptedException {
    long startNs = System.nanoTime();
    while (true) {
      List<String> noted = NodeOption.await(client.resign(group));
      Duration waited = Duration.ofNanos(System.nanoTime() - startNs);
      if (!noted.isEmpty() || waited.toMillis() >= waitS * 1000) {
        return noted;
      }
      if (waited.compareTo(DIRECT) >= 0) {
        // None of its peers is a member, and a visit finds those who are.
        var _ = client.visit(group);
      }
      Thread.sleep(BETWEEN_ASKS);
    }
  }
}
