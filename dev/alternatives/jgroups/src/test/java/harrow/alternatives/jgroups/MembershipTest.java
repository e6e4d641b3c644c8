package harrow.alternatives.jgroups;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedReader;
import java.io.IOException;
import java.net.DatagramSocket;
import java.nio.channels.Channels;
import java.nio.channels.Pipe;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import org.jgroups.Address;
import org.jgroups.MergeView;
import org.jgroups.View;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class MembershipTest {
  @ParameterizedTest
  @ValueSource(strings = {"thrifty", "relief"})
  void reportsWhatJGroupsDoesWithMessagesAndKeys(String tuning) throws Exception {
    Directory directory = twoNodes();
    try (Node a = new Node(directory, tuning, 0);
        Node b = new Node(directory, tuning, 1)) {
      JsonNode alone = a.join();
      JsonNode joined = b.join();
      JsonNode grown = a.next("view");
      assertThat(grown.get("view")).isEqualTo(joined.get("view"));
      assertThat(grown.get("moved_with")).containsExactly(alone.get("me"));
      assertThat(joined.get("key_id")).as("a join keeps the key").isEqualTo(alone.get("key_id"));

      b.membership.send("7", new byte[] {1, 2, 3});
      JsonNode message = a.next("message");
      assertThat(message.get("data").binaryValue()).containsExactly(1, 2, 3);
      assertThat(b.next("message")).isEqualTo(message);
      assertThat(b.next("outcome").get("ref").asText()).isEqualTo("7");

      b.membership.leave();
      b.next("left");
      assertThat(a.next("view").get("key_id")).isNotEqualTo(alone.get("key_id"));
      a.membership.leave();
    }
  }

  @Test
  void aMergeMovesOnlyThoseOfOnesOwnPart() {
    Address a = Directory.incarnate(0);
    Address b = Directory.incarnate(1);
    Address c = Directory.incarnate(2);
    View before = View.create(a, 3, a, b, c);
    View merged = new MergeView(a, 5, List.of(a, b, c), List.of(before, View.create(c, 4, c)));
    assertThat(Membership.movedWith(a, before, merged)).containsExactly(a, b);
  }

  private static Directory twoNodes() throws IOException {
    Properties entries = new Properties();
    try (DatagramSocket a = new DatagramSocket();
        DatagramSocket b = new DatagramSocket()) {
      entries.put("addresses", "127.0.0.1:" + a.getLocalPort() + " 127.0.0.1:" + b.getLocalPort());
    }
    entries.put("names", "a b");
    entries.put("group.g", "0 1");
    return new Directory(entries);
  }

  private static final class Node implements AutoCloseable {
    final Membership membership;
    private final SharedPort port;
    private final BufferedReader lines;

    Node(Directory directory, String tuning, int node) throws Exception {
      Pipe pipe = Pipe.open();
      lines = new BufferedReader(Channels.newReader(pipe.source(), StandardCharsets.UTF_8));
      port = new SharedPort(directory.address(node));
      Tuning values = Tuning.read(Path.of("tunings", tuning + ".properties"));
      membership =
          new Membership(
              "g",
              new Stack(port, directory, values, node).channel("g"),
              directory,
              new Events(Channels.newOutputStream(pipe.sink())));
    }

    JsonNode join() throws Exception {
      membership.join();
      return next("view");
    }

    JsonNode next(String expected) throws IOException {
      JsonNode event = new ObjectMapper().readTree(lines.readLine());
      assertThat(event.get("event").asText()).isEqualTo(expected);
      return event;
    }

    @Override
    public void close() {
      port.close();
    }
  }
}
