package harrow.lab.schedule;

import harrow.lab.scenario.Disk;

/**
 * An event, or its undoing, as it happened.
 *
 * @param atUs on the stage's clock
 * @param occurrence the same for an event and its undoing
 * @param disk for the nodes that this step starts
 */
public record Step(
    int index,
    long atUs,
    Occurrence occurrence,
    boolean undoing,
    String what,
    Disk disk,
    Situation after) {
  /** Whether a machine was lost, which no scenario asks for. */
  public boolean isLoss() {
    return occurrence.draw().equals(Loss.KEY);
  }

  /** The same step, with another place among the steps and another truth after it. */
  Step placed(int newIndex, Situation newAfter) {
    return new Step(newIndex, atUs, occurrence, undoing, what, disk, newAfter);
  }

  public String describe() {
    return undoing ? "undo " + what : what;
  }
}
