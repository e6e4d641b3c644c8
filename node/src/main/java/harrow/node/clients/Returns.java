package harrow.node.clients;

import harrow.protocol.api.Protocol;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Decides whether a client that does not say how far it had heard may be coming back. A node cannot
 * tell one program from another, so it may whenever such a client has been cut off from the group.
 * One that is only passing can be coming back only if it was passing before.
 */
final class Returns {
  /** Far more than a node can be in. After overflow any client may be coming back. */
  private static final int MAX_STAYS = 8192;

  private record Stay(String group, boolean passing) {}

  private final Protocol protocol;

  /** What each such client has joined, and not asked to leave. */
  private final Map<Session, Set<Stay>> unsaid = new HashMap<>();

  private final Set<Stay> cutOff = new HashSet<>();
  private boolean hasOverflowed;

  Returns(Protocol protocol) {
    this.protocol = protocol;
  }

  boolean mayBeReturning(String group, boolean passing) {
    return wasCutOff(new Stay(group, true)) || (!passing && wasCutOff(new Stay(group, false)));
  }

  private boolean wasCutOff(Stay stay) {
    // Nothing orders a join after the end of another connection, which may still wait to be read.
    return isUnended(stay, Session::hasHungUp)
        || protocol.wasInEarlierRun(stay.group, stay.passing);
  }

  private boolean isUnended(Stay stay, Predicate<Session> counts) {
    return hasOverflowed
        || cutOff.contains(stay)
        || unsaid.entrySet().stream()
            .anyMatch(each -> each.getValue().contains(stay) && counts.test(each.getKey()));
  }

  void onJoin(Session session, String group, boolean passing) {
    add(unsaid.computeIfAbsent(session, _ -> new HashSet<>()), new Stay(group, passing));
    if (passing) {
      protocol.expectVisitor(group, true);
    }
  }

  void onLeave(Session session, String group) {
    if (unsaid.get(session) instanceof Set<Stay> stays) {
      stays.remove(new Stay(group, false));
      Stay visit = new Stay(group, true);
      if (stays.remove(visit)) {
        protocol.expectVisitor(group, isUnended(visit, _ -> true));
      }
    }
  }

  void onDisconnect(Session session) {
    if (unsaid.remove(session) instanceof Set<Stay> stays) {
      stays.forEach(stay -> add(cutOff, stay));
    }
  }

  private void add(Set<Stay> stays, Stay stay) {
    hasOverflowed |= stays.size() >= MAX_STAYS;
    if (!hasOverflowed) {
      stays.add(stay);
    }
  }
}
