package harrow.bridge;

import harrow.bridge.Retained.Value;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * One group's values that were replaced by an older one, which had waited. The bridge of that one
 * knows its date best, and restores them, but it may be gone. So every bridge keeps them, asks who
 * is there, and restores them itself unless that bridge has had its say.
 */
final class Displaced {
  /** An undoing comes within a round trip. Each bridge adds up to as much, so one asks first. */
  private static final long PATIENCE_MS = 3000;

  private static final long ANSWER_MS = 10_000;

  /** Overflow restores the oldest at once. */
  private static final long MOST_BYTES = 8 << 20;

  private static final class Watch {
    final Value value;
    final long dueMs;

    /** The bridges whose values have replaced it, and which have yet to stand by them. */
    final Set<String> silent = new HashSet<>();

    /** One of them holds other values than this bridge, so it may have missed its own. */
    boolean absent;

    /** The round in which the last of those values came. */
    String round = "";

    Watch(Value value, long dueMs) {
      this.value = value;
      this.dueMs = dueMs;
    }
  }

  private final Map<String, Watch> byTopic = new LinkedHashMap<>();
  private final Clocks clocks;
  private final Retained retained;
  private long bytes;

  Displaced(Clocks clocks, Retained retained) {
    this.clocks = clocks;
    this.retained = retained;
  }

  /**
   * A value has been delivered, and takes the place of another.
   *
   * @param named what its bridge served when it was published
   */
  void onReplaced(Value old, Value fresh, List<Stamp> named, String round) {
    Watch watch = byTopic.get(old.topic());
    Value latest = watch != null && watch.value.sinceMs() >= old.sinceMs() ? watch.value : old;
    // It is no matter of dates if its bridge had seen the old one: a clock may have stood still.
    if (named.contains(old.lineage().stamp()) || !seemsOlder(fresh, latest)) {
      remove(old.topic());
      return;
    }
    if (watch == null || !watch.value.isCopyOf(latest)) {
      remove(old.topic());
      long patienceMs = PATIENCE_MS + Math.floorMod(clocks.self().hashCode(), PATIENCE_MS);
      watch = new Watch(latest, clocks.nowMs() + patienceMs);
      byTopic.put(old.topic(), watch);
      bytes += latest.bytes();
    }
    watch.silent.add(fresh.lineage().stamp().author());
    watch.round = round;
  }

  /** A bridge that holds the same values in a later round has seen no need to undo its own. */
  void onDigest(String author, boolean same, String round) {
    for (Watch watch : List.copyOf(byTopic.values())) {
      if (!watch.round.equals(round) && watch.silent.remove(author)) {
        watch.absent |= !same;
        if (watch.silent.isEmpty() && !watch.absent) {
          remove(watch.value.topic());
        }
      }
    }
  }

  void tick(Reconciliation round) {
    for (Iterator<Watch> watches = byTopic.values().iterator(); watches.hasNext(); ) {
      Watch watch = watches.next();
      long overdueMs = bytes > MOST_BYTES ? ANSWER_MS : clocks.nowMs() - watch.dueMs;
      if (overdueMs < 0) {
        return;
      }
      Optional<Value> older =
          retained.on(watch.value.topic()).filter(held -> seemsOlder(held, watch.value));
      if (older.isEmpty() || overdueMs >= ANSWER_MS) {
        watches.remove();
        bytes -= watch.value.bytes();
        older.ifPresent(held -> round.undo(held.lineage().stamp(), watch.value));
      } else if (watch.round.equals(round.round())) {
        round.ask();
      }
    }
  }

  private static boolean seemsOlder(Value value, Value other) {
    return value.sinceMs() + Clocks.PRECISION_MS < other.sinceMs()
        && !value.lineage().stamp().covers(other.lineage().stamp());
  }

  private void remove(String topic) {
    Watch old = byTopic.remove(topic);
    bytes -= old == null ? 0 : old.value.bytes();
  }
}
