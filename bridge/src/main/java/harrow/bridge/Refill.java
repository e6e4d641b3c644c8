package harrow.bridge;

import harrow.client.KeptEvent;
import harrow.client.KeptMessage;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;

/** Reads from the node's disk what sessions have {@link Postponed}, once they have room for it. */
final class Refill {
  /** Twice the time in which a node catches up once its disk has room. */
  private static final long CATCH_UP_MS = 600_000;

  private static final long SEEK_MS = 5000;

  /** The groups whose disk has failed, and may yet get what it lacks. */
  private final Map<String, Long> doubtedUntilMs = new HashMap<>();

  private long seekAtMs = Long.MIN_VALUE;

  /**
   * Nothing says when the node has fetched a message that it told live, and a reading takes the
   * whole log. So those that are awaited are sought at gaps that double, anew after each view.
   */
  private long awaitedAtMs = Long.MIN_VALUE;

  private long awaitedGapMs = SEEK_MS;
  private final Groups groups;
  private final Sessions sessions;
  private final LongSupplier clock;
  private final Set<String> reading = new HashSet<>();

  /** By group, since when a log that is wanted has given nothing. */
  private final Map<String, Long> silentSinceMs = new HashMap<>();

  Refill(Groups groups, Sessions sessions, LongSupplier clock) {
    this.clock = clock;
    this.groups = groups;
    this.sessions = sessions;
  }

  void on(KeptEvent event) {
    if (event instanceof KeptEvent.Failed failed) {
      doubtedUntilMs.put(failed.group(), Long.MAX_VALUE);
    } else if (event instanceof KeptEvent.UpToDate sound) {
      doubtedUntilMs.replace(sound.group(), Long.MAX_VALUE, clock.getAsLong() + CATCH_UP_MS);
    }
  }

  /** A new view may bring a member that has what is awaited. */
  void seekSoon() {
    awaitedAtMs = Long.MIN_VALUE;
    awaitedGapMs = SEEK_MS;
  }

  private void seekAwaited(long nowMs) {
    if (sessions.all().stream().noneMatch(session -> session.postponed.lacksAny())) {
      seekSoon();
    } else if (nowMs >= awaitedAtMs) {
      awaitedAtMs = nowMs + awaitedGapMs;
      awaitedGapMs = Math.min(2 * awaitedGapMs, CATCH_UP_MS / 2);
      sessions.all().forEach(session -> session.postponed.seekAwaited());
    }
  }

  void tick() {
    long nowMs = clock.getAsLong();
    if (nowMs >= seekAtMs) {
      seekAtMs = nowMs + SEEK_MS;
      doubtedUntilMs.values().removeIf(untilMs -> untilMs < nowMs);
      sessions.all().forEach(session -> session.seekAgain(doubtedUntilMs.keySet(), nowMs));
      seekAwaited(nowMs);
    }
    sessions.all().stream()
        .filter(session -> !session.inbox.isBehind())
        .flatMap(session -> session.postponed.groups().stream())
        .filter(reading::add)
        .toList()
        .forEach(this::read);
    Map.copyOf(silentSinceMs)
        .forEach((group, sinceMs) -> {
          if (nowMs - sinceMs >= SEEK_MS && hasFailed(group)) {
            endWait(group, takersOf(group));
          }
        });
  }

  private boolean hasFailed(String group) {
    return doubtedUntilMs.getOrDefault(group, 0L) == Long.MAX_VALUE;
  }

  private void endWait(String group, Map<Session, Set<String>> takers) {
    takers.forEach((session, sought) -> session.onRefilled(group, sought, clock.getAsLong()));
  }

  private Map<Session, Set<String>> takersOf(String group) {
    Map<Session, Set<String>> takers = new HashMap<>();
    for (Session session : sessions.all()) {
      if (!session.inbox.isBehind() && session.postponed.groups().contains(group)) {
        takers.put(session, new HashSet<>(session.postponed.of(group)));
      }
    }
    return takers;
  }

  private void read(String group) {
    Map<Session, Set<String>> takers = takersOf(group);
    silentSinceMs.putIfAbsent(group, clock.getAsLong());
    var _ =
        groups
            .log(group, message -> offer(message, takers))
            .thenAccept(failure -> {
              reading.remove(group);
              if (failure.isEmpty()) {
                silentSinceMs.remove(group);
              }
              // A failed disk tells what it has, and what it lacks is sought again.
              if (failure.isEmpty() || hasFailed(group)) {
                endWait(group, takers);
              }
            });
  }

  /**
   * A session that is full again takes no more of this reading, or it would get them out of order.
   */
  private void offer(KeptMessage message, Map<Session, Set<String>> takers) {
    silentSinceMs.put(message.group(), clock.getAsLong());
    String id = message.id();
    if (takers.keySet().stream().anyMatch(each -> each.postponed.of(message.group()).contains(id))
        && Envelope.unwrap(message).orElse(null) instanceof Publication fresh) {
      takers.values().forEach(sought -> sought.remove(id));
      takers.keySet().removeIf(session -> !session.refill(new Dated(fresh, clock.getAsLong()), id));
    }
  }
}
