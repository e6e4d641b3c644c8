package harrow.node;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Makes SIGTERM and SIGINT wait while the node leaves its groups, and then exit with 0. */
final class Termination implements AutoCloseable {
  /** A leave ends within 5 s by itself. This is for a node that is stuck, say on its disk. */
  private static final int PATIENCE_S = 8;

  private final CompletableFuture<Boolean> ended = new CompletableFuture<>();
  private boolean succeeded;
  private volatile boolean prolonged;

  void onSignal(Runnable stop) {
    Runnable hook =
        () -> {
          stop.run();
          if (awaitEnd()) {
            // Otherwise the JVM reports death by the signal.
            Runtime.getRuntime().halt(0);
          }
        };
    Runtime.getRuntime().addShutdownHook(new Thread(hook, "termination"));
  }

  private boolean awaitEnd() {
    do {
      prolonged = false;
      if (ended.copy().completeOnTimeout(false, PATIENCE_S, TimeUnit.SECONDS).join()) {
        return true;
      }
    } while (prolonged && !ended.isDone());
    return ended.getNow(false);
  }

  /** The node is not stuck: a client is still reading what it is owed. */
  void prolong() {
    prolonged = true;
  }

  void succeed() {
    succeeded = true;
  }

  @Override
  public void close() {
    ended.complete(succeeded);
  }
}
