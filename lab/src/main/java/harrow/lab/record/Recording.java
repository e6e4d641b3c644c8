package harrow.lab.record;

import harrow.lab.plan.Plan;
import harrow.lab.schedule.Chronicle;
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
  /** Directors stop a few milliseconds apart, but must judge by one end. */
  public Recording endingAt(long commonEndUs) {
    return new Recording(plan, chronicle, zeroUs, commonEndUs, seats, nodes);
  }
}
