package harrow.lab.check;

import harrow.lab.record.SeatRecord.Membership;
import harrow.lab.schedule.Epoch;
import harrow.lab.schedule.History;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** When each epoch's clock starts. For a restart, that is when the node accepts a client. */
final class Touches {
  private final Evidence evidence;
  private final List<Epoch> epochs;

  /** For each epoch, when its restarted nodes had accepted clients; otherwise its start. */
  private final long[] touchedUs;

  Touches(Evidence evidence) {
    this.evidence = evidence;
    this.epochs = evidence.history.epochs();
    this.touchedUs = IntStream.range(0, epochs.size()).mapToLong(this::touchedUs).toArray();
  }

  /** When the side of these nodes must be at rest, if the epoch lasts that long. */
  long restUs(int index, int... nodes) {
    return lastTouchUs(index) + evidence.history.deadlineUs(index, History.QUIET_US, nodes);
  }

  /** Whether no other touch came at the same instant as this epoch's, or is still under way. */
  boolean alone(int index) {
    return index > 0
        && lastTouchUs(index) == touchedUs[index]
        && epochs.get(index - 1).startUs() != epochs.get(index).startUs();
  }

  long untilUs(int index) {
    return index + 1 < epochs.size() ? epochs.get(index + 1).startUs() : evidence.endUs;
  }

  /** A node that is slow to restart touches the group after later events do. */
  long lastTouchUs(int index) {
    return Arrays.stream(touchedUs, 0, index + 1).max().orElseThrow();
  }

  private long touchedUs(int index) {
    Epoch epoch = epochs.get(index);
    long untilUs = epoch.startUs();
    for (int[] side : epoch.sides()) {
      for (int node : side) {
        if (index > 0 && epochs.get(index - 1).isDown(node)) {
          untilUs = Math.max(untilUs, acceptedUs(node, index));
        }
      }
    }
    return untilUs;
  }

  /** When a node that this epoch restarted accepted its client, unless it crashed again first. */
  private long acceptedUs(int node, int index) {
    long startUs = epochs.get(index).startUs();
    long nextCrashUs =
        epochs.stream()
            .skip(index)
            .filter(later -> later.sideOf(node) == Epoch.NO_SIDE)
            .mapToLong(Epoch::startUs)
            .findFirst()
            .orElse(evidence.endUs);
    return evidence.memberships(node).stream()
        .mapToLong(Membership::joinedUs)
        .filter(joinedUs -> joinedUs >= startUs && joinedUs < nextCrashUs)
        .findFirst()
        .orElse(startUs);
  }
}
