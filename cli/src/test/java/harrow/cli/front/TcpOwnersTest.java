package harrow.cli.front;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The clock stands still, so every connection but the first is part of a burst. */
class TcpOwnersTest {
  private static final int BURST = 200;

  private final TcpOwners owners = new TcpOwners(() -> 0);

  @Test
  void aBurstSharesItsReadingsThoughHalfOfItHasClosed() throws IOException {
    List<SocketChannel> clients = new ArrayList<>();
    try (var port = listen()) {
      for (int i = 0; i < BURST; i++) {
        clients.add(SocketChannel.open(port.getLocalAddress()));
        if (i % 2 == 1) {
          clients.getLast().close();
        }
      }
      for (SocketChannel client : clients) {
        try (client;
            SocketChannel served = port.accept()) {
          assertThat(hasOwner(served)).isEqualTo(client.isOpen());
        }
      }
    }
    assertThat(owners.readings()).isLessThan(BURST / 4);
  }

  @Test
  void aReadingIsNotKeptForEndsThatHaveBeenJudged() throws IOException {
    try (var port = listen()) {
      SocketChannel first = SocketChannel.open(port.getLocalAddress());
      try (SocketChannel served = port.accept();
          var _ = SocketChannel.open(port.getLocalAddress());
          SocketChannel next = port.accept()) {
        assertThat(hasOwner(served)).isTrue();
        assertThat(hasOwner(next)).isTrue();
        first.close();

        assertThat(hasOwner(served)).isFalse();
      }
    }
  }

  /** B1750: what it sent before its reset would pass as the later client's. */
  @Test
  void oneThatWasResetDoesNotGetTheOwnerOfTheNextFromItsPort() throws IOException {
    try (var port = listen();
        var _ = resetAndTakeOver(dial(0, port.getLocalAddress()));
        SocketChannel earlier = port.accept();
        SocketChannel later = port.accept()) {
      assertThat(hasOwner(earlier)).isFalse();
      assertThat(hasOwner(later)).isTrue();
    }
  }

  @Test
  void norDoesTheNextGetTheOwnerThatABurstsReadingHasShownForIt() throws IOException {
    try (var port = listen();
        var _ = SocketChannel.open(port.getLocalAddress());
        var _ = SocketChannel.open(port.getLocalAddress());
        SocketChannel noted = dial(0, port.getLocalAddress());
        SocketChannel first = port.accept();
        SocketChannel second = port.accept()) {
      assertThat(List.of(hasOwner(first), hasOwner(second))).containsOnly(true);
      resetAndTakeOver(noted).close();

      try (SocketChannel earlier = port.accept();
          SocketChannel later = port.accept()) {
        assertThat(List.of(hasOwner(earlier), hasOwner(later))).containsOnly(false);
      }
    }
  }

  @Test
  void aBurstOfResetsCostsNoReading() throws IOException {
    try (var port = listen()) {
      for (int i = 0; i < BURST; i++) {
        reset(SocketChannel.open(port.getLocalAddress()));
        try (SocketChannel served = port.accept()) {
          assertThat(hasOwner(served)).isFalse();
        }
      }
    }
    assertThat(owners.readings()).isLessThan(BURST / 4);
  }

  /** Returns a new client with the same ends. */
  private static SocketChannel resetAndTakeOver(SocketChannel client) throws IOException {
    int own = client.socket().getLocalPort();
    SocketAddress server = client.getRemoteAddress();
    reset(client);
    return dial(own, server);
  }

  /** A port that is bound first is shared with no other connection, so it can be bound again. */
  private static SocketChannel dial(int own, SocketAddress server) throws IOException {
    SocketChannel client = SocketChannel.open().bind(new InetSocketAddress("127.0.0.1", own));
    client.connect(server);
    return client;
  }

  private static void reset(SocketChannel client) throws IOException {
    client.setOption(StandardSocketOptions.SO_LINGER, 0).close();
  }

  private static ServerSocketChannel listen() throws IOException {
    return ServerSocketChannel.open().bind(new InetSocketAddress("127.0.0.1", 0), BURST);
  }

  private boolean hasOwner(SocketChannel served) throws IOException {
    served.configureBlocking(false);
    return owners.of(served).isPresent();
  }
}
