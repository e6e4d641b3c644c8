package harrow.bridge;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/**
 * Holds one group's retained messages back from new subscriptions after a heal, until the node has
 * the other side's values. Each waits for the heals before it, and for no later one.
 */
final class Heal {
  /** A member that gives nothing must not keep all values from them. Later ones still follow. */
  static final long PATIENCE_MS = 60_000;

  private static final long NEVER = Long.MAX_VALUE;

  private final Runnable askNode;

  /** The filters that await the node's present answer, each with the time its patience ends. */
  private Map<Session, Map<String, Long>> waiting = new LinkedHashMap<>();

  /** Those that await its next. They were made since it was asked, so they have patience left. */
  private Map<Session, Map<String, Long>> later = new LinkedHashMap<>();

  private boolean isUnasked;
  private long dueMs = NEVER;

  Heal(Runnable askNode) {
    this.askNode = askNode;
  }

  void onMerge() {
    isUnasked = true;
  }

  /** Returns whether that subscription is to be served later. */
  boolean holds(Session session, String filter, long nowMs) {
    if (isUnasked && dueMs == NEVER) {
      ask(nowMs);
    }
    if (dueMs != NEVER) {
      (isUnasked ? later : waiting)
          .computeIfAbsent(session, _ -> new LinkedHashMap<>())
          .putIfAbsent(filter, nowMs + PATIENCE_MS);
    }
    return dueMs != NEVER;
  }

  private void ask(long nowMs) {
    isUnasked = false;
    dueMs = nowMs + PATIENCE_MS;
    askNode.run();
  }

  /** The node has told all that it can, which subscribers may be given at that time. */
  void onAnswer(long atMs) {
    dueMs = dueMs == NEVER ? NEVER : Math.min(dueMs, atMs);
  }

  /** Serves those whose wait is over, and forgets those that have ended. */
  void advance(long nowMs, Predicate<Session> exists, BiConsumer<Session, Set<String>> serve) {
    prune(waiting, exists);
    prune(later, exists);
    if (nowMs >= dueMs) {
      Map<Session, Map<String, Long>> due = waiting;
      waiting = later;
      later = new LinkedHashMap<>();
      dueMs = NEVER;
      if (!waiting.isEmpty()) {
        ask(nowMs);
      }
      due.forEach((session, filters) -> serve.accept(session, filters.keySet()));
    }
    takeOverdue(nowMs).forEach(serve);
  }

  private Map<Session, Set<String>> takeOverdue(long nowMs) {
    Map<Session, Set<String>> overdue = new LinkedHashMap<>();
    waiting.forEach((session, filters) ->
        filters.forEach((filter, untilMs) -> {
          if (nowMs >= untilMs) {
            overdue.computeIfAbsent(session, _ -> new LinkedHashSet<>()).add(filter);
          }
        }));
    waiting.forEach((_, filters) -> filters.values().removeIf(untilMs -> nowMs >= untilMs));
    return overdue;
  }

  private static void prune(Map<Session, Map<String, Long>> filters, Predicate<Session> exists) {
    filters.keySet().removeIf(exists.negate());
    filters.forEach(
        (session, all) -> all.keySet().removeIf(filter -> !session.subscriptions.has(filter)));
  }
}
