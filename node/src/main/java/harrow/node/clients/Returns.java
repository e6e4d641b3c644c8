package harrow.node.clients;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Decides whether a client that does not say how far it had heard may be coming back. A node cannot
 * tell one program from another, so it may whenever such a client has been cut off from the group.
 */
final class Returns {
  /** Far more groups than a node can be in. After overflow any client may be coming back. */
  private static final int MAX_GROUPS = 4096;

  /** The groups that each such client has joined, and not asked to leave. */
  private final Map<Session, Set<String>> unsaid = new HashMap<>();

  private final Set<String> cutOff = new HashSet<>();
  private boolean hasOverflowed;

  boolean mayBeReturning(String group) {
    // Nothing orders a join after the end of another connection, which may still wait to be read.
    return hasOverflowed
        || cutOff.contains(group)
        || unsaid.entrySet().stream()
            .anyMatch(each -> each.getValue().contains(group) && each.getKey().hasHungUp());
  }

  void onJoin(Session session, String group) {
    add(unsaid.computeIfAbsent(session, _ -> new HashSet<>()), group);
  }

  void onLeave(Session session, String group) {
    if (unsaid.get(session) instanceof Set<String> groups) {
      groups.remove(group);
    }
  }

  void onDisconnect(Session session) {
    if (unsaid.remove(session) instanceof Set<String> groups) {
      groups.forEach(group -> add(cutOff, group));
    }
  }

  private void add(Set<String> groups, String group) {
    hasOverflowed |= groups.size() >= MAX_GROUPS;
    if (!hasOverflowed) {
      groups.add(group);
    }
  }
}
