package harrow.lab.plan;

import harrow.lab.scenario.Link;
import harrow.lab.scenario.Scenario;
import harrow.lab.scenario.ScenarioException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Draws the nodes' seed peers and the groups' members. */
final class Casting {
  private static final int SEEDS = 8;
  private static final int RELAYS_TOLD = 2;

  private final Scenario scenario;
  private final Dice dice;
  private final List<Plan.Site> sites = new ArrayList<>();
  private int nodeCount;

  Casting(Scenario scenario) {
    this.scenario = scenario;
    this.dice = new Dice(scenario.seed());
    for (Scenario.Sites entry : scenario.sites()) {
      for (String name : entry.names()) {
        sites.add(
            new Plan.Site(
                sites.size(), name, nodeCount, entry.nodes(), entry.nat(), entry.relays()));
        nodeCount += entry.nodes();
      }
    }
  }

  Plan plan(double load) {
    List<String> siteNames = sites.stream().map(Plan.Site::name).toList();
    requireDistinct("site", siteNames);
    if (scenario.routed() && nodeCount > Plan.ADDRESSES_PER_SITE) {
      throw new ScenarioException(
          "site",
          "with nat, readdress or move there may be " + Plan.ADDRESSES_PER_SITE + " nodes at most");
    }
    requireDistinct("group", scenario.groups().stream().flatMap(g -> g.names().stream()).toList());
    List<Plan.Node> nodes = new ArrayList<>();
    for (Plan.Site site : sites) {
      String label = scenario.siteLabels() ? site.name() : "";
      OptionalDouble uplinkKbitS =
          scenario.siteLabels() ? leavingKbitS(site, siteNames) : OptionalDouble.empty();
      List<Plan.Site> visible =
          sites.stream().filter(other -> !other.nat() || other.equals(site)).toList();
      int[] known = visible.stream().flatMapToInt(Plan.Site::nodes).toArray();
      Plan.Site next = visible.get((visible.indexOf(site) + 1) % visible.size());
      for (int i = 0; i < site.size(); i++) {
        nodes.add(
            new Plan.Node(
                nodes.size(),
                site.name() + "." + i,
                site.index(),
                label,
                seeds(site, i, next, known),
                uplinkKbitS,
                i < site.relays()));
      }
    }
    List<Plan.Group> groups = new ArrayList<>();
    for (Scenario.Groups entry : scenario.groups()) {
      List<Integer> pool = entry.from().select(siteNames).stream().boxed().toList();
      for (String name : entry.names()) {
        groups.add(new Plan.Group(groups.size(), name, members(entry, name, pool), pool));
      }
    }
    return new Plan(scenario, load, List.copyOf(sites), List.copyOf(nodes), List.copyOf(groups));
  }

  /** Whoever labels a site also knows the rate out of it, as it is at time 0. */
  private OptionalDouble leavingKbitS(Plan.Site site, List<String> siteNames) {
    OptionalDouble both = OptionalDouble.empty();
    OptionalDouble out = OptionalDouble.empty();
    for (Link link : scenario.links()) {
      if (link instanceof Link.Uplink uplink
          && uplink.sites().select(siteNames).get(site.index())) {
        both = uplink.kbitS().isPresent() ? uplink.kbitS() : both;
        out = uplink.outKbitS().isPresent() ? uplink.outKbitS() : out;
      }
    }
    return out.isPresent() ? out : both;
  }

  /**
   * The next node of its site and a node of the next site join everyone up; the rest are random.
   * Sites behind NAT are passed over, bar its own.
   */
  private List<Integer> seeds(Plan.Site site, int position, Plan.Site next, int[] known) {
    int self = site.firstNode() + position;
    SplittableRandom random = dice.stream("seeds", self);
    Set<Integer> seeds = new LinkedHashSet<>(List.of(self));
    seeds.add(site.firstNode() + (position + 1) % site.size());
    while (seeds.size() < Math.min(site.size(), 1 + SEEDS / 2)) {
      seeds.add(site.firstNode() + random.nextInt(site.size()));
    }

    seeds.add(next.firstNode() + random.nextInt(next.size()));
    if (scenario.routed()) {
      meetingPlaces().forEach(seeds::add);
    }
    while (seeds.size() < Math.min(known.length, 1 + SEEDS)) {
      seeds.add(known[random.nextInt(known.length)]);
    }
    seeds.remove(self);
    return List.copyOf(seeds);
  }

  /** A team that has NATs or changing addresses tells everybody of a machine that has neither. */
  private IntStream meetingPlaces() {
    List<Plan.Site> open = sites.stream().filter(site -> !site.nat()).toList();
    return IntStream.concat(
        open.stream().limit(1).mapToInt(Plan.Site::firstNode),
        open.stream().flatMapToInt(site -> site.nodes().limit(site.relays())).limit(RELAYS_TOLD));
  }

  private List<Integer> members(Scenario.Groups entry, String name, List<Integer> pool) {
    int poolSize =
        pool.stream().mapToInt(site -> sites.get(site).size() - sites.get(site).relays()).sum();
    if (entry.size().max() > poolSize) {
      throw new ScenarioException(
          entry.key() + ".size",
          entry.size().max() + " is more than its pool of " + poolSize + " nodes");
    }
    SplittableRandom random = dice.stream("members of " + name, 0);
    int size = entry.size().draw(random);
    int[] order = Dice.shuffled(pool.stream().mapToInt(site -> site), random);
    int wanted = entry.sites().orElse(order.length);
    BitSet candidates = new BitSet();
    for (int i = 0; i < order.length && (i < wanted || candidates.cardinality() < size); i++) {
      sites.get(order[i]).devices().forEach(candidates::set);
    }
    return Arrays.stream(Dice.shuffled(candidates.stream(), random))
        .limit(size)
        .sorted()
        .boxed()
        .toList();
  }

  private static void requireDistinct(String key, List<String> names) {
    if (names.isEmpty()) {
      throw new ScenarioException(key, "is missing");
    }
    Set<String> seen = new HashSet<>();
    for (String name : names) {
      if (!seen.add(name)) {
        throw new ScenarioException(key + ".name", "\"" + name + "\" is used twice");
      }
    }
  }
}
