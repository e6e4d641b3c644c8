package harrow.node.clients;

import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.api.Bulk;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Minds the time for the groups whose stores nobody uses (X2). The wall clock serves as theirs
 * until it is set, or proves to differ from another member's.
 */
final class IdleClocks {
  private static final long STEP_US = SECOND;

  private final StoreDesk desk;
  private final Bulk bulk;
  private final Set<String> unchecked = new LinkedHashSet<>();
  private @Nullable Long leadUs;
  private long lastLeadUs;

  IdleClocks(StoreDesk desk, Bulk bulk) {
    this.desk = desk;
    this.bulk = bulk;
  }

  void onView(String group) {
    unchecked.add(group);
  }

  void advance(long nowUs, Set<String> joined) {
    long wallUs = desk.wallUs();
    unchecked.removeIf(group -> wallUs == 0 || bulk.checkClock(group, wallUs));
    if (wallUs == 0) {
      return;
    }
    // A pause between the two readings would pass for a step, but not twice alike.
    long latestUs = wallUs - nowUs;
    if (Math.abs(latestUs - lastLeadUs) < STEP_US / 100) {
      long stepUs = leadUs == null ? 0 : latestUs - leadUs;
      leadUs = latestUs;
      for (String group : Math.abs(stepUs) > STEP_US ? joined : Set.<String>of()) {
        // A reading that no other member has shared is more likely wrong than the new one.
        if (desk.find(group) == null
            && desk.tenure(group) instanceof Tenure tenure
            && tenure.companyUs != NEVER) {
          desk.engage(group);
          desk.jobs.tell(group, replica -> replica.afterWallClockStep(stepUs));
        }
      }
    }
    lastLeadUs = latestUs;
  }
}
