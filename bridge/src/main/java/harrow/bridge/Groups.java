package harrow.bridge;

import harrow.client.KeptMessage;
import harrow.client.Outcome;
import harrow.client.Put;
import harrow.client.Send;
import harrow.client.Stamp;
import harrow.client.Will;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The bridge's way into Harrow. Its futures complete on the event loop, and never fail. */
interface Groups {
  String NOT_RUNNING = "the node is not running";

  /**
   * Joins and watches the group's values, unless already joined. The result comes after the first
   * view and is empty, or else says why the node refused.
   */
  CompletableFuture<Optional<String>> join(String group);

  /** The result is empty if the device belongs to the group, or else says why that is not so. */
  CompletableFuture<Optional<String>> checkBelongs(String group);

  CompletableFuture<Outcome> send(Send send);

  /** Completes when the node answers, or is known to be gone. */
  CompletableFuture<?> ping();

  /** Whether the node says that its disk is not answering. It is false if the node is gone. */
  CompletableFuture<Boolean> diskHangs(String group);

  /** How long the operator wants publications of QoS 1 to be kept, if at all. */
  Optional<Duration> keepFor();

  /** Has a send kept. Tells its id once it is on the node's disk, which is before the outcome. */
  CompletableFuture<Outcome> keep(Send send, Duration time, Consumer<String> saved);

  /** Tells every kept message that the node holds. The result is empty, or else why it failed. */
  CompletableFuture<Optional<String>> log(String group, Consumer<KeptMessage> each);

  /**
   * Has {@link KeptCursors} told of the kept messages after a cursor, or of all if that is empty,
   * and then of each new one.
   */
  void follow(String group, String after);

  /** Has the group's watch say again when it has caught up, with the present view. */
  void catchUp(String group);

  /** Tells the stamp once the value is on the node's disk, which is before any confirmation. */
  CompletableFuture<Outcome> put(Put put, Consumer<Stamp> stored);

  /** Leaves a will with the node. The result is empty, or else why the node refused. */
  CompletableFuture<Optional<String>> claim(String group, String name, Will will);

  /** Has the node fire or discard a will. The result is empty, or else why the node refused. */
  CompletableFuture<Optional<String>> release(String group, String name, boolean fire);
}
