package harrow.node.clients;

import java.util.HashMap;
import java.util.Map;

/**
 * Since when each client's requests may have lain unread. A node that was paused or behind reads
 * many at once, and cannot tell when in that time each was written.
 */
final class Backlogs {
  private Map<Long, Long> ofThisCycle = new HashMap<>();
  private Map<Long, Long> ofLastCycle = new HashMap<>();
  private long lastCycleUs;

  /** The last cycle may have looked at the sockets at any time since the one before it. */
  private long lookedUs;

  /** A request has been read. The time is the same for all that come in consecutive cycles. */
  long sinceUs(Session client) {
    return ofThisCycle.computeIfAbsent(client.id, id -> ofLastCycle.getOrDefault(id, lookedUs));
  }

  void endCycle(long nowUs) {
    lookedUs = lastCycleUs;
    lastCycleUs = nowUs;
    if (!ofThisCycle.isEmpty() || !ofLastCycle.isEmpty()) {
      ofLastCycle = ofThisCycle;
      ofThisCycle = new HashMap<>();
    }
  }
}
