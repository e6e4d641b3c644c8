package harrow.bridge;

import harrow.bridge.Retained.Value;
import harrow.client.Outcome;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Retained values that were delivered in a later view than they were published in. Another side may
 * have published since, and only such a value's own bridge knows exactly how long it waited. So it
 * is served, but replaces nothing and goes into no round until that bridge has sent it with its
 * age. Its publisher is not answered before then.
 */
final class LateValues {
  /** The age comes within a round trip, unless its bridge is gone. */
  static final long PATIENCE_MS = 10_000;

  /** Overflow gives up waiting for the oldest. */
  private static final long MOST_BYTES = 8 << 20;

  record Late(Value value, long deliveredMs) {
    /** Returns it as it competes without its bridge, or nothing if it cannot beat this one. */
    Optional<Value> against(Optional<Value> held) {
      return Optional.of(held.map(first -> first.against(value)).orElse(value))
          .filter(value::isCopyOf);
    }
  }

  private record Own(Value value, CompletableFuture<Optional<Outcome>> told) {}

  private final Map<String, Late> byTopic = new LinkedHashMap<>();

  /** Each holds a place in an {@link Outbox}, which bounds them. */
  private final Map<Stamp, Own> untold = new LinkedHashMap<>();

  private long bytes;

  void add(Value value, long nowMs) {
    remove(value.topic());
    byTopic.put(value.topic(), new Late(value, nowMs));
    bytes += value.bytes();
  }

  void remove(String topic) {
    Late old = byTopic.remove(topic);
    bytes -= old == null ? 0 : old.value().bytes();
  }

  Optional<Value> on(String topic) {
    return Optional.ofNullable(byTopic.get(topic)).map(Late::value);
  }

  List<Value> all() {
    return byTopic.values().stream().map(Late::value).toList();
  }

  /** Returns the oldest, if it can be waited for no longer. */
  Optional<Late> overdue(long nowMs) {
    return byTopic.values().stream()
        .findFirst()
        .filter(late -> bytes > MOST_BYTES || nowMs - late.deliveredMs() > PATIENCE_MS);
  }

  /** This bridge must tell the others the age of its own value. */
  void owe(Value own) {
    untold.putIfAbsent(own.lineage().stamp(), new Own(own, new CompletableFuture<>()));
  }

  List<Value> owed(String group) {
    List<Value> owed = new ArrayList<>(untold.values().stream().map(Own::value).toList());
    owed.removeIf(value -> !value.publication().group().equals(group));
    return owed;
  }

  /** The failure is empty if the members on this side have its age. */
  void told(Value own, Optional<Outcome> failure) {
    Optional.ofNullable(untold.remove(own.lineage().stamp()))
        .ifPresent(each -> each.told().complete(failure));
  }

  /** Returns how a publication ends, given that its message has ended so. */
  CompletableFuture<Outcome> outcome(Stamp stamp, Outcome sent) {
    Own own = untold.get(stamp);
    return own == null || !(sent instanceof Outcome.Confirmed)
        ? CompletableFuture.completedFuture(sent)
        : own.told().thenApply(failure -> failure.orElse(sent));
  }
}
