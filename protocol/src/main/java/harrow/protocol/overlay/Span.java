package harrow.protocol.overlay;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;

/**
 * The longest round trip known in a tree, queues aside. All waiting in a view change is reckoned
 * from it, so it must fall as well as rise: a link's first samples may be those of a busy start.
 */
final class Span {
  private static final long STEP_US = 20 * MS;

  /** Longer than a view change needs to know of the edges that it has lost. */
  private static final long MEMORY_US = 3 * SECOND;

  private long us;
  private long tooWideSinceUs = NEVER;

  /** A parent's word. */
  void adopt(long toldUs) {
    us = toldUs;
  }

  /** Takes the longest that is known now, and returns whether the children should be told. */
  boolean follow(long nowUs, long longestUs, boolean calm) {
    boolean tooWide = calm && exceeds(us, longestUs);
    tooWideSinceUs = tooWide ? Math.min(tooWideSinceUs, nowUs) : NEVER;
    if (exceeds(longestUs, us) || nowUs - tooWideSinceUs >= MEMORY_US) {
      us = longestUs;
      return true;
    }
    return false;
  }

  static boolean exceeds(long oneUs, long otherUs) {
    return oneUs > otherUs + otherUs / 2 + STEP_US;
  }

  long us() {
    return us;
  }
}
