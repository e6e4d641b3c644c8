package harrow.lab.sim;

import harrow.crypto.CryptoMeter;
import harrow.crypto.CurveCache;
import harrow.crypto.Identity;
import harrow.lab.direct.Arrival;
import harrow.lab.direct.Director;
import harrow.lab.direct.Stage;
import harrow.lab.network.Network;
import harrow.lab.plan.Enrolment;
import harrow.lab.plan.Plan;
import harrow.lab.report.Measurements;
import harrow.lab.scenario.CoreCosts;
import harrow.lab.scenario.Disk;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** The simulated nodes and their network. The director acts on them only between windows. */
final class SimStage implements Stage {
  /** A node agrees on keys with a few hundred others. An entry takes about 150 bytes. */
  private static final int CACHE_ENTRIES_PER_NODE = 400;

  final Director director;
  final List<Shard> shards;
  final long lookaheadUs;

  private final List<SimNode> nodes = new ArrayList<>();
  private final Wires wires;
  private final CurveCache curves;
  private final boolean chargesAllWork;
  private volatile boolean failed;

  SimStage(Plan plan, Rig rig) {
    Sharding sharding = Sharding.of(plan);
    lookaheadUs = sharding.lookaheadUs();
    curves = new CurveCache(CACHE_ENTRIES_PER_NODE * plan.nodes().size());
    shards = Stream.generate(() -> new Shard(curves)).limit(sharding.shards()).toList();
    wires = new Wires(plan, nodes);
    director = new Director(plan, this, _ -> true);
    SimNode.World world = new SimNode.World(plan, rig, wires, director, () -> failed = true);
    List<Identity> identities = Enrolment.of(plan);
    BitSet slowest = new BitSet();
    plan.scenario()
        .hazards()
        .core()
        .flatMap(CoreCosts::slowest)
        .ifPresent(
            chosen -> plan.nodes(chosen).stream().map(plan::machineOf).forEach(slowest::set));
    chargesAllWork = plan.scenario().hazards().core().isPresent();
    for (Plan.Node node : plan.nodes()) {
      Shard shard = shards.get(sharding.shardOfNode()[node.index()]);
      int machine = plan.machineOf(node.index());
      Core core = shard.core(machine, () -> Core.of(plan, machine, slowest.get(machine)));
      nodes.add(new SimNode(world, node.index(), identities.get(node.index()), shard, core));
    }
  }

  void startAll() {
    new CryptoMeter(curves).run(director::start);
  }

  /** Whether a node has thrown. */
  boolean failed() {
    return failed;
  }

  void offer(Arrival arrival) {
    nodes
        .get(arrival.node())
        .shard
        .at(
            arrival.dueUs(),
            () -> director.application(arrival.node()).offer(arrival.dueUs(), arrival));
  }

  Measurements measured() {
    return new Measurements(
        "sim",
        List.of(),
        chargesAllWork ? List.of(describeCores(), describeCrossings()) : List.of(),
        nodes.stream().map(SimNode::measured).toList(),
        wires.measured());
  }

  private String describeCores() {
    ToDoubleFunction<Core> busy = core -> core.busyPercent(nowUs());
    SimNode busiest =
        Collections.max(
            nodes,
            Comparator.<SimNode>comparingDouble(node -> busy.applyAsDouble(node.machine.core))
                .thenComparingLong(node -> node.machine.takenUs()));
    return String.format(
        Locale.ROOT,
        "cores %.0f%% busy; the busiest %.0f%%, most for %s, on a machine that takes %.2f times the usual",
        nodes.stream()
            .map(node -> node.machine.core)
            .distinct()
            .mapToDouble(busy)
            .average()
            .orElseThrow(),
        busy.applyAsDouble(busiest.machine.core),
        busiest.name(),
        busiest.machine.core.slowness);
  }

  /** Real machines pay far more for these than for the others, though simulated ones do not. */
  private String describeCrossings() {
    List<Measurements.Node> sent =
        nodes.stream().map(node -> node.crossing.measured(null)).toList();
    return String.format(
        Locale.ROOT,
        "%d packets and %d kB went from one machine to another",
        sent.stream().mapToLong(Measurements.Node::packetsSent).sum(),
        sent.stream().mapToLong(Measurements.Node::bytesSent).sum() / 1000);
  }

  @Override
  public void start(int node, Disk disk) {
    nodes.get(node).start(disk);
  }

  @Override
  public void begin() {
    nodes.forEach(SimNode::begin);
    wires.begin(nowUs());
  }

  @Override
  public void kill(int node) {
    nodes.get(node).kill();
  }

  @Override
  public void pause(int node, boolean paused) {
    nodes.get(node).pause(paused);
  }

  @Override
  public void stall(int node, boolean stalled) {
    nodes.get(node).stall(stalled);
  }

  @Override
  public void clock(int node, long offsetUs) {
    // Nothing that the simulator runs is ever told the wall clock, so its jump changes no input.
  }

  @Override
  public void network(Network network) {
    wires.replace(network);
  }

  @Override
  public int busiest(List<Integer> candidates) {
    return Collections.max(
        candidates,
        Comparator.comparingLong(node -> nodes.get(node).meter.bytesInLastSecond(nowUs())));
  }

  @Override
  public long statusDelayUs() {
    return 0;
  }

  private long nowUs() {
    return shards.getFirst().nowUs();
  }
}
