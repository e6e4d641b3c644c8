package harrow.lab.network;

import harrow.lab.plan.Plan;
import java.util.List;

/**
 * The network at one moment: its links' conditions, the cuts in force, and who is where. Immutable.
 */
public record Network(Links links, List<Cut> cuts, Placement placement) {
  /** As it is before any event. */
  public static Network initial(Plan plan) {
    return new Network(
        new Links(plan, plan.scenario().links()), List.of(), Placement.initial(plan));
  }

  /** Whether two nodes can talk both ways, once any that is behind NAT has spoken first. */
  public boolean joins(int node, int other) {
    return reaches(node, other)
        && reaches(other, node)
        && placement.haveLink(placement.siteOf(node), placement.siteOf(other));
  }

  /** Whether they can reach each other, and any third node finds them the same. */
  public boolean alike(int node, int other) {
    return placement.siteOf(node) == placement.siteOf(other) && reaches(node, other);
  }

  /** Whether the cuts let packets pass in this one direction. */
  public boolean reaches(int fromNode, int toNode) {
    for (int i = 0; i < cuts.size(); i++) {
      if (cuts.get(i).drops(placement, fromNode, toNode)) {
        return false;
      }
    }
    return true;
  }
}
