package harrow.lab.netns;

import harrow.lab.delay.DelayLine;
import harrow.lab.linux.Nftables;
import harrow.lab.linux.Sandbox;
import harrow.lab.network.Network;
import harrow.lab.network.Placement;
import harrow.lab.plan.Plan;
import harrow.lab.real.Shaping;
import java.util.Map;
import java.util.Optional;

/**
 * Makes the lab's namespace the router between the {@link Lans} of a routed scenario, and their
 * NATs, which are the kernel's own.
 *
 * <p>A packet between sites passes twice: from its bridge into the delay line, and from there to
 * the other bridge. It is translated on the pass that is nearer the public site and untracked on
 * the other, so the delay line sees only the nodes' own addresses.
 */
final class Router implements Shaping {
  private static final String TABLE = "ip harrow_nat";

  private final Plan plan;
  private final Map<Integer, Plan.Node> nodeOfIp;
  private final Nftables nft = new Nftables();
  private final Routes routes;
  private final Lans lans;
  private Placement placement;

  /** The map is the delay line's, and is kept up to date from here. */
  Router(Plan plan, Routes routes, Map<Integer, Plan.Node> nodeOfIp) {
    this.plan = plan;
    this.routes = routes;
    this.nodeOfIp = nodeOfIp;
    placement = Placement.initial(plan);
    Sandbox.configure("ipv4/conf/default/rp_filter", 0);
    lans = new Lans(placement);
    nft.run(
        """
        table %s {
          flags owner
          chain leaving {}
          chain entering {}
          chain sorting {
            type filter hook prerouting priority raw
            ip protocol icmp drop
            iifname "%2$s*" jump leaving
            iifname != "%2$s*" jump entering
            notrack
          }
          chain translating { type nat hook postrouting priority srcnat; }
        }
        """
            .formatted(TABLE, DelayLine.DEVICE));
    translate();
    Sandbox.configure("ipv4/ip_forward", 1);
    Sandbox.configureIfPresent("bridge/bridge-nf-call-iptables", 0);
    Sandbox.configure("netfilter/nf_conntrack_udp_timeout", Placement.MAPPING_S);
    Sandbox.configure("netfilter/nf_conntrack_udp_timeout_stream", Placement.MAPPING_S);
  }

  @Override
  public Optional<DelayLine> line() {
    return routes.line();
  }

  @Override
  public void follow(Network network) {
    routes.follow(network);
    if (!network.placement().equals(placement)) {
      placement = network.placement();
      Map<Integer, Plan.Node> next = Addresses.nodeOfIp(plan, placement);
      nodeOfIp.keySet().retainAll(next.keySet());
      nodeOfIp.putAll(next);
      translate();
      lans.follow(placement);
    }
  }

  @Override
  public void close() {
    routes.close();
    nft.close();
  }

  /** Each public address has a conntrack zone of its own, so a new one starts with no mapping. */
  private void translate() {
    StringBuilder rules =
        new StringBuilder(
            """
            flush chain %1$s leaving
            flush chain %1$s entering
            flush chain %1$s translating
            """
                .formatted(TABLE));
    for (Plan.Site site : plan.sites()) {
      if (site.nat()) {
        int ip = placement.natIps().get(site.index());
        rules.append(
            """
            insert rule %1$s entering ip saddr %2$s ip daddr != %5$s drop
            add rule %1$s entering ip saddr != %2$s ip daddr %2$s drop
            add rule %1$s entering ip daddr %3$s ct zone set %4$d accept
            add rule %1$s leaving ip saddr %2$s ip daddr != %2$s ct zone set %4$d accept
            add rule %1$s translating ip saddr %2$s snat to %3$s fully-random
            """
                .formatted(
                    TABLE,
                    Addresses.prefix(site.index()),
                    Addresses.text(ip),
                    ip & 0xffff,
                    Addresses.ALL_SITES));
      }
    }
    nft.run(rules.toString());
  }
}
