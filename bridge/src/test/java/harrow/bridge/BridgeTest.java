package harrow.bridge;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedReader;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A whole bridge. The test plays a node at which no send to the group {@code f} ever ends. */
class BridgeTest {
  private static final String CONNECT = "100c00044d515454040200000000";
  private static final String VIEW =
      "{'event':'view','group':'%s','view':'v','me':'a/1','members':['a/1'],'next_seq':1}";

  @Test
  @Timeout(60)
  void aGroupThatIsBehindHoldsUpNoOther(@TempDir Path directory) throws Exception {
    Path path = directory.resolve("s");
    try (var server = ServerSocketChannel.open(StandardProtocolFamily.UNIX)) {
      var starting = start(server, path);
      try (SocketChannel node = greet(server);
          Bridge bridge = starting.get()) {
        BufferedReader requests = new BufferedReader(Channels.newReader(node, UTF_8));
        var joined =
            new FutureTask<>(() -> {
              bridge.join(List.of("f"));
              return true;
            });
        Thread.ofPlatform().start(joined);
        assertThat(requests.readLine()).contains("join");
        say(node, VIEW.formatted("f"));
        joined.get();

        for (int sensor = 0; sensor < 40; sensor++) {
          publish(bridge, "3003000166".repeat(32));
        }
        publish(bridge, "300300016e");

        JsonNode request;
        do {
          request = new ObjectMapper().readTree(requests.readLine());
          if (request.path("op").asText().equals("join")) {
            say(node, VIEW.formatted("n"));
          }
        } while (!(request.has("ref") && request.path("group").asText().equals("n")));
      }
    }
  }

  @Test
  @Timeout(60)
  void itsNameAsAConsumerDoesNotDependOnItsPort(@TempDir Path directory) throws Exception {
    try (var server = ServerSocketChannel.open(StandardProtocolFamily.UNIX)) {
      var starting = start(server, directory.resolve("s"));
      try (SocketChannel node = greet(server);
          Bridge bridge = starting.get()) {
        publish(bridge, "3003000166");
        assertThat(new BufferedReader(Channels.newReader(node, UTF_8)).readLine())
            .contains("\"harrow mqtt\"");
      }
    }
  }

  @Test
  @Timeout(60)
  void aValueRightBehindTheFirstViewIsHeardOnItsTopic(@TempDir Path directory) throws Exception {
    Path path = directory.resolve("s");
    try (var server = ServerSocketChannel.open(StandardProtocolFamily.UNIX)) {
      var starting = start(server, path);
      try (SocketChannel node = greet(server);
          Bridge bridge = starting.get();
          Socket client = new Socket(InetAddress.getLoopbackAddress(), bridge.port())) {
        client.getOutputStream().write(HexFormat.of().parseHex(CONNECT + Rig.subscribe("f/#")));
        assertThat(new BufferedReader(Channels.newReader(node, UTF_8)).readLine()).contains("join");
        // Were the loop still busy with the join, the value could precede the subscription.
        publish(bridge, "");
        String value =
            "{'event':'message','group':'f','from':'b/1','key':'f/x','stamp':'1','text':'1'}";
        say(
            node,
            String.join("\n", VIEW.formatted("f"), value, "{'event':'caught_up','group':'f'}"));
        assertThat(client.getInputStream().readNBytes(15))
            .asHexString()
            .isEqualTo("20020000" + "9003000100" + "30060003662F");
      }
    }
  }

  @Test
  @Timeout(60)
  void itWaitsOutANodeThatIsStopping(@TempDir Path directory) throws Exception {
    try (var server = ServerSocketChannel.open(StandardProtocolFamily.UNIX)) {
      var starting = start(server, directory.resolve("s"));
      try (SocketChannel node = greet(server);
          Bridge bridge = starting.get()) {
        BufferedReader requests = new BufferedReader(Channels.newReader(node, UTF_8));
        var answers =
            new FutureTask<>(() -> {
              assertThat(requests.readLine()).contains("join");
              say(node, "{'event':'error','group':'f','reason':'the node is stopping'}");
              assertThat(requests.readLine()).contains("join");
              say(node, VIEW.formatted("f"));
              return true;
            });
        Thread.ofPlatform().start(answers);
        bridge.join(List.of("f"));
        assertThat(answers.get()).isTrue();
      }
    }
  }

  private static FutureTask<Bridge> start(ServerSocketChannel server, Path path)
      throws IOException {
    server.bind(UnixDomainSocketAddress.of(path));
    var listen = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    var settings =
        new Bridge.Settings(
            listen,
            Access.OPEN,
            new LocalTopics(List.of()),
            new StatePlace(path.resolveSibling("state"), false),
            Optional.empty(),
            _ -> true);
    var starting =
        new FutureTask<>(() -> {
          Bridge bridge = Bridge.open(settings, _ -> {});
          bridge.connect(path);
          bridge.listen();
          return bridge;
        });
    Thread.ofPlatform().start(starting);
    return starting;
  }

  private static SocketChannel greet(ServerSocketChannel server) throws IOException {
    SocketChannel node = server.accept();
    say(node, "{'event':'hello','node':'a','protocol':1}");
    return node;
  }

  /** Returns once the bridge has read them, which its answer to a ping shows. */
  private static void publish(Bridge bridge, String packets) throws IOException {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), bridge.port())) {
      socket.getOutputStream().write(HexFormat.of().parseHex(CONNECT + packets + "c000"));
      assertThat(socket.getInputStream().readNBytes(6)).asHexString().endsWith("D000");
    }
  }

  private static void say(SocketChannel node, String event) throws IOException {
    node.write(UTF_8.encode(event.replace('\'', '"') + "\n"));
  }
}
