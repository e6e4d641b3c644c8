package harrow.cli.talk;

import harrow.bridge.Bridge;
import harrow.bridge.Passwords;
import harrow.cli.front.NodeOption;
import harrow.crypto.SavedText;
import harrow.node.Spool;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code harrow mqtt}. */
@Command(
    name = "mqtt",
    header = "Let MQTT 3.1.1 and 5 clients use the groups.",
    description = {
      "The first topic level is the group. A QoS 1 PUBACK means confirmed.",
      "Each group's members are published at $harrow/views/GROUP."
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
      description = "Let anyone in without a password, even beyond loopback.")
  private boolean anonymous;

  @Option(
      names = "--group",
      paramLabel = "GROUP",
      description = "Join now, rather than when a client first uses it. May be repeated.")
  private List<String> groups = new ArrayList<>();

  @Mixin private final NodeOption node = new NodeOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    InetSocketAddress address = address();
    Passwords passwords = passwords(address);
    Spool log = new Spool(System.err);
    try (Bridge bridge = Bridge.start(node.socket(), address, passwords, log::println)) {
      Runtime.getRuntime().addShutdownHook(new Thread(() -> finish(bridge, log), "termination"));
      for (var joined : groups.stream().map(bridge::join).toList()) {
        NodeOption.await(joined);
      }
      log.println("MQTT is served on " + address.getHostString() + ":" + bridge.port());
      if (!address.getAddress().isLoopbackAddress()) {
        log.println(
            anonymous
                ? "Anyone who can reach that port can read and send, unencrypted."
                : "Passwords and messages reach that port unencrypted.");
      }
      log.println("harrow mqtt: cannot go on: " + bridge.awaitFailure());
      return 1;
    } finally {
      log.drain();
    }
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

  private InetSocketAddress address() {
    int colon = listen.lastIndexOf(':');
    if (colon > 0 && listen.substring(colon + 1).matches("\\d{1,5}")) {
      int port = Integer.parseInt(listen.substring(colon + 1));
      InetSocketAddress address = new InetSocketAddress(listen.substring(0, colon), port);
      if (!address.isUnresolved()) {
        return address;
      }
    }
    throw new IllegalArgumentException("--listen takes IP:PORT, such as 127.0.0.1:1883");
  }
}
