package harrow.node.clients;

import harrow.protocol.api.Priority;
import harrow.store.Replica;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;

/** Gives the store its work, and bounds the part of it that other members cause. */
final class StoreJobs {
  /**
   * For what members have sent and the disk has yet to take. One group may have half. The rest is
   * dropped, and fetched by the exchange, so a slow disk holds up no group.
   */
  private static final long MAX_INBOUND_BYTES = 16 << 20;

  /** What a queued job takes besides its bytes. */
  private static final int JOB_BYTES = 256;

  /**
   * The store works in the order given, so all groups together give it only so many of their
   * clients' writes of one priority. That fills a transaction, and is all that a more urgent one
   * waits for.
   */
  private static final int WINDOW = 1024;

  private final Store store;
  private final Runnable wake;
  private final Map<String, Long> inboundByGroup = new HashMap<>();
  private final Map<Priority, Map<String, Integer>> startedByGroup = new EnumMap<>(Priority.class);
  private long inboundBytes;
  private int openWrites;
  private int abandonedWrites;

  StoreJobs(Store store, Runnable wake) {
    this.store = store;
    this.wake = wake;
  }

  /**
   * Gives the store something that a member sent, unless too much is waiting. Returns whether it
   * did.
   */
  boolean offer(String group, int bytes, Consumer<Replica> work) {
    long weight = JOB_BYTES + (long) bytes;
    if (inboundBytes >= MAX_INBOUND_BYTES
        || inboundByGroup.getOrDefault(group, 0L) >= MAX_INBOUND_BYTES / 2) {
      return false;
    }
    inboundBytes += weight;
    inboundByGroup.merge(group, weight, Long::sum);
    store.write(
        replicas -> run(work, replicas.of(group)),
        _ -> {
          inboundBytes -= weight;
          if (inboundByGroup.merge(group, -weight, Long::sum) == 0) {
            inboundByGroup.remove(group);
            wake.run();
          }
        });
    return true;
  }

  boolean isKeepingUp(String group) {
    return !inboundByGroup.containsKey(group);
  }

  /** Has the store do something whose answer nobody awaits. */
  void tell(String group, Consumer<Replica> work) {
    store.write(replicas -> run(work, replicas.of(group)), _ -> {});
  }

  private static boolean run(Consumer<Replica> work, Replica replica) {
    work.accept(replica);
    return true;
  }

  /** Has the store do something whose answer a stopping node waits for. */
  <T> Store.Ticket write(String group, Function<Replica, T> work, Consumer<Store.Answer<T>> done) {
    openWrites++;
    return store.write(
        replicas -> work.apply(replicas.of(group)),
        answer -> {
          openWrites--;
          wake.run();
          done.accept(answer);
        });
  }

  /** How many more of that group's writes may start. The groups that are writing share alike. */
  int roomFor(String group, Priority priority) {
    Map<String, Integer> started = startedByGroup.getOrDefault(priority, Map.of());
    int sharers = started.size() + (started.containsKey(group) ? 0 : 1);
    return Math.ceilDiv(WINDOW, sharers) - started.getOrDefault(group, 0);
  }

  void countStarted(String group, Priority priority, int change) {
    startedByGroup
        .computeIfAbsent(priority, _ -> new HashMap<>())
        .merge(group, change, (was, more) -> was + more == 0 ? null : was + more);
  }

  /** Counts the writes that the disk still has, and whose clients have stopped waiting. */
  void countAbandoned(int change) {
    abandonedWrites += change;
  }

  boolean hasAbandonedWrites() {
    return abandonedWrites > 0;
  }

  boolean hasOpenWrites() {
    return openWrites > 0;
  }
}
