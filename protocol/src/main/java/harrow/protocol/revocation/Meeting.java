package harrow.protocol.revocation;

import static harrow.protocol.station.Agenda.LONG_AGO;

import harrow.protocol.link.Vetting.Merge;
import harrow.protocol.station.Promised;

/**
 * The one deadline for silent peers (R7). A stalled peer cannot be told from one that is off, so it
 * gets all the time that a heal can spare. That counts from when the first stranger was heard, and
 * so overlaps the handshakes and the tree. Strangers of the same heal share it.
 */
final class Meeting {
  /** Finding the stranger may have taken the other half (T8), less a second for the key. */
  private static final long HALF_US = Promised.HEAL_US / 2;

  /** On a short path the key then still comes in half a heal. */
  private static final long LONGEST_US = HALF_US - Promised.FADE_US;

  /** For the report, the gathering, the call with its answers, and the install. */
  private static final int ROUND_TRIPS = 4;

  /** Up to so many pairs are the sides of a group of eight, which are flat and soon searched. */
  private static final int FEW_PAIRS = 16;

  /** What larger sides need more: a second for the search, and the turning of a deeper tree. */
  private static final long LARGE_SIDES_US = 1_300_000;

  private long begunUs = LONG_AGO;

  /** When to stop waiting for silent peers, for a stranger that was first heard then. */
  long endUs(long arrivedUs, Merge merge) {
    begunUs = isOver(arrivedUs) ? arrivedUs : begunUs;
    long spareUs =
        HALF_US
            - (merge.pairs() > FEW_PAIRS ? LARGE_SIDES_US : 0)
            - ROUND_TRIPS * Math.min(merge.roundTripUs(), Promised.LONGEST_RTT_US);
    return Math.min(begunUs, arrivedUs) + Math.min(spareUs, LONGEST_US);
  }

  /** A view has gained members. Whoever let them in may have spent this heal's wait on that. */
  void onMerged(long nowUs) {
    begunUs = isOver(nowUs) ? nowUs - LONGEST_US : begunUs;
  }

  private boolean isOver(long atUs) {
    return atUs - begunUs >= Promised.HEAL_US;
  }
}
