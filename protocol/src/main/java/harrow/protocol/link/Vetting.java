package harrow.protocol.link;

import harrow.protocol.roster.Roster;
import java.util.function.Predicate;

/** Says whether the node has done what it can to hear of a device's revocation (R7). */
public interface Vetting {
  /**
   * What else a group must fit into the heal that brings it a device.
   *
   * @param pairs how many pairs of members it may have had to try (T8), or 0 if it did not miss it
   * @param roundTripUs the longest in the group, or to the device
   */
  record Merge(int pairs, long roundTripUs) {}

  /**
   * Whether a group may deal with that device, which has waited since then. If not, the node asks
   * its other peers for as long as the caller keeps asking.
   */
  boolean clears(Link device, long sinceUs, Merge merge);

  /** Until now the node has shared a key with those devices. */
  void onViewEnded(Roster former, Roster next, Predicate<Link> wasListed);

  /** Whether the node has just woken from so long a pause that its views vouch for nobody. */
  boolean hasSlept();
}
