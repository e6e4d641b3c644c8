package harrow.cli.lab;

import harrow.lab.hosts.Hosts;
import harrow.lab.hosts.HostsRun;
import harrow.lab.hosts.Supply;
import harrow.lab.plan.Plan;
import harrow.lab.real.NodeCommand;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code harrow lab run} that concern real processes. */
final class RealOptions {
  @Option(
      names = "--node-command",
      paramLabel = "COMMAND",
      description = "Run this shell command, with the same options, in place of 'harrow node'.")
  private @Nullable String nodeCommand;

  @Option(
      names = "--node-mb",
      paramLabel = "MB",
      description = "The memory that must be free for each node. Default: ${DEFAULT-VALUE}.")
  private int nodeMb = 150;

  @Option(
      names = "--hosts",
      paramLabel = "FILE",
      description = "For hosts: the machines, one name or IPv4 address to a line.")
  private @Nullable Path hosts;

  @Option(
      names = "--index",
      paramLabel = "N",
      description =
          "For hosts: this machine's line in that file, from 0. Machine 0 reports, or else 1.")
  private @Nullable Integer index;

  @Option(
      names = "--start",
      paramLabel = "SECONDS",
      description = "For hosts: when the nodes start, as 'date +%%s' gives it.")
  private @Nullable Long start;

  @Option(
      names = "--lead",
      paramLabel = "SECONDS",
      description = "For hosts: from the start until time 0. Default: ${DEFAULT-VALUE}.")
  private int lead = 120;

  @Option(
      names = "--network",
      paramLabel = "lab|given",
      description =
          "For hosts: delay and loss come from a delay line on each machine (the default), or"
              + " from the machines' own network.")
  private Supply network = Supply.LAB;

  @Option(
      names = "--port",
      paramLabel = "N",
      description =
          "For hosts: the lab's port; the nodes take the next. Default: ${DEFAULT-VALUE}.")
  private int port = 7400;

  NodeCommand nodeCommand() {
    return new NodeCommand(
        nodeCommand == null
            ? NodeCommand.harrow()
            : List.of("sh", "-c", "exec " + nodeCommand + " \"$@\"", "sh"),
        nodeMb);
  }

  HostsRun hostsRun(Plan plan, Consumer<String> progress) throws IOException {
    if (hosts == null || index == null || start == null) {
      throw new IllegalArgumentException("--on hosts needs --hosts, --index and --start");
    }
    HostsRun.Terms terms =
        new HostsRun.Terms(
            Hosts.read(plan, hosts, port),
            Instant.ofEpochSecond(start),
            Duration.ofSeconds(lead),
            network);
    return new HostsRun(terms, index, progress);
  }
}
