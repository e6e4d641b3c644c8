package harrow.node.drill;

import harrow.protocol.api.Event;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** How long a node spends on its drill, and on compiling after it, before it listens (B873). */
public final class WarmUp {
  /** Its groups miss a node that restarts, and have 10 s to heal. */
  private static final Duration AT_A_RESTART = Duration.ofSeconds(4);

  /** Nobody misses a new one. It needs 2 s of a processor, and this allows for a twentieth. */
  private static final Duration AT_FIRST = Duration.ofSeconds(40);

  private WarmUp() {}

  /** Returns whether the drill was played to its end. */
  public static boolean run(boolean restart, Consumer<Event> log, LongSupplier nowNs) {
    long endNs = nowNs.getAsLong() + (restart ? AT_A_RESTART : AT_FIRST).toNanos();
    BooleanSupplier hasTime = () -> nowNs.getAsLong() - endNs < 0;
    boolean whole = Drill.run(log, hasTime);
    Compilers.awaitIdle(hasTime);
    return whole;
  }
}
