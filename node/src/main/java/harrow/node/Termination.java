package harrow.node;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Makes SIGTERM and SIGINT wait while the node leaves its groups, and then exit with 0. */
final class Termination implements AutoCloseable {
  /** A leave ends within 5 s by itself. This is for a node that is stuck, say on its disk. */
  private static final int PATIENCE_S = 8;

  private final CompletableFuture<Boolean> ended = new CompletableFuture<>();
  private boolean succeeded;
  private volatile boolean prolonged;

  private @Nullable Runnable stop;

  private Termination() {}

  static Termination install() {
    Termination termination = new Termination();
    Runtime.getRuntime().addShutdownHook(new Thread(termination::onExit, "termination"));
    return termination;
  }

  /** The node is about to send its first packet. Until now it has had nothing to leave. */
  synchronized void onSignal(Runnable leave) {
    stop = leave;
  }

  /** It halts, since the JVM would otherwise report death by the signal. */
  private synchronized void onExit() {
    if (stop != null) {
      stop.run();
    }
    if (stop == null ? !ended.isDone() : awaitEnd()) {
      Runtime.getRuntime().halt(0);
    }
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
