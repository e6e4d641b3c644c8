package harrow.node.clients;

import harrow.protocol.api.Bulk;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Minds the time for the groups whose stores nobody uses (X2). The wall clock serves as theirs
 * until it proves to differ from another member's.
 */
final class IdleClocks {

  private final StoreDesk desk;
  private final Bulk bulk;
  private final Set<String> unchecked = new LinkedHashSet<>();

  IdleClocks(StoreDesk desk, Bulk bulk) {
    this.desk = desk;
    this.bulk = bulk;
  }

  void onView(String group) {
    unchecked.add(group);
  }

  void advance() {
    if (unchecked.isEmpty()) {
      return;
    }
    long wallUs = desk.wallUs();
    unchecked.removeIf(group -> wallUs == 0 || bulk.checkClock(group, wallUs));
  }
}
