package harrow.node.udp;

import harrow.protocol.api.Address;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Counts the datagrams that this machine's own kernel would not take, and logs why. To the protocol
 * they look like a cut, which would send the operator to look at the network.
 */
final class SendFailures {
  static final long REPEAT_US = 600_000_000;

  private final Consumer<String> warn;
  private final LongSupplier clockUs;

  /** By cause, of which the kernel has only a few. */
  private final Map<String, Long> warnedUs = new HashMap<>();

  private long count;

  SendFailures(Consumer<String> warn, LongSupplier clockUs) {
    this.warn = warn;
    this.clockUs = clockUs;
  }

  void note(Address to, String cause) {
    count++;
    long nowUs = clockUs.getAsLong();
    Long lastUs = warnedUs.get(cause);
    if (lastUs == null || nowUs - lastUs >= REPEAT_US) {
      warnedUs.put(cause, nowUs);
      warn.accept("this machine cannot send to " + to + ": " + cause);
    }
  }

  long count() {
    return count;
  }
}
