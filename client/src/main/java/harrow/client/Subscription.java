package harrow.client;

import java.util.concurrent.CompletableFuture;

/** A stream of answers from the node, which outlasts reconnections. */
public interface Subscription extends AutoCloseable {
  /**
   * Completes after the last answer, or when it is closed. It fails with a {@link HarrowException}
   * if the node refuses to go on, as when a message whose receipts are watched has expired.
   */
  CompletableFuture<Void> ended();

  /** Ends it. */
  @Override
  void close();
}
