package harrow.lab.schedule;

import harrow.lab.network.Cut;
import harrow.lab.network.Links;
import harrow.lab.network.Network;
import harrow.lab.network.Placement;
import harrow.lab.plan.Demand;
import harrow.lab.plan.Plan;
import harrow.lab.scenario.Link;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The faults that have been done and not undone, and the situation that they add up to. */
final class InForce {
  private final Plan plan;
  private final List<Demand> demands;
  private final Map<Occurrence, Fault> faults = new LinkedHashMap<>();
  private final List<BitSet> members = new ArrayList<>();
  private final Leases leases;
  private Links links;
  private Placement placement;

  InForce(Plan plan) {
    this.plan = plan;
    this.demands = Demand.of(plan);
    this.links = Network.initial(plan).links();
    placement = Placement.initial(plan);
    leases = new Leases(plan, placement);
    for (Plan.Group group : plan.groups()) {
      members.add(new BitSet());
      group.members().forEach(members.getLast()::set);
    }
  }

  void apply(Occurrence occurrence, Fault fault) {
    faults.put(occurrence, fault);
    switch (fault) {
      case Fault.Healed _ -> faults.values().removeIf(Fault.Severed.class::isInstance);
      case Fault.Degraded _ -> relink();
      case Fault.Relocated _ -> place();
      case Fault.Readdressed(BitSet nodes, BitSet nats) -> {
        leases.revoke(nodes, nats, placement);
        place();
      }
      case Fault.Moved moved -> move(moved, moved.joined());
      case Fault.Crashed crashed ->
          faults.replaceAll((_, other) -> without(other, crashed.nodes()));
      case Fault.Severed _, Fault.Paused _, Fault.Stalled _, Fault.Skewed _ -> {}
    }
  }

  /** Empty if a heal has ended it already. */
  Optional<Fault> undo(Occurrence occurrence) {
    Fault fault = faults.remove(occurrence);
    if (fault instanceof Fault.Moved moved) {
      move(moved, !moved.joined());
    } else if (fault instanceof Fault.Degraded) {
      relink();
    } else if (fault instanceof Fault.Relocated) {
      place();
    }
    return Optional.ofNullable(fault);
  }

  /** The nodes that wait for something to be undone. */
  BitSet awaitingUndoing() {
    BitSet nodes = new BitSet();
    faults.forEach((occurrence, fault) -> {
      if (occurrence.endUs() != Occurrence.NEVER) {
        switch (fault) {
          case Fault.Moved moved -> moved.nodes().values().forEach(nodes::or);
          case Fault.Paused paused -> nodes.or(paused.nodes());
          case Fault.Stalled stalled -> nodes.or(stalled.nodes());
          default -> {}
        }
      }
    });
    return nodes;
  }

  Situation situation(long atUs) {
    List<Cut> cuts = new ArrayList<>();
    List<Cut> lasting = new ArrayList<>();
    BitSet down = new BitSet();
    BitSet paused = new BitSet();
    BitSet longPaused = new BitSet();
    BitSet stalled = new BitSet();
    long[] offsetsUs = new long[plan.nodes().size()];
    faults.forEach((occurrence, fault) -> {
      switch (fault) {
        case Fault.Severed(Cut cut) -> {
          cuts.add(cut);
          if (!occurrence.brief()) {
            lasting.add(cut);
          }
        }
        case Fault.Paused(BitSet nodes) -> {
          paused.or(nodes);
          if (!occurrence.brief()) {
            longPaused.or(nodes);
          }
        }
        case Fault.Crashed crashed -> down.or(crashed.nodes());
        case Fault.Stalled(BitSet nodes) -> stalled.or(nodes);
        case Fault.Skewed(BitSet nodes, long offsetUs) ->
            nodes.stream().forEach(n -> offsetsUs[n] += offsetUs);
        case Fault.Healed _,
            Fault.Degraded _,
            Fault.Moved _,
            Fault.Readdressed _,
            Fault.Relocated _ -> {}
      }
    });
    return new Situation(
        new Network(links, List.copyOf(cuts), placement),
        new Network(links, List.copyOf(lasting), placement),
        down,
        paused,
        longPaused,
        stalled,
        List.copyOf(members),
        offsetsUs,
        UplinkLoad.of(plan, links, placement, demands, members, atUs));
  }

  /** Of two moves of one node, the later wins. */
  private void place() {
    int[] sites = plan.nodes().stream().mapToInt(Plan.Node::site).toArray();
    for (Fault fault : faults.values()) {
      if (fault instanceof Fault.Relocated(BitSet nodes, int site)) {
        nodes.stream().forEach(node -> sites[node] = site);
      }
    }
    placement = leases.placement(sites);
  }

  private void relink() {
    List<Link> entries = new ArrayList<>(plan.scenario().links());
    for (Fault fault : faults.values()) {
      if (fault instanceof Fault.Degraded(Link link)) {
        entries.add(link);
      }
    }
    links = new Links(plan, entries);
  }

  private void move(Fault.Moved moved, boolean in) {
    moved
        .nodes()
        .forEach((group, nodes) -> {
          BitSet next = (BitSet) members.get(group).clone();
          nodes.stream().forEach(node -> next.set(node, in));
          members.set(group, next);
        });
  }

  /** A crash ends its victims' pauses and stalls. */
  private static Fault without(Fault fault, BitSet victims) {
    return switch (fault) {
      case Fault.Paused(BitSet nodes) -> new Fault.Paused(minus(nodes, victims));
      case Fault.Stalled(BitSet nodes) -> new Fault.Stalled(minus(nodes, victims));
      default -> fault;
    };
  }

  static BitSet minus(BitSet all, BitSet some) {
    BitSet rest = (BitSet) all.clone();
    rest.andNot(some);
    return rest;
  }
}
