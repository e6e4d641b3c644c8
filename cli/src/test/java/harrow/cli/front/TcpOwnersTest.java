package harrow.cli.front;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetSocketAddress;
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

  private static ServerSocketChannel listen() throws IOException {
    return ServerSocketChannel.open().bind(new InetSocketAddress("127.0.0.1", 0), BURST);
  }

  private boolean hasOwner(SocketChannel served) throws IOException {
    return owners
        .of(
            (InetSocketAddress) served.getRemoteAddress(),
            (InetSocketAddress) served.getLocalAddress())
        .isPresent();
  }
}
