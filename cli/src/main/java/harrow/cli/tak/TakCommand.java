package harrow.cli.tak;

import harrow.cli.front.Lifetime;
import harrow.cli.front.LocalUsers;
import harrow.cli.front.NodeOption;
import harrow.cli.front.Serving;
import harrow.crypto.Names;
import harrow.node.Spool;
import harrow.node.settings.DefaultPaths;
import harrow.tak.Doorway;
import harrow.tak.Invitations;
import harrow.tak.TakServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** {@code harrow tak}. */
@Command(
    name = "tak",
    header = "Be the server of TAK clients, and share their map through a group.",
    description = {
      "On loopback it serves plain TCP to the users who may open the node's socket.",
      "On any other address it serves only TLS, and only to those who are invited.",
      "It refuses what is addressed to certain people, since every member could read it."
    },
    footerHeading = "%nExample:%n",
    footer = {
      "  harrow tak --group ops --listen 0.0.0.0:8089 &",
      "  harrow tak invite maria --group ops --address 192.168.1.11:8089 --out maria.zip"
    },
    subcommands = {InviteCommand.class, WithdrawCommand.class})
public final class TakCommand implements Callable<Integer> {
  private static final String USUAL_ADDRESS = "127.0.0.1:8087";

  @Option(
      names = "--group",
      paramLabel = "GROUP",
      scope = ScopeType.INHERIT,
      description = "The group that holds the map. Required.")
  private @Nullable String group;

  @Option(names = "--listen", paramLabel = "IP:PORT", description = "Default: ${DEFAULT-VALUE}.")
  private String listen = USUAL_ADDRESS;

  @Option(
      names = "--state",
      paramLabel = "DIR",
      scope = ScopeType.INHERIT,
      description =
          "Holds each group's invitations, their authority, and what the node has yet to save. Default: ~/.local/state/harrow-tak.")
  private Path state = DefaultPaths.stateHome().resolve("harrow-tak");

  @Option(
      names = "--keep",
      paramLabel = "TIME",
      converter = Lifetime.class,
      description = "Keep chat this long for those who are away. Default: 24h.")
  private Duration keep = Duration.ofHours(24);

  @Mixin private final NodeOption node = new NodeOption();

  @Override
  public Integer call() throws IOException, InterruptedException, GeneralSecurityException {
    InetSocketAddress address = Serving.address(listen, USUAL_ADDRESS);
    boolean isLocal = address.getAddress().isLoopbackAddress();
    LocalUsers users = new LocalUsers();
    Doorway doorway =
        isLocal
            ? Doorway.forUsers(users::admit)
            : Doorway.forInvited(invitations().tls(), invitations());
    Spool log = new Spool(System.err);
    try (TakServer server = new TakServer(group(), keep, log::println)) {
      Serving.awaitNode(
          () -> {
            Path socket = node.socket();
            users.judgeBy(socket);
            return server.join(socket, state.resolve(group()).resolve("unsaved"));
          },
          log);
      int port = server.listen(address, doorway);
      Runtime.getRuntime().addShutdownHook(new Thread(() -> finish(server, log), "termination"));
      log.println(
          "TAK is served on %s:%d%s"
              .formatted(
                  address.getHostString(),
                  port,
                  isLocal ? "" : " over TLS. Let each person in with `harrow tak invite`."));
      log.println("harrow tak: cannot go on: " + server.awaitFailure());
      finish(server, log);
      return 1;
    } finally {
      log.drain();
    }
  }

  private String group() {
    if (group == null) {
      throw new IllegalArgumentException("give --group, such as --group ops");
    }
    return Names.checkGroup(group);
  }

  /** Each group has its own, so that an invitation to one map opens no other. */
  Invitations invitations() {
    return new Invitations(state.resolve(group()));
  }

  private static void finish(TakServer server, Spool log) {
    try {
      server.finish();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    log.drain();
  }
}
