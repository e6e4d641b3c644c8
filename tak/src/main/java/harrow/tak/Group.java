package harrow.tak;

import harrow.client.KeptEvent;
import harrow.client.Put;
import harrow.client.Stored;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * The group, as the server uses it. Futures complete, and listeners run, on the server's thread.
 */
interface Group {
  /**
   * What a key is to hold.
   *
   * @param text an event, or nothing for a clearing
   * @param mayQueue whether its live message may wait for the network, or is then left to the
   *     exchange
   */
  record Change(
      String key, String text, Cot.Kind kind, Duration left, Put.Date date, boolean mayQueue) {}

  /** The name of the node's device. */
  String device();

  /**
   * The future completes after this node's own delivery of it, if there is to be one, and says
   * whether it went out in that time.
   */
  CompletableFuture<Boolean> send(Xml position, Duration hold);

  CompletableFuture<Stored> put(Change change);

  /** The same text is kept only once, however often it is given. */
  CompletableFuture<?> keep(Xml line, Duration left);

  /** Has the node begin its telling of the values anew. */
  void watchAgain();

  /** Has the node say again when it has all that its present view holds. */
  void catchUp();

  /** Follows the kept messages after that cursor, until the task that it returns is run. */
  Runnable follow(String cursor, Consumer<KeptEvent> listener);
}
