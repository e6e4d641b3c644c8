package harrow.node.clients;

import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.store.Had;
import harrow.store.Unread;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.stream.Stream;

/**
 * Takes what a group's consumers have acknowledged to the disk, one write at a time (H6). While the
 * disk takes nothing it is remembered here, so that no client is told again.
 */
final class Acknowledgements {
  private static final long RETRY_US = 2 * SECOND;

  /** Overflow forgets the oldest, whose messages are then repeated. */
  private static final int MAX_CONSUMERS = 256;

  private final StoreDesk desk;
  private final String group;
  private final SequencedMap<String, Had> waiting = new LinkedHashMap<>();

  /** The store's thread reads this while a write is open. */
  private final SequencedMap<String, Had> uncommitted = new LinkedHashMap<>();

  private boolean writing;
  private boolean triedAtStop;
  private boolean hasQueuedRest;
  private long retryUs;

  Acknowledgements(StoreDesk desk, String group) {
    this.desk = desk;
    this.group = group;
  }

  /** Where a consumer's next acknowledgement goes. */
  Had of(String consumer) {
    hasQueuedRest = false;
    return in(waiting, consumer);
  }

  /** What the disk may not know yet. */
  Had unsaved(String consumer) {
    Had both = new Had();
    both.addAll(uncommitted.getOrDefault(consumer, new Had()));
    both.addAll(waiting.getOrDefault(consumer, new Had()));
    return both;
  }

  /** Does what is due, and returns when more will be. */
  long advance(long nowUs) {
    if (writing && desk.isStopping() && !hasQueuedRest) {
      // The node may be gone before it hears of the open write.
      hasQueuedRest = true;
      queueAll();
    }
    if (writing || isIdle()) {
      return NEVER;
    }
    // A stopping node cannot wait for its next try.
    if (nowUs < retryUs && (!desk.isStopping() || triedAtStop)) {
      return retryUs;
    }
    triedAtStop = desk.isStopping();
    waiting.forEach((consumer, had) -> in(uncommitted, consumer).addAll(had));
    waiting.clear();
    writing = true;
    desk.jobs.write(
        group,
        replica -> {
          uncommitted.forEach((consumer, had) -> Unread.acknowledge(replica.kept(), consumer, had));
          return true;
        },
        answer -> {
          writing = false;
          answer.match(_ -> uncommitted.clear(), _ -> retryUs = desk.nowUs() + RETRY_US);
        });
    return NEVER;
  }

  /** Hands the disk all that it may lack, and awaits no answer. */
  void queueAll() {
    for (String consumer :
        Stream.concat(uncommitted.keySet().stream(), waiting.keySet().stream())
            .distinct()
            .toList()) {
      Had had = unsaved(consumer);
      desk.jobs.tell(group, replica -> Unread.acknowledge(replica.kept(), consumer, had));
    }
  }

  boolean isIdle() {
    return waiting.isEmpty() && uncommitted.isEmpty();
  }

  private static Had in(SequencedMap<String, Had> all, String consumer) {
    Had had = all.computeIfAbsent(consumer, _ -> new Had());
    if (all.size() > MAX_CONSUMERS) {
      all.pollFirstEntry();
    }
    return had;
  }
}
