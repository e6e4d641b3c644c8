package harrow.cli.ca;

import harrow.client.Client;
import harrow.crypto.Revocation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Gatherers;

/**
 * Puts many revocations in force at once. A node reads no further request of a client until it has
 * saved the last, so each batch goes by a connection of its own. Their answers are not read.
 */
final class Bypass implements AutoCloseable {
  /** So many of the longest fit one request. */
  private static final int BATCH = 512;

  private final Path socket;
  private final List<Client> clients = new ArrayList<>();

  Bypass(Path socket) {
    this.socket = socket;
  }

  /** Only the first call does anything. */
  void send(List<byte[]> statements) {
    if (!clients.isEmpty()) {
      return;
    }
    try {
      for (List<byte[]> batch : statements.stream().gather(Gatherers.windowFixed(BATCH)).toList()) {
        clients.add(Client.connect(socket, _ -> {}));
        clients.getLast().revoke(Revocation.batchOf(batch));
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
