package harrow.bridge;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Notices a node that is connected and does not answer, as when it is frozen. */
final class NodePulse {
  /** Ticks are counted, so that a pause of the bridge itself is not taken for one of the node. */
  private static final long ASK_TICKS = 5000 / Broker.TICK_MS;

  /** By then the other members have a view without it. */
  private static final long SILENT_TICKS = 5000 / Broker.TICK_MS;

  private final Groups groups;
  private final Consumer<Boolean> whenChanged;
  private CompletableFuture<?> answer = CompletableFuture.completedFuture(true);
  private long ticks;
  private boolean silent;

  /**
   * @param whenChanged told whether the node is now silent
   */
  NodePulse(Groups groups, Consumer<Boolean> whenChanged) {
    this.groups = groups;
    this.whenChanged = whenChanged;
  }

  void tick() {
    ticks++;
    if (silent != (!answer.isDone() && ticks >= SILENT_TICKS)) {
      silent = !silent;
      whenChanged.accept(silent);
    }
    if (answer.isDone() && ticks >= ASK_TICKS) {
      ticks = 0;
      answer = groups.ping();
    }
  }
}
