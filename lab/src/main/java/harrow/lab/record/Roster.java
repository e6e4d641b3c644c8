package harrow.lab.record;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A list of members, each NAME/INCARNATION, sorted and with their nodes looked up. */
public final class Roster {
  public static final int STRANGER = -1;

  private final List<String> members;
  private final Map<String, Integer> positions = new HashMap<>();
  private final int[] nodes;
  private final BitSet nodeSet = new BitSet();

  Roster(List<String> sorted, Rosters rosters) {
    members = sorted;
    nodes = sorted.stream().mapToInt(rosters::nodeOf).toArray();
    for (int i = 0; i < nodes.length; i++) {
      positions.put(sorted.get(i), i);
      if (nodes[i] != STRANGER) {
        nodeSet.set(nodes[i]);
      }
    }
  }

  public List<String> members() {
    return members;
  }

  public int size() {
    return members.size();
  }

  /** {@link #STRANGER} if it is not listed. */
  public int positionOf(String member) {
    return positions.getOrDefault(member, STRANGER);
  }

  public boolean lists(String member) {
    return positions.containsKey(member);
  }

  /** {@link #STRANGER} if the plan has no node of that name. */
  public int nodeAt(int position) {
    return nodes[position];
  }

  public boolean listsNode(int node) {
    return nodeSet.get(node);
  }

  /** Whether it lists all of the core and nobody from outside the side, and no node twice. */
  public boolean fits(int[] core, int[] side) {
    return Arrays.stream(core).allMatch(nodeSet::get)
        && Arrays.stream(side).filter(nodeSet::get).count() == size();
  }
}
