package harrow.web.talk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.client.Client;
import harrow.web.people.Person;
import java.io.BufferedReader;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class HandoverTest {
  private static final String BELONGS = "{\"event\":\"belongs\",\"ref\":\"1\"}\n";

  private volatile Instant now = Instant.EPOCH;

  private interface Script {
    void play(Client client, SocketChannel node, BufferedReader requests) throws Exception;
  }

  @TempDir private Path directory;

  @Test
  @Timeout(60)
  void aLineThatWaitedForAFrozenNodeSaysWhenItWasTyped() throws Exception {
    atANode((client, node, requests) -> {
      type(client, "cross now", Duration.ZERO, false);
      assertThat(requests.readLine()).doesNotContain("cross now");

      now = Instant.ofEpochSecond(70);
      node.write(UTF_8.encode(BELONGS));

      assertThat(requests.readLine()).contains("[typed 3 min earlier] cross now");
    });
  }

  @Test
  @Timeout(60)
  void aLineDoesNotWaitLongForADiskThatHasFailed() throws Exception {
    atANode((client, node, requests) -> {
      type(client, "cross now", Duration.ofHours(1), true);
      assertThat(requests.readLine()).doesNotContain("cross now");
      node.write(UTF_8.encode(BELONGS));

      assertThat(requests.readLine()).contains("keep_s", "\"hold_ms\":5000");
    });
  }

  private void atANode(Script script) throws Exception {
    Path socket = directory.resolve("s");
    try (var server = ServerSocketChannel.open(StandardProtocolFamily.UNIX)) {
      server.bind(UnixDomainSocketAddress.of(socket));
      var dial = new FutureTask<>(() -> Client.connect(socket, _ -> {}));
      Thread.ofPlatform().start(dial);
      try (SocketChannel node = server.accept()) {
        node.write(UTF_8.encode("{\"event\":\"hello\",\"protocol\":1}\n"));
        try (Client client = dial.get()) {
          script.play(client, node, new BufferedReader(Channels.newReader(node, UTF_8)));
        }
      }
    }
  }

  private void type(Client client, String text, Duration keep, boolean diskHasFailed) {
    Feed feed = new Feed(() -> {});
    Room room = new Room("ops", feed, new Posts(feed), client.keeping(), Runnable::run);
    room.diskHasFailed = diskHasFailed;
    Typed typed = new Typed("12345678", feed.run(), 0, "ops", text, false, 2, new byte[0]);
    new Handover(client, keep, Runnable::run, () -> now, _ -> {})
        .send(room, new Post(Person.OPERATOR, typed.id(), "ops"), typed);
  }
}
