package harrow.lab.sim;

import harrow.lab.network.Links;
import harrow.lab.plan.Plan;
import harrow.lab.scenario.Link;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * How a plan's nodes are dealt to shards. It depends on the plan alone, never on the number of
 * threads, so a seed gives the same history on any machine.
 */
record Sharding(int[] shardOfNode, int shards, long lookaheadUs) {
  /** Shorter windows hold too little work to be worth sharing out. */
  private static final long MIN_LOOKAHEAD_US = 1_000;

  private static final long MAX_LOOKAHEAD_US = 20_000;
  private static final int NODES_EACH = 32;

  static Sharding of(Plan plan) {
    List<Links> possible = possibleLinks(plan);
    int[] shardOfNode = new int[plan.nodes().size()];
    boolean wholeMachines = plan.scenario().hazards().core().isPresent();
    int shards = 0;
    long lookaheadUs = MAX_LOOKAHEAD_US;
    for (Plan.Site site : plan.sites()) {
      for (int other = 0; other < site.index(); other++) {
        lookaheadUs = Math.min(lookaheadUs, quickestUs(possible, site.index(), other));
      }
      // An uplink's queue belongs to one shard, so a site that has one stays whole.
      long withinUs = quickestUs(possible, site.index(), site.index());
      boolean divisible =
          !wholeMachines
              && site.size() >= 2 * NODES_EACH
              && withinUs >= MIN_LOOKAHEAD_US
              && possible.stream().allMatch(links -> links.uplinkKbitS(site.index()).isEmpty());
      int parts = divisible ? site.size() / NODES_EACH : 1;
      lookaheadUs = divisible ? Math.min(lookaheadUs, withinUs) : lookaheadUs;
      if (wholeMachines && site.firstNode() % plan.scenario().hazards().nodesEach() != 0) {
        // Its first machine also has nodes of the site before, so the two share a shard.
        shards--;
      }
      for (int i = 0; i < site.size(); i++) {
        shardOfNode[site.firstNode() + i] = shards + i % parts;
      }
      shards += parts;
    }
    // NATs are used from both ends of a link, and a node that moves would have to change shards.
    return plan.scenario().routed()
            || lookaheadUs < MIN_LOOKAHEAD_US
            || shardOfNode.length <= NODES_EACH
            || dividesACore(plan, shardOfNode)
        ? new Sharding(new int[shardOfNode.length], 1, MAX_LOOKAHEAD_US)
        : new Sharding(shardOfNode, shards, lookaheadUs);
  }

  /** Threads share nothing, so a machine in two shards would have a core in each. */
  private static boolean dividesACore(Plan plan, int[] shardOfNode) {
    return plan.scenario().hazards().sharesCores()
        && IntStream.range(1, shardOfNode.length)
            .filter(node -> plan.machineOf(node) == plan.machineOf(node - 1))
            .anyMatch(node -> shardOfNode[node] != shardOfNode[node - 1]);
  }

  /** Later entries win, so whatever is in force has the round trips of one of these. */
  private static List<Links> possibleLinks(Plan plan) {
    List<Link> base = plan.scenario().links();
    List<Links> possible = new ArrayList<>(List.of(new Links(plan, base)));
    plan.scenario().everyLink().stream()
        .skip(base.size())
        .forEach(degrade ->
            possible.add(
                new Links(plan, Stream.concat(base.stream(), Stream.of(degrade)).toList())));
    return possible;
  }

  private static long quickestUs(List<Links> possible, int site, int other) {
    return possible.stream()
        .mapToLong(links -> Wires.leastDelayUs(links.between(site, other)))
        .min()
        .orElseThrow();
  }
}
