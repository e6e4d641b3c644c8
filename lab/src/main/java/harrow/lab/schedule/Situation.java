package harrow.lab.schedule;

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
 * @param uplinks for each site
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
    List<UplinkLoad> uplinks) {
  public static Situation initial(Plan plan) {
    return new InForce(plan).situation(0);
  }

  public int siteOf(int node) {
    return network.placement().siteOf(node);
  }

  public boolean canSend(int node, int group) {
    return members.get(group).get(node)
        && !down.get(node)
        && !paused.get(node)
        && !stalled.get(node);
  }

  /** Whether all that differs is which strangers to this group are down, or what no epoch heeds. */
  boolean differsOnlyOutside(int group, Situation other) {
    BitSet changed = (BitSet) down.clone();
    changed.xor(other.down);
    return !changed.intersects(members.get(group))
        && members.get(group).equals(other.members.get(group))
        && network.equals(other.network)
        && lasting.equals(other.lasting)
        && longPaused.equals(other.longPaused)
        && stalled.equals(other.stalled)
        && uplinks.equals(other.uplinks);
  }

  /** Of the path between two sites, their uplinks included, or of the links within one. */
  public Grade grade(int site, int otherSite) {
    Grade link = Grade.ofLink(network.links().between(site, otherSite));
    return site == otherSite
        ? link
        : link.worse(uplinks.get(site).grade()).worse(uplinks.get(otherSite).grade());
  }
}
