package harrow.lab.schedule;

import harrow.lab.network.Cut;
import harrow.lab.plan.Dice;
import harrow.lab.plan.Plan;
import harrow.lab.scenario.Action;
import harrow.lab.scenario.Selector;
import harrow.lab.scenario.Target;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/** Makes one occurrence's draws, and says in words whom they struck. */
final class Aim {
  private static final int NAMES_SHOWN = 3;

  private final Plan plan;
  private final Situation now;
  private final BitSet busy;
  private final SplittableRandom random;
  private final ToIntFunction<List<Integer>> busiest;
  private final List<String> struck = new ArrayList<>();
  private String destination = "";

  /** The busy nodes are those for which something is still being undone. */
  Aim(
      Plan plan,
      Situation now,
      BitSet busy,
      SplittableRandom random,
      ToIntFunction<List<Integer>> busiest) {
    this.plan = plan;
    this.now = now;
    this.busy = busy;
    this.random = random;
    this.busiest = busiest;
  }

  Fault draw(Action action) {
    BitSet none = new BitSet();
    return switch (action) {
      case Action.Isolate isolate -> isolate(isolate.target());
      case Action.Split split -> split(split.sides());
      case Action.CutPairs cut -> cut(cut);
      case Action.Scatter scatter -> scatter(scatter.parts());
      case Action.Heal _ -> new Fault.Healed();
      case Action.Degrade degrade -> new Fault.Degraded(degrade.link());
      case Action.Crash crash -> new Fault.Crashed(running(crash.target(), busy), crash.disk());
      case Action.Pause pause -> new Fault.Paused(running(pause.target(), none));
      case Action.Stall stall -> new Fault.Stalled(running(stall.target(), none));
      case Action.Clock clock -> new Fault.Skewed(running(clock.target(), none), clock.offsetUs());
      case Action.Readdress(Target.Sites sites) ->
          new Fault.Readdressed(none, set(IntStream.of(sites(sites, none))));
      case Action.Readdress(Target nodes) -> new Fault.Readdressed(nodes(nodes, none), none);
      case Action.Move move -> relocate(move);
      case Action.Leave leave -> move(leave.groups(), leave.pick(), leave.members(), false);
      case Action.Join join -> move(join.groups(), join.pick(), join.members(), true);
    };
  }

  String struck() {
    String shown = String.join(", ", struck.subList(0, Math.min(NAMES_SHOWN, struck.size())));
    return struck.size() > NAMES_SHOWN
        ? shown + " and " + (struck.size() - NAMES_SHOWN) + " more" + destination
        : shown + destination;
  }

  private Fault relocate(Action.Move move) {
    int site = plan.sites(move.to()).nextSetBit(0);
    destination = " to " + plan.sites().get(site).name();
    return new Fault.Relocated(nodes(move.target(), new BitSet()), site);
  }

  private Fault isolate(Target target) {
    if (target instanceof Target.Sites sites) {
      int[] partOfSite = new int[plan.sites().size()];
      IntStream.of(sites(sites, new BitSet())).forEach(site -> partOfSite[site] = site + 1);
      return new Fault.Severed(new Cut.SiteParts(partOfSite));
    }
    int[] parts = new int[plan.nodes().size()];
    List<int[]> units = units(target, new BitSet());
    for (int unit = 0; unit < units.size(); unit++) {
      for (int node : units.get(unit)) {
        parts[node] = unit + 1;
      }
    }
    return new Fault.Severed(new Cut.Parts(parts));
  }

  private Fault split(List<Selector> sides) {
    int[] sideOfSite = new int[plan.sites().size()];
    // Backwards, so that a site that several sides match is in the first.
    for (int side = sides.size(); side > 0; side--) {
      for (int site : plan.sites(sides.get(side - 1)).stream().toArray()) {
        sideOfSite[site] = side;
      }
    }
    sides.forEach(side -> struck.add(String.join("+", side.patterns())));
    return new Fault.Severed(new Cut.SiteParts(sideOfSite));
  }

  private Fault cut(Action.CutPairs cut) {
    struck.add(
        String.join("+", cut.from().patterns())
            + (cut.oneWay() ? " -> " : " <-> ")
            + String.join("+", cut.to().patterns()));

    return new Fault.Severed(
        new Cut.Pairs(plan.sites(cut.from()), plan.sites(cut.to()), cut.oneWay()));
  }

  private Fault scatter(int count) {
    int[] order = Dice.shuffled(IntStream.range(0, plan.nodes().size()), random);
    struck.add("into " + count);
    return new Fault.Severed(
        new Cut.Parts(Arrays.stream(order).map(place -> place % count).toArray()));
  }

  private Fault move(Selector groups, OptionalInt pick, int count, boolean joining) {
    Map<Integer, BitSet> moved = new TreeMap<>();
    for (int group : pick(plan.groups(groups).stream(), pick, _ -> true)) {
      BitSet members = now.members().get(group);
      IntStream pool =
          joining
              ? plan.groups().get(group).pool().stream()
                  .flatMapToInt(site -> plan.sites().get(site).devices())
              : members.stream();
      BitSet nodes = new BitSet();
      for (int node :
          pick(pool, OptionalInt.of(count), n -> members.get(n) != joining && eligible(n, busy))) {
        nodes.set(node);
        struck.add(plan.groups().get(group).name() + ":" + plan.nodes().get(node).name());
      }
      moved.put(group, nodes);
    }
    return new Fault.Moved(moved, joining);
  }

  private BitSet running(Target target, BitSet skipped) {
    return InForce.minus(nodes(target, skipped), now.down());
  }

  private BitSet nodes(Target target, BitSet skipped) {
    return set(units(target, skipped).stream().flatMapToInt(IntStream::of));
  }

  private static BitSet set(IntStream numbers) {
    return numbers.collect(BitSet::new, BitSet::set, BitSet::or);
  }

  private int[] sites(Target.Sites target, BitSet skipped) {
    int[] sites =
        pick(
            plan.sites(target.sites()).stream(),
            target.pick(),
            site -> nodesIn(site).anyMatch(node -> eligible(node, skipped)));
    IntStream.of(sites).forEach(site -> struck.add(plan.sites().get(site).name()));
    return sites;
  }

  private IntStream nodesIn(int site) {
    return IntStream.range(0, plan.nodes().size()).filter(node -> now.siteOf(node) == site);
  }

  /** The chosen sites, machines or single nodes, each as its nodes. */
  private List<int[]> units(Target target, BitSet skipped) {
    IntPredicate eligible = node -> eligible(node, skipped);
    return switch (target) {
      case Target.Sites sites ->
          IntStream.of(sites(sites, skipped)).mapToObj(site -> nodesIn(site).toArray()).toList();
      case Target.Nodes(Selector selector, OptionalInt pick) ->
          Arrays.stream(pick(plan.nodes(selector).stream(), pick, eligible))
              .mapToObj(this::single)
              .toList();
      case Target.Machines(Selector selector, OptionalInt pick) ->
          Arrays.stream(pick(plan.nodes(selector).stream(), pick, eligible))
              .map(plan::machineOf)
              .distinct()
              .mapToObj(this::machine)
              .toList();
      case Target.Busiest(Selector group) -> {
        BitSet members = new BitSet();
        plan.groups(group).stream().forEach(each -> members.or(now.members().get(each)));
        List<Integer> candidates = members.stream().filter(eligible).boxed().toList();
        yield candidates.isEmpty()
            ? List.of()
            : List.<int[]>of(single(busiest.applyAsInt(candidates)));
      }
    };
  }

  private int[] single(int node) {
    struck.add(plan.nodes().get(node).name());
    return new int[] {node};
  }

  private int[] machine(int machine) {
    struck.add("machine " + machine);
    return IntStream.range(0, plan.nodes().size())
        .filter(node -> plan.machineOf(node) == machine)
        .toArray();
  }

  private boolean eligible(int node, BitSet skipped) {
    return !now.down().get(node) && !skipped.get(node);
  }

  /** Shuffles before it filters, so that who is down changes a draw as little as it can. */
  private int[] pick(IntStream matches, OptionalInt pick, IntPredicate eligible) {
    return pick.isEmpty()
        ? matches.toArray()
        : Arrays.stream(Dice.shuffled(matches, random))
            .filter(eligible)
            .limit(pick.getAsInt())
            .sorted()
            .toArray();
  }
}
