package harrow.lab.network;

import harrow.lab.plan.Plan;
import java.util.Arrays;
import java.util.List;

/**
 * Where each node is and what address it has there, and the public address of each NAT. Every site
 * has a /20 of 10.0.0.0/8, and NATs have addresses in 198.18.0.0/16. Immutable.
 *
 * @param places for each node
 * @param natIps for each site, or {@link #PUBLIC} if it has no NAT
 */
public record Placement(List<Place> places, List<Integer> natIps) {
  public static final int PUBLIC = 0;

  /** A NAT forgets a mapping that has been unused for this many seconds. */
  public static final int MAPPING_S = 30;

  public static final int PORT = 7400;
  public static final int PREFIX_BITS = 20;

  /** Hosts are numbered from 1 to {@link Plan#ADDRESSES_PER_SITE}. */
  public record Place(int site, int host) {
    public int ip() {
      return 10 << 24 | site << (Integer.SIZE - PREFIX_BITS) | host;
    }
  }

  /** As it is before any event. */
  public static Placement initial(Plan plan) {
    return new Placement(
        plan.nodes().stream()
            .map(node ->
                new Place(
                    node.site(), 1 + node.index() - plan.sites().get(node.site()).firstNode()))
            .toList(),
        plan.sites().stream().map(site -> site.nat() ? natIp(site.index()) : PUBLIC).toList());
  }

  /** The address of that number among those that NATs are given. */
  public static int natIp(int number) {
    return 198 << 24 | 18 << 16 | (1 + number % 0xfffe);
  }

  public Place of(int node) {
    return places.get(node);
  }

  public int siteOf(int node) {
    return places.get(node).site();
  }

  public boolean hasNat(int site) {
    return natIps.get(site) != PUBLIC;
  }

  /** Two sites that are both behind NAT have no link of their own. */
  public boolean haveLink(int site, int otherSite) {
    return site == otherSite || !hasNat(site) || !hasNat(otherSite);
  }

  /** Whether any of these nodes has a new address in the next placement, as the others see it. */
  public boolean readdresses(Placement next, int[] nodes) {
    boolean spread = Arrays.stream(nodes).anyMatch(node -> siteOf(node) != siteOf(nodes[0]));
    return Arrays.stream(nodes)
        .anyMatch(node ->
            !of(node).equals(next.of(node))
                || (spread && !natIps.get(siteOf(node)).equals(next.natIps.get(siteOf(node)))));
  }
}
