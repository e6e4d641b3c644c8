package harrow.lab.netns;

import harrow.lab.linux.Programs;
import harrow.lab.network.Placement;
import harrow.lab.plan.Plan;
import harrow.lab.real.Endpoint;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The addresses of a {@link Placement}, in the forms that the kernel's tools and nodes take. */
public final class Addresses {
  static final String ALL_SITES = "10.0.0.0/8";

  private Addresses() {}

  /** Lets any process of this namespace bind and reach any node's address. */
  public static void claim() {
    Programs.run("", "ip", "route", "add", "local", ALL_SITES, "dev", "lo");
  }

  /** Where each node is at the start. */
  public static List<Endpoint> of(Plan plan) {
    return Placement.initial(plan).places().stream()
        .map(place -> new Endpoint(place.ip(), Placement.PORT))
        .toList();
  }

  /** Each node, with the site that it is in now, by its address. */
  static Map<Integer, Plan.Node> nodeOfIp(Plan plan, Placement now) {
    return plan.nodes().stream()
        .collect(
            Collectors.toConcurrentMap(
                node -> now.of(node.index()).ip(), node -> node.in(now.siteOf(node.index()))));
  }

  static String prefix(int site) {
    return text(new Placement.Place(site, 0).ip()) + "/" + Placement.PREFIX_BITS;
  }

  static String text(int ip) {
    return new Endpoint(ip, Placement.PORT).host();
  }
}
