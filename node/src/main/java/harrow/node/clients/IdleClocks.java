package harrow.node.clients;

import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.api.Bulk;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Minds the time for the groups whose stores nobody uses (X2). The wall clock serves as theirs
 * until it proves to differ from another member's. It also wakes the stores that are in use when
 * the wall clock is set, since a leap that they found only at a split would be hidden from the
 * other side.
 */
final class IdleClocks {
  /** The group's clock may lag the wall clock by as much anyway. */
  private static final long JUMP_US = SECOND;

  private final StoreDesk desk;
  private final Bulk bulk;
  private final Set<String> unchecked = new LinkedHashSet<>();
  private long wallLeadUs = Long.MAX_VALUE;

  IdleClocks(StoreDesk desk, Bulk bulk) {
    this.desk = desk;
    this.bulk = bulk;
  }

  void onView(String group) {
    unchecked.add(group);
  }

  void advance() {
    if (unchecked.isEmpty() && desk.groups().isEmpty()) {
      return;
    }
    long wallUs = desk.wallUs();
    long leadUs = wallUs - desk.nowUs();
    if (leadUs - JUMP_US > wallLeadUs) {
      desk.groups().forEach(group -> desk.jobs.tell(group, _ -> {}));
      wallLeadUs = leadUs;
    }
    wallLeadUs = Math.min(wallLeadUs, leadUs);
    unchecked.removeIf(group -> wallUs == 0 || bulk.checkClock(group, wallUs));
  }
}
