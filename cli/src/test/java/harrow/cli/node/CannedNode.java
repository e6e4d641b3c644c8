package harrow.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedReader;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.function.UnaryOperator;

/** A socket that gives each op a fixed answer, or none for null. Single quotes stand for double. */
final class CannedNode implements AutoCloseable {
  private final ServerSocketChannel server = ServerSocketChannel.open(StandardProtocolFamily.UNIX);
  private final UnaryOperator<String> answers;

  CannedNode(Path socket, UnaryOperator<String> answers) throws IOException {
    this.answers = answers;
    server.bind(UnixDomainSocketAddress.of(socket));
    Thread.startVirtualThread(this::serve);
  }

  private void serve() {
    try (SocketChannel client = server.accept()) {
      Thread.startVirtualThread(this::serve);
      say(client, "{'event':'hello','node':'ana','protocol':1}");
      BufferedReader in = new BufferedReader(Channels.newReader(client, UTF_8));
      for (String line = in.readLine(); line != null; line = in.readLine()) {
        String answer = answers.apply(new ObjectMapper().readTree(line).get("op").asText());
        if (answer != null) {
          say(client, answer);
        }
      }
    } catch (IOException _) {
      // The command has ended, or the test.
    }
  }

  private static void say(SocketChannel client, String json) throws IOException {
    client.write(UTF_8.encode(json.replace('\'', '"') + "\n"));
  }

  @Override
  public void close() throws IOException {
    server.close();
  }
}
