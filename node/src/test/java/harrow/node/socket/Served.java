package harrow.node.socket;

import static java.nio.charset.StandardCharsets.UTF_8;

import harrow.node.Alone;
import harrow.node.clients.Switchboard;
import java.io.Closeable;
import java.io.IOException;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A node's client socket, whose loop the test turns. */
final class Served implements Closeable {
  final Selector selector = Selector.open();
  final ClientSocket clients;
  private final Path path;
  private final Switchboard switchboard;

  Served(Path directory, Switchboard switchboard) throws IOException {
    this.switchboard = switchboard;
    path = directory.resolve("s");
    Self self = new Self("ana", Alone.HERE, "", List.of());
    clients = new ClientSocket(path, selector, switchboard, self, _ -> {});
  }

  SocketChannel connect() throws IOException {
    SocketChannel client = SocketChannel.open(UnixDomainSocketAddress.of(path));
    client.configureBlocking(false);
    return client;
  }

  void cycle(long nowUs) throws IOException {
    List<SelectionKey> ready = new ArrayList<>();
    selector.selectNow(ready::add);
    for (SelectionKey key : ready) {
      clients.onReady(nowUs, key);
    }
    switchboard.advance(nowUs);
    clients.flush();
    clients.reap(nowUs);
  }

  /** Single quotes stand for double. */
  static void say(SocketChannel client, String request) throws IOException {
    client.write(UTF_8.encode(request.replace('\'', '"') + "\n"));
  }

  @Override
  public void close() throws IOException {
    clients.close();
    selector.close();
  }
}
