package harrow.lab.schedule;

import harrow.lab.plan.Plan;
import harrow.lab.scenario.Action;
import harrow.lab.scenario.Disk;
import harrow.lab.scenario.Scenario;
import harrow.lab.scenario.Selector;
import harrow.lab.scenario.Target;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalInt;
import java.util.OptionalLong;

/**
 * The pause that no scenario asked for: a whole machine stood still, with these consecutive nodes.
 * Times are on the stage's clock.
 */
public record Freeze(int firstNode, int nodes, long fromUs, long untilUs) {
  /** A freeze of this length or less must be ridden out, as a pause must. */
  public static final long BRIEF_US = Occurrence.BRIEF_US;

  /** A scheduled step, or else the start or the end of a freeze. */
  private record Moment(Step step, List<Freeze> begun, List<Freeze> ended) {}

  /** The steps with those of the freezes among them, each with the frozen nodes paused. */
  static List<Step> overlay(
      Plan plan, long zeroUs, Situation initial, List<Step> steps, List<Freeze> freezes) {
    List<Moment> moments = new ArrayList<>();
    steps.forEach(step -> moments.add(new Moment(step, List.of(), List.of())));
    for (Freeze freeze : freezes) {
      moments.add(
          new Moment(freeze.step(plan, zeroUs, false, initial), List.of(freeze), List.of()));
      moments.add(new Moment(freeze.step(plan, zeroUs, true, initial), List.of(), List.of(freeze)));
    }
    moments.sort(Comparator.comparingLong(moment -> moment.step().atUs()));
    List<Step> all = new ArrayList<>();
    List<Freeze> inForce = new ArrayList<>();
    Situation scheduled = initial;
    for (Moment moment : moments) {
      Step step = moment.step();
      if (moment.begun().isEmpty() && moment.ended().isEmpty()) {
        scheduled = step.after();
      }
      inForce.addAll(moment.begun());
      inForce.removeAll(moment.ended());
      all.add(step.placed(all.size(), pausing(scheduled, inForce)));
    }
    return all;
  }

  private Step step(Plan plan, long zeroUs, boolean undoing, Situation after) {
    String name = plan.nodes().get(firstNode).name();
    Action pause =
        new Action.Pause(
            new Target.Nodes(new Selector("freeze", List.of(name)), OptionalInt.empty()));
    long startUs = fromUs - zeroUs;
    OptionalLong forUs = OptionalLong.of(untilUs - fromUs);
    Scenario.Event event =
        new Scenario.Event(
            "freeze", "pause", pause, startUs, forUs, OptionalLong.empty(), startUs, 0);
    return new Step(
        0,
        undoing ? untilUs : fromUs,
        new Occurrence(event, startUs, untilUs - zeroUs, "freeze of " + name),
        undoing,
        "freeze the machine of " + name,
        Disk.KEPT,
        after);
  }

  private static Situation pausing(Situation was, List<Freeze> freezes) {
    BitSet paused = (BitSet) was.paused().clone();
    BitSet longPaused = (BitSet) was.longPaused().clone();
    for (Freeze freeze : freezes) {
      paused.set(freeze.firstNode, freeze.firstNode + freeze.nodes);
      longPaused.set(freeze.firstNode, freeze.firstNode + freeze.nodes);
    }
    return new Situation(
        was.network(),
        was.lasting(),
        was.down(),
        paused,
        longPaused,
        was.stalled(),
        was.members(),
        was.clockOffsetsUs(),
        was.uplinks());
  }
}
