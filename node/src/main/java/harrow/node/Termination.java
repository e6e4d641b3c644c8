package harrow.node;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Makes SIGTERM and SIGINT wait while the node leaves its groups, and then exit with 0. */
final class Termination implements AutoCloseable {
  /** A leave ends within 5 s by itself. This is for a node that is stuck, say on its disk. */
  private static final int PATIENCE_S = 8;

  /** A stop is promised within 5 s, and the JVM needs the rest to exit. */
  private static final Duration STOP = Duration.ofMillis(4750);

  private final CompletableFuture<Boolean> ended = new CompletableFuture<>();
  private boolean succeeded;
  private volatile boolean prolonged;
  private volatile long signalledNs;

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
    signalledNs = System.nanoTime();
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

  /** What is left of the time that a stop may take. It can be negative. */
  Duration timeLeft() {
    return STOP.minusNanos(System.nanoTime() - signalledNs);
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
