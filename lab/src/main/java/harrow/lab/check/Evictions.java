package harrow.lab.check;

import harrow.lab.record.Roster;
import harrow.lab.schedule.History;
import java.util.HashSet;
import java.util.Set;

/**
 * Counts the views that put out a member for no reason. That breaks no promise if the member is
 * back in time, and soon after an event it is not a needless view either, so it would go unseen.
 */
final class Evictions {
  private Evictions() {}

  static long count(Evidence evidence) {
    return evidence.views.values().stream()
        .filter(view -> view.firstUs() > evidence.zeroUs && evicts(evidence, view))
        .count();
  }

  private static boolean evicts(Evidence evidence, View view) {
    Set<String> compared = new HashSet<>();
    return view.holders().stream()
        .flatMap(holder -> holder.previous().stream())
        .filter(before -> compared.add(before.view()))
        .anyMatch(before -> leavesOutACompanion(evidence, before, view));
  }

  private static boolean leavesOutACompanion(Evidence evidence, Holding before, View view) {
    Roster old = evidence.view(before.view()).roster();
    long atUs = view.firstUs();
    for (int i = 0; i < old.size(); i++) {
      if (!view.roster().listsNode(old.nodeAt(i))
          && evidence.history.together(
              before.node(), old.nodeAt(i), atUs - History.QUIET_US, atUs)) {
        return true;
      }
    }
    return false;
  }
}
