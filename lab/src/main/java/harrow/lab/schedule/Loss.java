package harrow.lab.schedule;

import harrow.lab.plan.Plan;
import harrow.lab.scenario.Action;
import harrow.lab.scenario.Disk;
import harrow.lab.scenario.Scenario;
import harrow.lab.scenario.Selector;
import harrow.lab.scenario.Target;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.OptionalLong;

/** The crash that no scenario asked for: that of the nodes of a machine that was lost. */
final class Loss {
  static final String KEY = "lost";

  private Loss() {}

  static Step of(Plan plan, long zeroUs, long atUs, BitSet nodes, Situation before) {
    List<String> names = nodes.stream().mapToObj(node -> plan.nodes().get(node).name()).toList();
    Action crash =
        new Action.Crash(
            new Target.Nodes(new Selector(KEY, names), OptionalInt.empty()), Disk.KEPT);
    long startUs = atUs - zeroUs;
    OptionalLong none = OptionalLong.empty();
    Scenario.Event event = new Scenario.Event(KEY, "crash", crash, startUs, none, none, startUs, 0);
    return new Step(
        0,
        atUs,
        new Occurrence(event, startUs, Occurrence.NEVER, KEY),
        false,
        "lose the machine of " + names.getFirst(),
        Disk.KEPT,
        before);
  }

  /** The same step in its new place, with the lost nodes down whatever the schedule thinks. */
  static Step overlay(Step step, int index, BitSet lost) {
    Situation was = step.after();
    BitSet down = (BitSet) was.down().clone();
    down.or(lost);
    Situation after =
        new Situation(
            was.network(),
            was.lasting(),
            down,
            InForce.minus(was.paused(), lost),
            InForce.minus(was.longPaused(), lost),
            InForce.minus(was.stalled(), lost),
            was.members(),
            was.clockOffsetsUs(),
            was.uplinks());
    return step.placed(index, after);
  }
}
