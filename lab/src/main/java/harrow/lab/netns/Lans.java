package harrow.lab.netns;

import static java.util.stream.Collectors.joining;

import harrow.lab.linux.Programs;
import harrow.lab.linux.Sandbox;
import harrow.lab.network.Placement;
import harrow.lab.network.Placement.Place;
import harrow.lab.real.Firewall;
import java.util.stream.IntStream;

/**
 * A bridge for each site, and for each node a network namespace with one cable to its site's
 * bridge. A node sends all but its broadcasts to the router, even what is for its own site, so that
 * the delay line can have it. Every neighbour is entered in advance, so no packet waits for ARP.
 */
final class Lans {
  private static final String ROUTER_MAC = "02:00:00:ff:00:00";

  /** Nobody has this address. It only names the router in the nodes' tables. */
  private static final String GATEWAY = "169.254.0.1";

  private Placement now;

  Lans(Placement initial) {
    now = initial;
    StringBuilder devices = new StringBuilder();
    for (int site = 0; site < initial.natIps().size(); site++) {
      devices.append(
          """
          link add %1$s address %2$s type bridge
          link set %1$s addrgenmode none
          link set %1$s up
          route add %3$s dev %1$s
          """
              .formatted(bridge(site), ROUTER_MAC, Addresses.prefix(site)));
    }
    int[] all = IntStream.range(0, initial.places().size()).toArray();
    for (int node : all) {
      devices.append(
          "link add %s type veth peer name eth0 address %s netns %s%n"
              .formatted(Firewall.cable(node), mac(node), Sandbox.addNetwork(node)));
    }
    Programs.run(devices.toString(), "ip", "-batch", "-");
    plugIn(all, "link set lo up\nlink set eth0 addrgenmode none\nlink set eth0 up\n");
  }

  static String bridge(int site) {
    return "site" + site;
  }

  void follow(Placement next) {
    int[] moved =
        IntStream.range(0, next.places().size())
            .filter(node -> !now.of(node).equals(next.of(node)))
            .toArray();
    now = next;
    // They are unplugged meanwhile, so that none speaks in one site with an address of another.
    Programs.run(
        IntStream.of(moved)
            .mapToObj(node -> "link set " + Firewall.cable(node) + " nomaster\n")
            .collect(joining()),
        "ip",
        "-batch",
        "-");
    plugIn(moved, "address flush dev eth0\n");
  }

  private static String mac(int node) {
    return "02:00:00:00:%02x:%02x".formatted(node >> 8, node & 255);
  }

  private void plugIn(int[] nodes, String firstInside) {
    StringBuilder outside = new StringBuilder();
    for (int node : nodes) {
      Place place = now.of(node);
      outside.append(
          """
          link set %1$s master %2$s up
          neighbour replace %3$s lladdr %4$s dev %2$s
          """
              .formatted(
                  Firewall.cable(node),
                  bridge(place.site()),
                  Addresses.text(place.ip()),
                  mac(node)));
    }
    IntStream.of(nodes).parallel().forEach(node -> configure(node, firstInside));
    Programs.run(outside.toString(), "ip", "-batch", "-");
  }

  private void configure(int node, String first) {
    String commands =
        """
        address add %1$s/%2$d broadcast + dev eth0 noprefixroute
        neighbour replace %3$s lladdr %4$s dev eth0
        route replace default via %3$s dev eth0 onlink
        """
            .formatted(
                Addresses.text(now.of(node).ip()), Placement.PREFIX_BITS, GATEWAY, ROUTER_MAC);
    Programs.run(
        first + commands,
        "nsenter",
        "--net=" + Sandbox.network(node),
        Programs.path("ip"),
        "-batch",
        "-");
  }
}
