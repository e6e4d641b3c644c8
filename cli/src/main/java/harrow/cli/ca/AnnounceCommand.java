package harrow.cli.ca;

import harrow.cli.front.NodeOption;
import harrow.cli.front.Watchdog;
import harrow.client.Client;
import harrow.client.Event;
import harrow.client.Status;
import harrow.crypto.CredentialFiles;
import harrow.crypto.Revocation;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "announce",
    header = "Hand a revocation to a node, from which it spreads.",
    description = {
      "Needs no authority: the file is signed, and is no secret.",
      "Says how many of the node's peers have taken it. Fails if one that was in touch has not,",
      "or if the node has peers and none has."
    },
    footerHeading = "%nExample:%n",
    footer = "  harrow ca announce ben.revocation")
@SuppressWarnings("NullAway.Init") // Picocli fills the fields.
final class AnnounceCommand implements Callable<Integer> {
  /** Little of the 5 s in which a revocation must take hold. */
  private static final int DISK_PATIENCE_MS = 1000;

  @Spec private CommandSpec spec;

  @Parameters(arity = "1..*", paramLabel = "FILE", description = "From `harrow ca revoke`.")
  private List<Path> files = new ArrayList<>();

  @Mixin private final NodeOption node = new NodeOption();

  /**
   * What the node knew.
   *
   * @param uncovered the generation of each name that it still sees with a valid credential
   * @param failures a sentence for each file that could not be read, or that the node objected to,
   *     and for peers that did not confirm
   */
  record Answer(Map<String, Integer> uncovered, List<String> failures) {}

  private record Statement(Path file, byte[] bytes) {
    String name() {
      return Revocation.nameIn(bytes).orElse("");
    }
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    Answer answer = announce(node.socket(), files, spec.commandLine().getOut());
    PrintWriter err = spec.commandLine().getErr();
    answer
        .uncovered()
        .forEach((name, generation) ->
            err.println("warning: unless it is meant to go on, " + notShutOut(name, generation)));
    if (!answer.failures().isEmpty()) {
      throw new IOException(String.join("; ", answer.failures()));
    }
    return 0;
  }

  private static String notShutOut(String name, int generation) {
    return "%s of generation %d is NOT shut out: run `harrow ca revoke CA_DIR %1$s`, and announce that"
        .formatted(name, generation);
  }

  static Answer announce(Path socket, List<Path> files, PrintWriter say)
      throws IOException, InterruptedException {
    AtomicReference<@Nullable String> objection = new AtomicReference<>();
    Watchdog.watch(socket, Duration.ZERO);
    try (Client client =
            NodeOption.connect(
                socket,
                event -> {
                  if (event instanceof Event.Problem(String reason)) {
                    objection.set(reason);
                  } else if (event instanceof Event.Disconnected) {
                    objection.set("the node stopped");
                  }
                });
        Bypass bypass = new Bypass(socket);
        Bypass ownBypass = new Bypass(socket)) {
      Status before = NodeOption.await(client.status());
      if (before.selfRevoked()) {
        throw new IOException(
            client.node() + " is itself revoked, and can tell nobody: announce at another node");
      }
      // One file that fails must not keep the others from the node.
      List<String> failures = new ArrayList<>();
      List<Statement> statements = new ArrayList<>();
      for (Path file : files) {
        try {
          statements.add(new Statement(file, CredentialFiles.loadRevocation(file)));
        } catch (IOException e) {
          failures.add(String.valueOf(e.getMessage()));
        }
      }
      // Peers hang up on a node once they have its own revocation, so that one goes last.
      List<Statement> own =
          statements.stream().filter(each -> each.name().equals(client.node())).toList();
      List<Statement> others = new ArrayList<>(statements);
      others.removeAll(own);
      int taken = 0;
      if (others.size() > 1) {
        // They are then handed over singly too, for the node's verdict on each.
        bypass.send(others.stream().map(Statement::bytes).toList());
      }
      Runnable ifSlow = () -> ownBypass.send(own.stream().map(Statement::bytes).toList());
      for (Statement statement : others) {
        taken += handOver(client, statement, ifSlow, objection, say, failures) ? 1 : 0;
      }
      // What the disk refused is in force all the same.
      if (taken > 0
          || !NodeOption.await(client.status()).revokedUpTo().equals(before.revokedUpTo())) {
        report(Spread.await(client, before), say, failures);
      }
      for (Statement statement : own) {
        if (!handOver(client, statement, () -> {}, objection, say, failures)) {
          continue;
        }
        if (NodeOption.await(client.status()).selfRevoked()) {
          failures.add(
              "no peer will confirm that to a revoked node: announce it at another node too");
        } else {
          report(Spread.await(client, before), say, failures);
        }
      }
      Map<String, Integer> uncovered = new LinkedHashMap<>();
      Status after = NodeOption.await(client.status());
      Map<String, Integer> reissued = after.reissued();
      for (Statement statement : statements) {
        String name = statement.name();
        if (reissued.containsKey(name)) {
          uncovered.put(name, reissued.get(name));
        } else if (before.revokedUpTo().get(name) instanceof Integer last
            && last.equals(after.revokedUpTo().get(name))) {
          say.println("%s knew already that %s is revoked".formatted(client.node(), name));
        }
      }
      return new Answer(uncovered, failures);
    }
  }

  private static boolean handOver(
      Client client,
      Statement statement,
      Runnable ifSlow,
      AtomicReference<@Nullable String> objection,
      PrintWriter say,
      List<String> failures)
      throws IOException, InterruptedException {
    client.revoke(statement.bytes());
    // A node answers in order, so any objection comes before the status.
    Future<Status> answer = client.status();
    try {
      answer.get(DISK_PATIENCE_MS, TimeUnit.MILLISECONDS);
    } catch (TimeoutException _) {
      say.println("waiting for " + client.node() + "'s disk to take " + statement.file());
      say.flush();
      ifSlow.run();
    } catch (ExecutionException _) {
      // It is reported below, in the node's words.
    }
    NodeOption.await(answer);
    String reason = objection.getAndSet(null);
    if (reason == null) {
      say.println(client.node() + " has taken " + statement.file());
    } else {
      failures.add(client.node() + " did not take " + statement.file() + ": " + reason);
    }
    return reason == null;
  }

  private static void report(Spread spread, PrintWriter say, List<String> failures) {
    say.println(spread.summary());
    spread.failure().ifPresent(failures::add);
  }
}
