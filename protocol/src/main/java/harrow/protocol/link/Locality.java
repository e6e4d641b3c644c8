package harrow.protocol.link;

import static harrow.protocol.link.Distance.NEAR_US;

import harrow.protocol.station.Level;

/** Whether one path stays within the site: by labels, by its round trips, or by a vote (D5). */
final class Locality {
  private static final int QUICK_IN_A_ROW = 3;

  /** D12: both ends take the path for a local one, though it may be too slow to show that. */
  boolean agreed;

  /** A path through a relay leaves the site, whatever the labels or a vote say. */
  boolean relayed;

  private boolean near;
  private boolean labelled;
  private int quickWanted = 1;
  private int slowInARow;

  /** Both ends have labels, which override what is measured. */
  void label(boolean sameSite) {
    labelled = true;
    near = sameSite;
    agreed = false;
  }

  boolean isLabelled() {
    return labelled;
  }

  void startOver() {
    labelled = near = agreed = false;
    quickWanted = 1;
  }

  /** This node has lately been paused, so slow samples may be its own doing. */
  void onStall() {
    slowInARow = 0;
  }

  /**
   * A path is near if its first round trip is short, or several in a row, which jitter alone seldom
   * gives. It stays so until its least round trip doubles, so that none flaps between the two.
   */
  void onRoundTrip(long sampleUs, long leastUs, Level peerLevel, boolean mayBePassing) {
    // A peer that is short of processor time is seldom quick twice running, however near it is.
    int quickNeeded = peerLevel != Level.IDLE ? 1 : QUICK_IN_A_ROW;
    boolean quick = sampleUs < NEAR_US && !mayBePassing;
    quickWanted = quick ? Math.clamp(quickWanted - 1, 0, quickNeeded - 1) : QUICK_IN_A_ROW;
    // Two starved nodes delay each other as steadily as a longer route would.
    boolean slow = sampleUs >= 2 * NEAR_US && !peerLevel.isStarved();
    slowInARow = slow ? Math.min(slowInARow + 1, QUICK_IN_A_ROW) : 0;
    boolean stays = leastUs < 2 * NEAR_US || slowInARow < QUICK_IN_A_ROW;
    near = labelled ? near : quickWanted == 0 || (near && stays);
  }

  /** Whether another sample may well show that the path is near. */
  boolean seemsNear() {
    return !labelled && !relayed && isFar() && quickWanted < QUICK_IN_A_ROW;
  }

  /** Whether the path leaves the site, or may. */
  boolean isFar() {
    return relayed || (!near && !agreed);
  }

  /** M1: a vote can be wrong, and nothing but the bill would show that on an idle link. */
  boolean isFree() {
    return near && !relayed;
  }
}
