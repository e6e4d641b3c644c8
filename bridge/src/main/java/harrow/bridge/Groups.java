package harrow.bridge;

import harrow.client.Event;
import harrow.client.Outcome;
import harrow.client.Send;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The bridge's way into Harrow. Its futures complete on the event loop, and never fail. */
interface Groups {
  /** The reasons for a failed join that say nothing against the group: a later one may succeed. */
  Set<String> PASSING =
      Set.of(
          "the node is not running",
          "the node is stopping",
          Event.Left.DISCONNECTED,
          Event.Left.SHUTDOWN,
          Event.Left.SLOW);

  /** Joins unless already joined. The result is empty, or else why the node refused. */
  CompletableFuture<Optional<String>> join(String group);

  CompletableFuture<Outcome> send(Send send);
}
