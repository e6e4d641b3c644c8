package harrow.lab.schedule;

import harrow.lab.network.Placement;
import harrow.lab.network.Placement.Place;
import harrow.lab.plan.Plan;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Hands out addresses as a DHCP server does: a node that comes back to a site has the address that
 * it had there, and one that was given up is not used again until all others have been.
 */
final class Leases {
  private record Tenant(int node, int site) {}

  private final Map<Tenant, Place> leases = new HashMap<>();
  private final Set<Place> taken = new HashSet<>();
  private final int[] lastHosts;
  private final List<Integer> natIps;
  private int natIpsIssued;

  Leases(Plan plan, Placement initial) {
    plan.nodes()
        .forEach(
            node -> leases.put(new Tenant(node.index(), node.site()), initial.of(node.index())));
    taken.addAll(initial.places());
    lastHosts = plan.sites().stream().mapToInt(Plan.Site::size).toArray();
    natIps = new ArrayList<>(initial.natIps());
    natIpsIssued = natIps.size();
  }

  /** These nodes, where they are now, and the NATs of these sites lose their addresses. */
  void revoke(BitSet nodes, BitSet nats, Placement now) {
    nodes.stream().forEach(node -> taken.remove(leases.remove(new Tenant(node, now.siteOf(node)))));
    nats.stream().forEach(site -> natIps.set(site, Placement.natIp(natIpsIssued++)));
  }

  Placement placement(int[] siteOfNode) {
    return new Placement(
        IntStream.range(0, siteOfNode.length)
            .mapToObj(
                node -> leases.computeIfAbsent(new Tenant(node, siteOfNode[node]), this::issue))
            .toList(),
        List.copyOf(natIps));
  }

  /** The plan has no more nodes than a site has addresses, so one is always free. */
  private Place issue(Tenant tenant) {
    int site = tenant.site();
    do {
      lastHosts[site] = lastHosts[site] % Plan.ADDRESSES_PER_SITE + 1;
    } while (!taken.add(new Place(site, lastHosts[site])));
    return new Place(site, lastHosts[site]);
  }
}
