package harrow.cli.web;

import harrow.cli.front.Lifetime;
import harrow.cli.front.LocalUsers;
import harrow.cli.front.NodeOption;
import harrow.cli.front.Serving;
import harrow.cli.front.TlsOptions;
import harrow.crypto.Names;
import harrow.node.Spool;
import harrow.node.settings.DefaultPaths;
import harrow.serving.Tls;
import harrow.web.Door;
import harrow.web.Page;
import harrow.web.http.Server;
import harrow.web.people.Invitations;
import harrow.web.people.OwnCertificate;
import harrow.web.people.PageAddress;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** {@code harrow web}. */
@Command(
    name = "web",
    header = "Serve a page on which people read and write from a browser or a phone.",
    description = {
      "On loopback it serves the users who may open the node's socket, and they speak as this node.",
      "On any other address, or with --tls-cert, it serves only TLS, and only to those who are invited. Given no certificate, it makes its own."
    },
    footerHeading = "%nExample:%n",
    footer = {"  harrow web --listen 0.0.0.0:7443 &", "  harrow web invite Maria"},
    subcommands = {InviteCommand.class, WithdrawCommand.class, PeopleCommand.class})
public final class WebCommand implements Callable<Integer> {
  /** Where the page is served unless told otherwise. */
  public static final String USUAL_ADDRESS = "127.0.0.1:7480";

  @Option(names = "--listen", paramLabel = "IP:PORT", description = "Default: ${DEFAULT-VALUE}.")
  private String listen = USUAL_ADDRESS;

  @Option(
      names = "--group",
      paramLabel = "GROUP",
      description = "Join and serve only this. May be repeated. Default: the node's groups.")
  List<String> groups = new ArrayList<>();

  @Option(
      names = "--state",
      paramLabel = "DIR",
      scope = ScopeType.INHERIT,
      description =
          "Holds the invitations and the certificate. Default: ~/.local/state/harrow-web.")
  Path state = DefaultPaths.stateHome().resolve("harrow-web");

  @Option(
      names = "--keep",
      paramLabel = "TIME",
      converter = Lifetime.class,
      description = "Keep what people type this long for those who are away. Default: 24h.")
  private Duration keep = Duration.ofHours(24);

  // It keeps typed lines off every disk. It is off because those who are away then never get them.
  // Turn it on where a stolen disk is worse than a missed order. See journal/web-page.md.
  @Option(
      names = "--no-keep",
      description = "Send lines plainly, to those in touch, and no photos.")
  private boolean noKeep;

  @Mixin private final TlsOptions tlsOptions = new TlsOptions();
  @Mixin private final NodeOption node = new NodeOption();

  @Override
  public Integer call() throws IOException, InterruptedException, GeneralSecurityException {
    InetSocketAddress address = Serving.address(listen, USUAL_ADDRESS);
    groups.forEach(Names::checkGroup);
    Spool log = new Spool(System.err);
    try (Server server = new Server(log::println)) {
      Optional<Tls> tls = tls(address, log);
      Door door = tls.isPresent() ? new Invitations(state)::holder : Door.OPEN;
      Page page =
          Serving.awaitNode(() -> Page.open(settings(door), server.thread(), log::println), log);
      LocalUsers users = new LocalUsers(page.socket());
      int port =
          server.listen(
              address,
              tls.map(given -> given::handler),
              page,
              served -> tls.isPresent() || users.admit(served));
      String url = PageAddress.of(address.getAddress(), port, tls.isPresent());
      if (tls.isPresent()) {
        PageAddress.save(state, url);
      }
      Runtime.getRuntime().addShutdownHook(new Thread(() -> finish(page, log), "termination"));
      log.println("The page is at " + url);
      tls.ifPresent(_ -> log.println("Let each person in with `harrow web invite NAME`."));
      server.await();
      return 1;
    } finally {
      log.drain();
    }
  }

  private Page.Settings settings(Door door) throws IOException {
    return new Page.Settings(node.socket(), groups, noKeep ? Duration.ZERO : keep, door);
  }

  private Optional<Tls> tls(InetSocketAddress address, Spool log)
      throws IOException, GeneralSecurityException {
    if (tlsOptions.areGiven() || address.getAddress().isLoopbackAddress()) {
      return tlsOptions.load(log::println);
    }
    Path own = OwnCertificate.in(state);
    Tls tls = TlsOptions.load(own, own, _ -> {});
    log.println(
        "Browsers will warn of this server's own certificate. Its SHA-256 fingerprint is "
            + OwnCertificate.fingerprint(own));
    return Optional.of(tls);
  }

  private static void finish(Page page, Spool log) {
    try {
      page.finish();
    } catch (IOException | InterruptedException e) {
      log.println("stopping without waiting for outcomes: " + e.getMessage());
    }
    log.drain();
  }
}
