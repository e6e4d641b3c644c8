package harrow.cli.talk;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Holds back what {@code pub} says of its first outcomes, while a node that has just joined learns
 * who is missing. The messages themselves do not wait, and the reports keep their order.
 */
final class FirstReports {
  /** It allows for a comparison and an attestation (G12) on the longest round trip. */
  private static final long PATIENCE_S = 3;

  /** Overflow ends the wait. Each counts as an open send, of which there can be 65,535. */
  private static final int MAX_HELD = 16 << 10;

  private final List<Runnable> held = new ArrayList<>();
  private boolean isOver;

  synchronized void make(Runnable report, boolean mayImprove) {
    if (isOver || (held.isEmpty() && !mayImprove)) {
      report.run();
      return;
    }
    if (held.isEmpty()) {
      CompletableFuture.delayedExecutor(PATIENCE_S, TimeUnit.SECONDS).execute(this::release);
    }
    held.add(report);
    if (held.size() >= MAX_HELD) {
      release();
    }
  }

  synchronized void release() {
    isOver |= !held.isEmpty();
    held.forEach(Runnable::run);
    held.clear();
  }
}
