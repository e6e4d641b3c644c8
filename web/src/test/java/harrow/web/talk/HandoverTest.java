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
  private volatile Instant now = Instant.EPOCH;

  @Test
  @Timeout(60)
  void aLineThatWaitedForAFrozenNodeSaysWhenItWasTyped(@TempDir Path directory) throws Exception {
    Path socket = directory.resolve("s");
    try (var server = ServerSocketChannel.open(StandardProtocolFamily.UNIX)) {
      server.bind(UnixDomainSocketAddress.of(socket));
      var dial = new FutureTask<>(() -> Client.connect(socket, _ -> {}));
      Thread.ofPlatform().start(dial);
      try (SocketChannel node = server.accept()) {
        node.write(UTF_8.encode("{\"event\":\"hello\",\"protocol\":1}\n"));
        try (Client client = dial.get()) {
          type(client, "cross now");
          BufferedReader requests = new BufferedReader(Channels.newReader(node, UTF_8));
          assertThat(requests.readLine()).doesNotContain("cross now");

          now = Instant.ofEpochSecond(70);
          node.write(UTF_8.encode("{\"event\":\"belongs\",\"ref\":\"1\"}\n"));

          assertThat(requests.readLine()).contains("[typed 3 min earlier] cross now");
        }
      }
    }
  }

  private void type(Client client, String text) {
    Feed feed = new Feed(() -> {});
    Room room = new Room("ops", feed, new Posts(feed), client.keeping(), Runnable::run);
    Typed typed = new Typed("12345678", feed.run(), 0, "ops", text, false, 2, new byte[0]);
    new Handover(client, Duration.ZERO, Runnable::run, () -> now, _ -> {})
        .send(room, new Post(Person.OPERATOR, typed.id(), "ops"), typed);
  }
}
