package harrow.bridge;

import io.netty.channel.Channel;
import java.util.function.LongSupplier;

/**
 * Starts and stops the reading of one client's socket, and knows whether publications may be left
 * in it. A client at QoS 0 awaits no answer, so nobody would send those again.
 */
final class Intake {
  /** A socket that has been read freely for this long has nothing left from before. */
  private static final long CATCH_UP_MS = 1000;

  private final Channel channel;
  private final LongSupplier clock;
  private boolean throttled;
  private long caughtUpAtMs = Long.MIN_VALUE;
  private long quietAtMs = Long.MIN_VALUE;

  Intake(Channel channel, LongSupplier clock) {
    this.channel = channel;
    this.clock = clock;
  }

  void setReading(boolean reading) {
    if (throttled && reading) {
      caughtUpAtMs = clock.getAsLong() + CATCH_UP_MS;
    }
    throttled = !reading;
    var _ = channel.config().setAutoRead(reading);
  }

  void onQos0() {
    // Large ones take many reads without filling the outbox.
    quietAtMs = clock.getAsLong() + CATCH_UP_MS;
    // Its client may have closed. A write that fails must not discard what is still to be read.
    var _ = channel.config().setAutoClose(false);
  }

  boolean isBehind() {
    return throttled || clock.getAsLong() < caughtUpAtMs;
  }

  boolean mayHaveMore() {
    return isBehind() || clock.getAsLong() < quietAtMs;
  }

  /** Whether a bridge that has been stopping for so long has read all that it should. */
  boolean isDrained(long stoppingForMs) {
    return quietAtMs == Long.MIN_VALUE
        || !(stoppingForMs < CATCH_UP_MS ? mayHaveMore() : isBehind());
  }
}
