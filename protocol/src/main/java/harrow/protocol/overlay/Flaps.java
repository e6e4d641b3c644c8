package harrow.protocol.overlay;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.roster.Member;
import harrow.protocol.roster.Rank;
import harrow.protocol.roster.Roster;
import java.util.List;

/**
 * Whether a member's own link keeps failing (T16), as in BGP's flap damping. It is cut off when a
 * view loses most of the group and keeps nobody of another site. Once may be chance.
 */
final class Flaps {
  /** Two cuts this close together make a third likely, and so long without one is a recovery. */
  private static final long MEMORY_US = 120 * SECOND;

  private long cutUs = LONG_AGO;
  private long repeatedUs = LONG_AGO;

  /** The size of its side while it is cut off, and otherwise 0. */
  private int side;

  /** That view has been installed, without those members, the best first, who did not leave. */
  void onView(long nowUs, Roster roster, List<Member> lost) {
    long best = roster.get(0).rank();
    if (roster.size() > side) {
      side = 0;
    }
    if (lost.size() > roster.size() && Rank.sameSite(best, roster.get(roster.size() - 1).rank())) {
      if (side == 0 && (areRecent(nowUs) || couldBeReplaced(roster, lost))) {
        repeatedUs = nowUs - cutUs < MEMORY_US ? nowUs : repeatedUs;
        cutUs = nowUs;
      }
      side = roster.size();
    }
  }

  /** A whole site that only hung from the others has no work that anybody could take over. */
  private static boolean couldBeReplaced(Roster side, List<Member> lost) {
    long best = side.get(0).rank();
    return best < lost.getFirst().rank()
        || lost.stream().filter(each -> Rank.sameSite(each.rank(), best)).count() >= side.size();
  }

  boolean areRecent(long nowUs) {
    return nowUs - repeatedUs < MEMORY_US;
  }
}
