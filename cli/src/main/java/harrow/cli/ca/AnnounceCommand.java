package harrow.cli.ca;

import harrow.cli.front.NodeOption;
import harrow.client.Client;
import harrow.client.Event;
import harrow.client.Status;
import harrow.crypto.CredentialFiles;
import harrow.crypto.Revocation;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicReference;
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
      "Says how many of the node's peers have taken it within three seconds."
    },
    footerHeading = "%nExample:%n",
    footer = "  harrow ca announce ben.revocation")
@SuppressWarnings("NullAway.Init") // Picocli fills the fields.
final class AnnounceCommand implements Callable<Integer> {
  /** Three seconds in all: a handshake and an exchange of revocations on the longest path. */
  private static final int LOOKS = 30;

  private static final int LOOK_GAP_MS = 100;

  @Spec private CommandSpec spec;

  @Parameters(arity = "1..*", paramLabel = "FILE", description = "From `harrow ca revoke`.")
  private List<Path> files = new ArrayList<>();

  @Mixin private final NodeOption node = new NodeOption();

  /**
   * What the node knew.
   *
   * @param voidBefore for each name, the last generation that it had as revoked already
   * @param uncovered a sentence for each name that it still sees with a valid credential
   */
  record Answer(Map<String, Integer> voidBefore, List<String> uncovered) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    for (String uncovered :
        announce(node.socket(), files, spec.commandLine().getOut()).uncovered()) {
      spec.commandLine().getErr().println("warning: unless it is the replacement, " + uncovered);
    }
    return 0;
  }

  static Answer announce(Path socket, List<Path> files, PrintWriter say)
      throws IOException, InterruptedException {
    AtomicReference<String> objection = new AtomicReference<>();
    try (Client client =
        NodeOption.connect(
            socket,
            event -> {
              if (event instanceof Event.Problem(String reason)) {
                objection.set(reason);
              } else if (event instanceof Event.Disconnected) {
                objection.set("the node stopped");
              }
            })) {
      Status before = NodeOption.await(client.status());
      if (before.selfRevoked()) {
        throw new IOException(
            client.node() + " is itself revoked, and can tell nobody: announce at another node");
      }
      // Peers hang up on a node once they have its own revocation, so that one goes last.
      List<Path> own = new ArrayList<>();
      for (Path file : files) {
        if (nameIn(file).equals(client.node())) {
          own.add(file);
        } else {
          handOver(client, file, objection, say);
        }
      }
      if (own.size() < files.size()) {
        say.println(spread(client));
      }
      for (Path file : own) {
        handOver(client, file, objection, say);
        say.println(
            NodeOption.await(client.status()).selfRevoked()
                ? "no peer will confirm that to a revoked node: announce it at another node too"
                : spread(client));
      }
      List<String> uncovered = new ArrayList<>();
      Status after = NodeOption.await(client.status());
      Map<String, Integer> reissued = after.reissued();
      for (Path file : files) {
        String name = nameIn(file);
        if (reissued.containsKey(name)) {
          uncovered.add(
              "%s of generation %d is NOT shut out: run `harrow ca revoke CA_DIR %1$s --generation %2$d`"
                  .formatted(name, reissued.get(name)));
        } else if (before.revokedUpTo().get(name) instanceof Integer last
            && last.equals(after.revokedUpTo().get(name))) {
          say.println(
              "%s knew already that %s is revoked up to generation %d: a replacement that was issued since stays valid"
                  .formatted(client.node(), name, last));
        }
      }
      return new Answer(before.revokedUpTo(), uncovered);
    }
  }

  private static void handOver(
      Client client, Path file, AtomicReference<String> objection, PrintWriter say)
      throws IOException, InterruptedException {
    client.revoke(CredentialFiles.loadRevocation(file));
    // A node answers in order, so any objection comes before the status.
    NodeOption.await(client.status());
    if (objection.get() != null) {
      throw new IOException(client.node() + " did not take " + file + ": " + objection.get());
    }
    say.println(client.node() + " has taken " + file);
  }

  private static String nameIn(Path file) throws IOException {
    return Revocation.nameIn(CredentialFiles.loadRevocation(file)).orElse("");
  }

  /** Waits until every peer has confirmed, or until those that can have had the time. */
  private static String spread(Client client) throws IOException, InterruptedException {
    Status status = NodeOption.await(client.status());
    for (int look = 0; look < LOOKS && awaitsPeers(status); look++) {
      Thread.sleep(LOOK_GAP_MS);
      status = NodeOption.await(client.status());
    }
    int count = status.informed().size();
    return count == 0
        ? "no peer has taken it. %s will hand it to those it meets; announce it at another node too"
            .formatted(status.node())
        : count + (count == 1 ? " peer has" : " peers have") + " taken it from " + status.node();
  }

  private static boolean awaitsPeers(Status status) {
    return status.peers().stream()
        .anyMatch(
            peer -> !peer.reach().equals("revoked") && !status.informed().contains(peer.name()));
  }
}
