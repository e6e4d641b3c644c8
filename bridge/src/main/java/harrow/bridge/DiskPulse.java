package harrow.bridge;

import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * Asks the node whether its disk hangs for one group. Only the node can tell: to the bridge, a node
 * that stands still looks the same, and so does a full link.
 */
final class DiskPulse {
  /** An answer stands for so long, and the node is then asked again. */
  private static final long ANSWER_MS = 1000;

  private final Groups groups;
  private final String group;
  private final LongSupplier clock;
  private CompletableFuture<Boolean> answer = CompletableFuture.completedFuture(false);
  private long askMs = Long.MIN_VALUE;

  DiskPulse(Groups groups, String group, LongSupplier clock) {
    this.clock = clock;
    this.groups = groups;
    this.group = group;
  }

  /** It is false until the node has said so, so ask at every tick. */
  boolean hangs() {
    if (answer.isDone() && clock.getAsLong() >= askMs) {
      answer =
          groups.diskHangs(group).whenComplete((_, _) -> askMs = clock.getAsLong() + ANSWER_MS);
    }
    return answer.getNow(false);
  }
}
