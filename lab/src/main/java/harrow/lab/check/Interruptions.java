package harrow.lab.check;

import harrow.lab.record.Promise;
import harrow.lab.schedule.Epoch;
import harrow.lab.schedule.History;
import java.util.Arrays;
import java.util.List;

/**
 * The start or the end of a stall or of a bad link is a touch, and restarts the clock of {@link
 * Deadlines}. One that keeps coming and going would so excuse its whole group for ever. Here the
 * clock runs on through such touches, for the members that none of them excuses.
 */
final class Interruptions {
  private final Evidence evidence;
  private final Touches touches;
  private final List<Epoch> epochs;

  private Interruptions(Evidence evidence, Touches touches) {
    this.evidence = evidence;
    this.touches = touches;
    this.epochs = evidence.history.epochs();
  }

  static void check(Evidence evidence, Touches touches) {
    Interruptions all = new Interruptions(evidence, touches);
    for (int index = 1; index + 1 < all.epochs.size(); index++) {
      if (!all.onlyInterrupts(index) && all.onlyInterrupts(index + 1)) {
        for (int[] nodes : all.epochs.get(index).sides()) {
          all.checkSide(index, nodes);
        }
      }
    }
  }

  /**
   * Whether the touch that began this epoch left the sides, the cuts and the addresses as they
   * were.
   */
  private boolean onlyInterrupts(int index) {
    Epoch before = epochs.get(index - 1);
    Epoch epoch = epochs.get(index);
    return Arrays.deepEquals(before.sides().toArray(), epoch.sides().toArray())
        && before.lasting().cuts().equals(epoch.lasting().cuts())
        && epoch.sides().stream().noneMatch(side -> epoch.readdressedSince(before, side));
  }

  private void checkSide(int first, int[] nodes) {
    long fromUs = touches.lastTouchUs(first);
    long dueUs = touches.restUs(first, nodes);
    if (dueUs <= touches.untilUs(first)) {
      return;
    }
    int[] steady = nodes;
    for (int index = first; index == first || touches.untilUs(index - 1) < dueUs; index++) {
      if (index == epochs.size() || (index > first && !onlyInterrupts(index))) {
        return;
      }
      Epoch epoch = epochs.get(index);
      steady = Arrays.stream(steady).filter(node -> !epoch.excuses(node)).toArray();
      dueUs = Math.max(dueUs, fromUs + evidence.history.deadlineUs(index, History.QUIET_US, nodes));
    }
    Side side = new Side(evidence, nodes, steady, dueUs);
    if (!side.eachHadAnExactViewSince(fromUs)) {
      evidence.breach(
          Promise.DEADLINES,
          dueUs,
          "since \"%s\" only stalls and bad links came and went, yet a side of %d had no view of its own: %s"
              .formatted(
                  epochs.get(first).step().orElseThrow().describe(),
                  side.size(),
                  side.describe(dueUs)));
    }
  }
}
