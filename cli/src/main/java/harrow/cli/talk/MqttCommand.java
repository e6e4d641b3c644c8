package harrow.cli.talk;

import harrow.bridge.Access;
import harrow.bridge.Bridge;
import harrow.bridge.LocalTopics;
import harrow.bridge.Passwords;
import harrow.bridge.StatePlace;
import harrow.cli.front.Lifetime;
import harrow.cli.front.LocalUsers;
import harrow.cli.front.NodeOption;
import harrow.cli.front.Serving;
import harrow.cli.front.TlsOptions;
import harrow.crypto.SavedText;
import harrow.node.Spool;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import sun.misc.Signal;

/** {@code harrow mqtt}. */
@Command(
    name = "mqtt",
    header = "Let MQTT 3.1.1 and 5 clients use the groups.",
    description = {
      "The first topic level is the group. A QoS 1 PUBACK means confirmed.",
      "Each group's members are published at $harrow/views/GROUP.",
      "It waits for its node. SIGHUP reloads the passwords and the certificate."
    },
    footerHeading = "%nExample:%n",
    footer = {
      "  harrow mqtt --group sensors &",
      "  mosquitto_sub -t 'sensors/#' -v &",
      "  mosquitto_pub -t sensors/river/level -m 4.2 -q 1"
    })
public final class MqttCommand implements Callable<Integer> {
  @Option(
      names = "--listen",
      paramLabel = "IP:PORT",
      description = "Default: ${DEFAULT-VALUE}. Whoever gets in speaks as this node.")
  private String listen = "127.0.0.1:1883";

  @Option(
      names = "--password-file",
      paramLabel = "FILE",
      description = "Let in only these: lines of USER:PASSWORD, plain or from mosquitto_passwd.")
  private @Nullable Path passwordFile;

  // Off by default: beyond loopback it opens every granted group to whoever reaches the port. It
  // lets in devices that cannot give a password. Turn it on only where the network itself keeps
  // strangers out. See journal/bugs/B46-any-password.md.
  @Option(
      names = "--allow-anonymous",
      description = "Let anyone in without a password: other users, and other machines too.")
  private boolean anonymous;

  @Option(
      names = "--group",
      paramLabel = "GROUP",
      description = "Join now, rather than when a client first uses it. May be repeated.")
  private List<String> groups = new ArrayList<>();

  @Option(
      names = "--local",
      paramLabel = "FILTER",
      description = "Keep these topics at this bridge, out of any group. May be repeated.")
  private List<String> local = new ArrayList<>();

  // Off by default: it puts queued messages on a disk unencrypted, as nothing else in Harrow does.
  // With it a stored session keeps its plain messages too across a restart of the bridge. Turn it
  // on where that disk is encrypted or guarded. See journal/last-wrong-answers.md.
  @Option(
      names = "--state",
      paramLabel = "DIR",
      description = "Keep stored sessions here with all their messages, unencrypted.")
  private @Nullable Path state;

  // Off by default: each publication is then written to every member's disk, and may arrive long
  // after it was true. It gains that a bridge which was cut off misses none. Turn it on for alarms
  // and orders, and not for frequent readings. See journal/kept-messages.md.
  @Option(
      names = "--keep",
      paramLabel = "TIME",
      converter = Lifetime.class,
      description = "Keep publications of QoS 1 for devices that are away, for a time such as 24h.")
  private @Nullable Duration keep;

  @Mixin private final TlsOptions tls = new TlsOptions();
  @Mixin private final NodeOption node = new NodeOption();

  private final LocalUsers users = new LocalUsers();

  @Override
  public Integer call() throws IOException, InterruptedException {
    InetSocketAddress address = Serving.address(listen, "127.0.0.1:1883");
    Spool log = new Spool(System.err);
    Access access = access(address, log);
    if (access.passwords().admitNobody()) {
      throw new IOException(passwordFile + " has no USER:PASSWORD line, so nobody could connect");
    }
    LocalTopics topics = new LocalTopics(local);
    CompletableFuture<Bridge> started = new CompletableFuture<>();
    Signal.handle(
        new Signal("HUP"),
        _ -> {
          var _ = started.thenAccept(bridge -> reload(bridge, address, log));
        });
    try (Bridge bridge = open(address, access, topics, log)) {
      Runtime.getRuntime().addShutdownHook(new Thread(() -> finish(bridge, log), "termination"));
      started.complete(bridge);
      try {
        return serve(bridge, address, log);
      } finally {
        bridge.finish();
      }
    } finally {
      log.drain();
    }
  }

  private int serve(Bridge bridge, InetSocketAddress address, Spool log)
      throws IOException, InterruptedException {
    if (!local.isEmpty()) {
      bridge.listen();
    }
    Serving.awaitNode(() -> connect(bridge), log).listen();
    bridge.join(groups);
    log.println("MQTT is served on " + address.getHostString() + ":" + bridge.port());
    if (!address.getAddress().isLoopbackAddress()) {
      warnOfExposure(log);
    }
    log.println("harrow mqtt: cannot go on: " + bridge.awaitFailure());
    return 1;
  }

  private Bridge connect(Bridge bridge) throws IOException {
    Path socket = node.socket();
    users.judgeBy(socket);
    bridge.connect(socket);
    return bridge;
  }

  private Bridge open(InetSocketAddress address, Access access, LocalTopics topics, Spool log)
      throws IOException, InterruptedException {
    if (local.isEmpty()) {
      var _ = Serving.awaitNode(node::socket, log);
    }
    boolean anyUser = anonymous || passwordFile != null;
    var settings =
        new Bridge.Settings(
            address,
            access,
            topics,
            state == null
                ? new StatePlace(
                    UsualState.in(UsualState.home(), address.getPort(), node.places()), false)
                : new StatePlace(state, true),
            Optional.ofNullable(keep),
            served -> anyUser || users.admit(served));
    return Bridge.open(settings, log::println);
  }

  private void warnOfExposure(Spool log) {
    if (anonymous) {
      log.println("Anyone who can reach that port can read and send.");
    }
    if (!tls.areGiven()) {
      log.println("Passwords and messages reach that port unencrypted: see --tls-cert.");
    }
  }

  private synchronized void reload(Bridge bridge, InetSocketAddress address, Spool log) {
    try {
      Access access = access(address, log);
      bridge.reload(access);
      log.println("reloaded");
      if (access.passwords().admitNobody()) {
        log.println("warning: " + passwordFile + " now has no user, so nobody can connect");
      }
    } catch (IOException e) {
      log.println("not reloaded, so nothing has changed: " + e.getMessage());
    }
  }

  private Access access(InetSocketAddress address, Spool log) throws IOException {
    return new Access(passwords(address), tls.load(log::println));
  }

  private Passwords passwords(InetSocketAddress address) throws IOException {
    if (passwordFile != null) {
      return Passwords.parse(passwordFile, SavedText.read(passwordFile), anonymous);
    }
    if (!anonymous && !address.getAddress().isLoopbackAddress()) {
      throw new IllegalArgumentException(
          "other machines can reach "
              + listen
              + ": give --password-file FILE, or --allow-anonymous to let anyone read and send");
    }
    return Passwords.NONE;
  }

  private static void finish(Bridge bridge, Spool log) {
    bridge.finish();
    log.drain();
  }
}
