package harrow.cli.ca;

import harrow.cli.front.NodeOption;
import harrow.client.Client;
import harrow.client.Event;
import harrow.crypto.CredentialFiles;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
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
    description = "Needs no authority: the file is signed, and is no secret.",
    footerHeading = "%nExample:%n",
    footer = "  harrow ca announce ben.revocation")
@SuppressWarnings("NullAway.Init") // Picocli fills the fields.
final class AnnounceCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(arity = "1..*", paramLabel = "FILE", description = "From `harrow ca revoke`.")
  private List<Path> files = new ArrayList<>();

  @Mixin private final NodeOption node = new NodeOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    announce(node.socket(), files, spec.commandLine().getOut());
    return 0;
  }

  static void announce(Path socket, List<Path> files, PrintWriter say)
      throws IOException, InterruptedException {
    AtomicReference<String> objection = new AtomicReference<>();
    try (Client client =
        Client.connect(
            socket,
            event -> {
              if (event instanceof Event.Problem(String reason)) {
                objection.set(reason);
              } else if (event instanceof Event.Disconnected) {
                objection.set("the node stopped");
              }
            })) {
      for (Path file : files) {
        client.revoke(CredentialFiles.loadRevocation(file));
        // A node answers in order, so any objection comes before the status.
        NodeOption.await(client.status());
        if (objection.get() != null) {
          throw new IOException(client.node() + " did not take " + file + ": " + objection.get());
        }
        say.println(client.node() + " has taken " + file + ", and passes it on");
      }
    }
  }
}
