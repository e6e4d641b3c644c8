package harrow.node.udp;

import harrow.node.trouble.Trouble;
import harrow.protocol.api.Address;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Counts the datagrams that this machine's own kernel would not take, and logs why. To the protocol
 * they look like a cut, which would send the operator to look at the network.
 */
final class SendFailures {
  static final long REPEAT_US = 600_000_000;

  /** Two of a dialler's rounds, so that a failure which lasts is always shown. */
  private static final long RECENT_US = 8_000_000;

  /** As many as netcheck probes at once. Overflow drops the one that failed longest ago. */
  private static final int MAX_RECENT = 32;

  private record Failure(String cause, long atUs) {}

  private final LinkedHashMap<Address, Failure> recent = new LinkedHashMap<>();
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
    recent.putLast(to, new Failure(cause, nowUs));
    if (recent.size() > MAX_RECENT) {
      recent.pollFirstEntry();
    }
    Long lastUs = warnedUs.get(cause);
    if (lastUs == null || nowUs - lastUs >= REPEAT_US) {
      warnedUs.put(cause, nowUs);
      warn.accept(words(to, cause));
    }
  }

  Stream<Trouble> troubles() {
    long nowUs = clockUs.getAsLong();
    recent.values().removeIf(failure -> nowUs - failure.atUs > RECENT_US);
    return recent.entrySet().stream()
        .map(each ->
            new Trouble(
                Trouble.Cause.SEND,
                each.getKey().toString(),
                words(each.getKey(), each.getValue().cause)));
  }

  private static String words(Address to, String cause) {
    // The kernel says no more than this when its packet filter drops a datagram.
    String meaning = cause.equals("Operation not permitted") ? ", by its own firewall" : "";
    return "this machine cannot send to " + to + ": " + cause + meaning;
  }

  long count() {
    return count;
  }
}
