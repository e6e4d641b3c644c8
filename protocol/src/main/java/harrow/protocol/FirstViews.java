package harrow.protocol;

import static harrow.protocol.station.Agenda.NEVER;

import harrow.protocol.membership.Group;
import harrow.protocol.station.Level;
import harrow.protocol.station.Promised;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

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

  /**
   * The groups whose deliveries wait meanwhile. None waits for a group that is much further flung,
   * since that one lacks the network's answers, and not the processor.
   */
  static Set<String> heldUpAmong(List<Group> groups) {
    long nearestUs =
        groups.stream()
            .filter(group -> !group.isSettled())
            .mapToLong(Group::reachUs)
            .min()
            .orElse(NEVER);
    return groups.stream()
        .filter(group -> nearestUs <= group.reachUs() + Level.BADLY_STARVED.cycleUs())
        .map(Group::name)
        .collect(Collectors.toSet());
  }
}
