package harrow.cli.talk;

import harrow.client.Client;
import harrow.client.Receipts;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/**
 * Counts who holds a kept message by its receipts, where no outcome can: that of a file speaks only
 * of its caption, and that of a repeat says nothing.
 */
record Holders(Client client, String group, int needed, Duration patience) {
  /** Waits for enough of them, and returns false once the receipts have stood still too long. */
  boolean await(String id) throws InterruptedException {
    BlockingQueue<Receipts> changes = new LinkedBlockingQueue<>();
    long patienceMs = Math.max(patience.toMillis(), Quorum.SEARCH.toMillis());
    try (var _ = client.keeping().watchReceipts(group, id, changes::add)) {
      while (changes.poll(patienceMs, TimeUnit.MILLISECONDS) instanceof Receipts latest) {
        if (1 + latest.stored().stream().filter(name -> !name.equals(client.node())).count()
            >= needed) {
          return true;
        }
      }
    }
    return false;
  }
}
