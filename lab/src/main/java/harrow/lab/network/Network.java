package harrow.lab.network;

import harrow.lab.plan.Plan;
import java.util.List;

/** The network at one moment: its links' conditions and the cuts in force. Immutable. */
public record Network(Links links, List<Cut> cuts) {
  /** As it is before any event. */
  public static Network initial(Plan plan) {
    return new Network(new Links(plan, plan.scenario().links()), List.of());
  }

  /** Whether packets pass in this one direction. */
  public boolean reaches(int fromNode, int toNode) {
    for (int i = 0; i < cuts.size(); i++) {
      if (cuts.get(i).drops(fromNode, toNode)) {
        return false;
      }
    }
    return true;
  }
}
