package harrow.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedReader;
import java.io.IOException;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;

/** A raw connection to a node, which reads only when it is asked to. */
final class Line implements AutoCloseable {
  private static final ObjectMapper JSON = new ObjectMapper();

  private final SocketChannel channel;
  private final BufferedReader in;

  Line(Path socket) throws IOException {
    channel = SocketChannel.open(UnixDomainSocketAddress.of(socket));
    in = new BufferedReader(Channels.newReader(channel, UTF_8));
    assertThat(next().path("event").asText()).isEqualTo("hello");
  }

  /** Single quotes stand for double. */
  Line say(String request) throws IOException {
    channel.write(UTF_8.encode(request.replace('\'', '"') + "\n"));
    return this;
  }

  Line join() throws IOException {
    return say("{'op':'join','group':'ops'}");
  }

  Line send(String text) throws IOException {
    return say("{'op':'send','group':'ops','ref':'r','text':'" + text + "'}");
  }

  JsonNode next() throws IOException {
    String line = in.readLine();
    assertThat(line).as("the next event").isNotNull();
    return JSON.readTree(line);
  }

  JsonNode await(String kind) throws IOException {
    JsonNode event = next();
    while (!event.path("event").asText().equals(kind)) {
      event = next();
    }
    return event;
  }

  JsonNode status() throws IOException {
    return say("{'op':'status'}").await("status");
  }

  JsonNode awaitMembers(int count) throws IOException {
    JsonNode view = await("view");
    while (view.path("members").size() != count) {
      view = await("view");
    }
    return view;
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
