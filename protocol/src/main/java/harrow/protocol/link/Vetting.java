package harrow.protocol.link;

import harrow.protocol.roster.Roster;
import java.util.function.Predicate;

/** Says whether the node has done what it can to hear of a device's revocation (R7). */
public interface Vetting {
  /**
   * Whether a group may deal with that device, which has waited since then. If not, the node asks
   * its other peers for as long as the caller keeps asking.
   *
   * @param wasLost whether the group has been missing it
   */
  boolean clears(Link device, long sinceUs, boolean wasLost);

  /** Until now the node has shared a key with those devices. */
  void onViewEnded(Roster former, Roster next, Predicate<Link> wasListed);

  /** Whether the node has just woken from so long a pause that its views vouch for nobody. */
  boolean hasSlept();
}
