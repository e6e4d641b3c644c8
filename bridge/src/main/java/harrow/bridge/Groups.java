package harrow.bridge;

import harrow.client.Outcome;
import harrow.client.Send;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The bridge's way into Harrow. Its futures complete on the event loop, and never fail. */
interface Groups {
  /** Joins unless already joined. The result is empty, or else why the node refused. */
  CompletableFuture<Optional<String>> join(String group);

  CompletableFuture<Outcome> send(Send send);
}
