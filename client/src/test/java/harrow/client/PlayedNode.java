package harrow.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedReader;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;

/** A client whose node the test plays. */
abstract class PlayedNode {
  Path socket;
  ServerSocketChannel server;
  SocketChannel node;
  BufferedReader requests;
  Client client;

  void connect(Path directory, Consumer<Event> listener) throws Exception {
    socket = directory.resolve("s");
    server = ServerSocketChannel.open(StandardProtocolFamily.UNIX);
    server.bind(UnixDomainSocketAddress.of(socket));
    var connecting = new FutureTask<>(() -> Client.connect(socket, listener));
    Thread.startVirtualThread(connecting);
    accept();
    client = connecting.get();
    client.keeping().keepAcknowledgementsIn(directory.resolve("acks"));
  }

  @AfterEach
  void close() throws IOException {
    client.close();
    node.close();
    server.close();
  }

  void accept() throws IOException {
    node = server.accept();
    requests = new BufferedReader(Channels.newReader(node, UTF_8));
    say("{'event':'hello','node':'a','protocol':1,'clock_ms':4000,'started_ms':1000}");
  }

  /** Single quotes stand for double. */
  void say(String json) throws IOException {
    node.write(UTF_8.encode(json.replace('\'', '"') + "\n"));
  }

  JsonNode request() throws IOException {
    return new ObjectMapper().readTree(requests.readLine());
  }
}
