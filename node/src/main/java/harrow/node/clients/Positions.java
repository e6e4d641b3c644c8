package harrow.node.clients;

import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;

/** Where one client stopped hearing each group, until its next view of that group. */
final class Positions {
  /** Far more groups than a node can be in. Overflow forgets the oldest. */
  private static final int MAX_GROUPS = 4096;

  private final SequencedMap<String, Position> byGroup = new LinkedHashMap<>();

  void put(String group, Position position) {
    byGroup.putLast(group, position);
    if (byGroup.size() > MAX_GROUPS) {
      byGroup.pollFirstEntry();
    }
  }

  Optional<Position> take(String group) {
    return Optional.ofNullable(byGroup.remove(group));
  }
}
