package harrow.cli.ca;

import harrow.client.Client;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Gets revocations past one that waits for the node's disk. A node reads no further request of that
 * client meanwhile, so each goes by a connection of its own. Their answers are not read.
 */
final class Bypass implements AutoCloseable {
  /** Half of what a node serves. Overflow shares them, and so waits for one save. */
  private static final int MAX_CONNECTIONS = 128;

  private final Path socket;
  private final List<Client> clients = new ArrayList<>();

  Bypass(Path socket) {
    this.socket = socket;
  }

  /** Only the first call does anything. */
  void send(Stream<byte[]> statements) {
    if (!clients.isEmpty()) {
      return;
    }
    try {
      List<byte[]> all = statements.toList();
      for (int i = 0; i < all.size(); i++) {
        if (i < MAX_CONNECTIONS) {
          clients.add(Client.connect(socket, _ -> {}));
        }
        clients.get(i % MAX_CONNECTIONS).revoke(all.get(i));
      }
    } catch (IOException _) {
      // The rest are handed over in their turn, and any failure is reported then.
    }
  }

  @Override
  public void close() {
    clients.forEach(Client::close);
  }
}
