package harrow.bridge;

import harrow.client.KeptMessage;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;

/** Reads from the node's disk what sessions have {@link Postponed}, once they have room for it. */
final class Refill {
  private final Groups groups;
  private final Sessions sessions;
  private final LongSupplier clock;
  private final Set<String> reading = new HashSet<>();

  Refill(Groups groups, Sessions sessions, LongSupplier clock) {
    this.clock = clock;
    this.groups = groups;
    this.sessions = sessions;
  }

  void tick() {
    sessions.all().stream()
        .filter(session -> !session.inbox.isBehind())
        .flatMap(session -> session.postponed.groups().stream())
        .filter(reading::add)
        .toList()
        .forEach(this::read);
  }

  private void read(String group) {
    Map<Session, Set<String>> takers = new HashMap<>();
    for (Session session : sessions.all()) {
      if (!session.inbox.isBehind() && session.postponed.groups().contains(group)) {
        takers.put(session, Set.copyOf(session.postponed.of(group)));
      }
    }
    var _ =
        groups
            .log(group, message -> offer(message, takers.keySet()))
            .thenAccept(failure -> {
              reading.remove(group);
              if (failure.isEmpty()) {
                takers.forEach(
                    (session, sought) -> session.onRefilled(group, sought, clock.getAsLong()));
              }
            });
  }

  /**
   * A session that is full again takes no more of this reading, or it would get them out of order.
   */
  private static void offer(KeptMessage message, Set<Session> takers) {
    if (takers.stream()
        .anyMatch(each -> each.postponed.of(message.group()).contains(message.id()))) {
      Envelope.unwrap(message)
          .ifPresent(fresh -> takers.removeIf(session -> !session.refill(fresh, message.id())));
    }
  }
}
