package harrow.lab.sim;

import harrow.lab.network.Placement;
import harrow.lab.plan.Dice;
import harrow.lab.plan.Plan;
import harrow.protocol.api.Address;
import harrow.protocol.api.LocalNetwork;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;

/**
 * The addressing of a routed scenario. Nodes listen on every interface, and each site is a subnet
 * with a broadcast address, perhaps behind a {@link Nat}. It serves one thread.
 */
final class Subnets implements Addressing {
  private final Dice dice;
  private final Placement first;
  private final Map<Address, Integer> nodeAt = new HashMap<>();
  private final Map<Integer, Nat> natAt = new HashMap<>();
  private Placement now;

  Subnets(Plan plan) {
    dice = plan.dice();
    first = Placement.initial(plan);
    now = first;
    follow(first);
  }

  @Override
  public Address firstAddress(int node) {
    return address(first, node);
  }

  @Override
  public Address listen(int node) {
    return Address.v4(0, Placement.PORT);
  }

  @Override
  public List<LocalNetwork> localNetworks(int node) {
    return List.of(new LocalNetwork(address(now, node), Placement.PREFIX_BITS));
  }

  @Override
  public void follow(Placement placement) {
    now = placement;
    nodeAt.clear();
    IntStream.range(0, now.places().size()).forEach(node -> nodeAt.put(address(now, node), node));
    natAt.keySet().retainAll(now.natIps());
  }

  @Override
  public void route(long nowUs, int from, Address to, ObjIntConsumer<Address> receivers) {
    int site = now.siteOf(from);
    Address source = address(now, from);
    if (nodeAt.get(to) instanceof Integer target) {
      if (now.siteOf(target) == site) {
        receivers.accept(source, target);
      } else if (!now.hasNat(now.siteOf(target))) {
        receivers.accept(now.hasNat(site) ? natOf(site).leave(nowUs, source, to) : source, target);
      }
    } else if (to.equals(localNetworks(from).getFirst().broadcast())) {
      IntStream.range(0, now.places().size())
          .filter(node -> now.siteOf(node) == site)
          .forEach(node -> receivers.accept(source, node));
    } else if (!now.hasNat(site) && to.isV4() && natAt.get((int) to.low()) instanceof Nat nat) {
      nat.enter(nowUs, source, to.port())
          .map(nodeAt::get)
          .ifPresent(node -> receivers.accept(source, node));
    }
  }

  private Nat natOf(int site) {
    return natAt.computeIfAbsent(
        now.natIps().get(site), ip -> new Nat(ip, dice.stream("ports", ip)));
  }

  private static Address address(Placement placement, int node) {
    return Address.v4(placement.of(node).ip(), Placement.PORT);
  }
}
