package harrow.lab.plan;

import harrow.lab.scenario.Scenario;
import harrow.lab.scenario.Selector;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalDouble;
import java.util.stream.IntStream;

/**
 * A scenario with its cast drawn from the seed. Everywhere in the lab, nodes, sites and groups are
 * known by their positions in these lists.
 *
 * @param load multiplies every traffic rate
 */
public record Plan(
    Scenario scenario, double load, List<Site> sites, List<Node> nodes, List<Group> groups) {

  /** What a site's /20 has room for. */
  public static final int ADDRESSES_PER_SITE = 4094;

  /** A site's nodes are consecutive, and its relays come first. */
  public record Site(int index, String name, int firstNode, int size, boolean nat, int relays) {
    /** Those that may be in groups. */
    public IntStream devices() {
      return nodes().skip(relays);
    }

    public IntStream nodes() {
      return IntStream.range(firstNode, firstNode + size);
    }
  }

  /**
   * A node.
   *
   * @param label the site that it is told, which is empty when the scenario has no site labels
   * @param seeds the at most eight nodes whose addresses it is told
   * @param uplinkKbitS what it is told of the rate out of its site
   */
  public record Node(
      int index,
      String name,
      int site,
      String label,
      List<Integer> seeds,
      OptionalDouble uplinkKbitS,
      boolean relay) {
    /** The same node after a move. Its label is then stale. */
    public Node in(int otherSite) {
      return otherSite == site
          ? this
          : new Node(index, name, otherSite, label, seeds, uplinkKbitS, relay);
    }
  }

  /**
   * A group.
   *
   * @param members its nodes at time 0, ascending
   * @param pool the sites that joiners come from
   */
  public record Group(int index, String name, List<Integer> members, List<Integer> pool) {}

  /**
   * Draws the cast.
   *
   * @throws ScenarioException if any part of the scenario, its events included, does not fit it
   */
  public static Plan of(Scenario scenario, double load) {
    Plan plan = new Casting(scenario).plan(load);
    Selectors.check(plan);
    return plan;
  }

  public Dice dice() {
    return new Dice(scenario.seed());
  }

  /** In ascending order. */
  public IntStream relays() {
    return sites.stream()
        .filter(site -> site.relays() > 0)
        .flatMapToInt(site -> site.nodes().limit(site.relays()));
  }

  /** Where the node is at the start. */
  public int siteOf(int node) {
    return nodes.get(node).site();
  }

  public int machineOf(int node) {
    return node / scenario.hazards().nodesEach();
  }

  public BitSet sites(Selector selector) {
    return selector.select(sites.stream().map(Site::name).toList());
  }

  public BitSet nodes(Selector selector) {
    return selector.select(nodes.stream().map(Node::name).toList());
  }

  public BitSet groups(Selector selector) {
    return selector.select(groups.stream().map(Group::name).toList());
  }
}
