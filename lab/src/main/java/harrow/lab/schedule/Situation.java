package harrow.lab.schedule;

import harrow.lab.network.Conditions;
import harrow.lab.network.Network;
import harrow.lab.plan.Plan;
import java.util.BitSet;
import java.util.List;

/**
 * The truth about a run between two steps. Nothing in it is ever changed.
 *
 * @param lasting the network without the cuts that are so brief that they must be ridden out
 * @param longPaused the paused nodes, likewise
 * @param members for each group, the nodes whose applications want to be in it, down or not
 * @param crowded the sites whose uplinks one copy of the traffic fills by half or more
 */
public record Situation(
    Network network,
    Network lasting,
    BitSet down,
    BitSet paused,
    BitSet longPaused,
    BitSet stalled,
    List<BitSet> members,
    long[] clockOffsetsUs,
    BitSet crowded) {
  private static final double MAX_ROUND_TRIP_MS = 650;
  private static final double MAX_LOSS_PERCENT = 3;

  public static Situation initial(Plan plan) {
    return new InForce(plan).situation(0);
  }

  public boolean canSend(int node, int group) {
    return members.get(group).get(node)
        && !down.get(node)
        && !paused.get(node)
        && !stalled.get(node);
  }

  /** Whether the way between two sites, or within one, is worse than the deadlines allow for. */
  public boolean rough(int site, int otherSite) {
    Conditions link = network.links().between(site, otherSite);
    return link.rttMs() + link.jitterMs() > MAX_ROUND_TRIP_MS
        || link.lossPercent() > MAX_LOSS_PERCENT
        || (site != otherSite && (crowded.get(site) || crowded.get(otherSite)));
  }
}
