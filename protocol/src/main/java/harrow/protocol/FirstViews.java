package harrow.protocol;

import static harrow.protocol.station.Agenda.NEVER;

import harrow.protocol.membership.Group;
import harrow.protocol.station.Promised;
import java.util.List;

/**
 * Says whether a node that has just started is still getting into its groups (L20). That lasts
 * until the others of its views have installed them too, since those that started with it share its
 * processors, and each passes the installs on to the next.
 */
final class FirstViews {
  /** Messages wait no longer than this for a group that is slow to take the node in. */
  private static final long LONGEST_US = Promised.SPLIT_US;

  private long firstUs = NEVER;
  private boolean areOver;

  /** Once false, it stays so. */
  boolean areUnderWay(long nowUs, List<Group> groups) {
    if (!areOver && groups.stream().anyMatch(group -> group.viewId() != 0)) {
      firstUs = Math.min(firstUs, nowUs);
      areOver = nowUs - firstUs >= LONGEST_US || groups.stream().allMatch(Group::isSettled);
    }
    return !areOver;
  }
}
