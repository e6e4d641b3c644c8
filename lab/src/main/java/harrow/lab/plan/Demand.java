package harrow.lab.plan;

import harrow.lab.scenario.Scenario;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** One traffic entry's share for one group, with the load applied. */
public record Demand(int entry, Scenario.Flow flow, int group, double perS) {
  public static List<Demand> of(Plan plan) {
    List<Demand> demands = new ArrayList<>();
    List<Scenario.Flow> flows = plan.scenario().traffic();
    for (int entry = 0; entry < flows.size(); entry++) {
      Scenario.Flow flow = flows.get(entry);
      int[] groups =
          Dice.shuffled(
              plan.groups(flow.groups()).stream(), plan.dice().stream("group ranks", entry));
      Zipf zipf = new Zipf(flow.groupSkew(), groups.length);
      for (int rank = 0; rank < groups.length; rank++) {
        demands.add(
            new Demand(entry, flow, groups[rank], flow.perS() * plan.load() * zipf.share(rank)));
      }
    }
    return demands;
  }

  /** Its random numbers, of which the ranking of its senders takes the first. */
  public SplittableRandom dice(Plan plan) {
    return plan.dice().stream("traffic " + entry, group);
  }

  /** The group's first members, from the one that sends most. */
  public int[] senders(Plan plan, SplittableRandom dice) {
    return Dice.shuffled(plan.groups().get(group).members().stream().mapToInt(n -> n), dice);
  }
}
