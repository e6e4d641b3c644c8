package harrow.bridge;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** The ids of the kept messages for which one session has had no room. The node's disk has them. */
final class Postponed {
  /** An id is shared among the sessions, so this is its place in a set. */
  static final int ENTRY_BYTES = 48;

  /** Beyond it the session misses them, and is told so. */
  private static final int MOST = 100_000;

  private final Map<String, Set<String>> byGroup = new HashMap<>();
  private int count;

  /** Returns false if there is no room even for that. */
  boolean add(String group, String id) {
    if (count >= MOST) {
      return false;
    }
    count += byGroup.computeIfAbsent(group, _ -> new HashSet<>()).add(id) ? 1 : 0;
    return true;
  }

  void remove(String group, String id) {
    if (byGroup.get(group) instanceof Set<String> ids && ids.remove(id)) {
      count--;
      byGroup.remove(group, Set.of());
    }
  }

  Set<String> groups() {
    return byGroup.keySet();
  }

  Set<String> of(String group) {
    return byGroup.getOrDefault(group, Set.of());
  }

  long bytes() {
    return (long) ENTRY_BYTES * count;
  }

  Map<String, Set<String>> copy() {
    return groups().stream().collect(Collectors.toMap(g -> g, g -> Set.copyOf(of(g))));
  }
}
