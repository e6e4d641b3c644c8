package harrow.lab.record;

import harrow.lab.plan.Plan;
import harrow.lab.schedule.Chronicle;
import harrow.lab.schedule.Freeze;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * What one director knows when a run ends. The seats and nodes are its own; all the rest is the
 * same for every director of the run.
 *
 * @param seats by group
 */
public record Recording(
    Plan plan,
    Chronicle chronicle,
    long zeroUs,
    long endUs,
    Map<Integer, List<SeatRecord>> seats,
    List<NodeRecord> nodes) {
  /** With the freezes of all the run's machines, as far as they lie between time 0 and the end. */
  public Recording withFreezes(List<Freeze> freezes) {
    List<Freeze> within =
        freezes.stream()
            .filter(each -> each.untilUs() > zeroUs && each.fromUs() < endUs)
            .map(each ->
                new Freeze(
                    each.firstNode(),
                    each.nodes(),
                    Math.max(zeroUs, each.fromUs()),
                    Math.min(endUs, each.untilUs())))
            .sorted(Comparator.comparingLong(Freeze::fromUs))
            .toList();
    return within.isEmpty()
        ? this
        : new Recording(plan, chronicle.withFreezes(zeroUs, within), zeroUs, endUs, seats, nodes);
  }

  /** Directors stop a few milliseconds apart, but must judge by one end. */
  public Recording endingAt(long commonEndUs) {
    return new Recording(plan, chronicle, zeroUs, commonEndUs, seats, nodes);
  }
}
