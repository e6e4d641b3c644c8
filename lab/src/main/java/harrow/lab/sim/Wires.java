package harrow.lab.sim;

import harrow.lab.network.Conditions;
import harrow.lab.network.Links;
import harrow.lab.network.Losses;
import harrow.lab.network.Network;
import harrow.lab.network.Placement;
import harrow.lab.network.Uplink;
import harrow.lab.network.UplinkQueue;
import harrow.lab.plan.Plan;
import harrow.lab.report.Measurements;
import harrow.protocol.api.Address;
import harrow.protocol.api.Protocol;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalDouble;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Carries datagrams: through the cuts, the sender's uplink, the link, and the receiver's uplink.
 */
final class Wires {
  /** Even a perfect link crosses two kernels. */
  private static final long FLOOR_US = 100;

  /** A duplicate, or a reordered packet, comes up to this much later. */
  private static final long STRAGGLE_US = 50_000;

  final Addressing addressing;

  private final List<SimNode> nodes;
  private final List<UplinkQueue> leaving = new ArrayList<>();
  private final List<UplinkQueue> entering = new ArrayList<>();
  private final Plan plan;
  private final Losses losses;

  /** Replaced only between windows. */
  private Network network;

  private final class Datagram extends Shard.Task {
    private final SimNode from;
    private final SimNode to;
    private final Address source;
    private final Placement.Place destination;
    private final byte[] bytes;
    private boolean inside;

    Datagram(SimNode from, Address source, SimNode to, byte[] bytes) {
      this.source = source;
      this.destination = network.placement().of(to.index);
      this.from = from;
      this.to = to;
      this.bytes = bytes;
      this.inside = siteOf(from) == destination.site();
    }

    @Override
    void run() {
      if (!destination.equals(network.placement().of(to.index))) {
        return;
      }
      OptionalLong passedUs =
          inside
              ? OptionalLong.of(to.machine.thawedUs(atUs, from.machine.index))
              : pass(entering, Uplink::enteringKbitS, to, atUs, bytes.length);
      inside = true;
      if (passedUs.isPresent() && passedUs.getAsLong() > atUs) {
        to.shard.add(passedUs.getAsLong(), this);
      } else if (passedUs.isPresent()) {
        to.receive(from, source, bytes);
      }
    }
  }

  Wires(Plan plan, List<SimNode> nodes) {
    this.plan = plan;
    this.losses = new Losses(plan);
    this.nodes = nodes;
    this.network = Network.initial(plan);
    this.addressing = plan.scenario().routed() ? new Subnets(plan) : Addressing.FIXED;
    plan.sites().forEach(_ -> leaving.add(new UplinkQueue()));
    plan.sites().forEach(_ -> entering.add(new UplinkQueue()));
  }

  static long leastDelayUs(Conditions link) {
    return Math.max(FLOOR_US, (long) (link.rttMs() * 500));
  }

  void replace(Network next) {
    network = next;
    addressing.follow(next.placement());
  }

  void begin(long nowUs) {
    Stream.concat(leaving.stream(), entering.stream()).forEach(queue -> queue.begin(nowUs));
  }

  void carry(SimNode from, Address address, byte[] datagram, int length) {
    if (length > Protocol.MAX_DATAGRAM_BYTES) {
      throw new IllegalStateException("a datagram of " + length + " bytes does not fit the MTU");
    }
    addressing.route(
        from.shard.nowUs(),
        from.index,
        address,
        (source, target) -> carry(from, source, target, datagram, length));
  }

  private void carry(SimNode from, Address source, int target, byte[] datagram, int length) {
    if (target < 0 || target >= nodes.size() || !network.reaches(from.index, target)) {
      return;
    }
    SimNode to = nodes.get(target);
    long nowUs = from.shard.nowUs();
    if (from.machine.index != to.machine.index) {
      from.crossing.count(nowUs, length);
    }
    int fromSite = siteOf(from);
    int toSite = siteOf(to);
    OptionalLong leftUs =
        fromSite == toSite
            ? OptionalLong.of(nowUs)
            : pass(leaving, Uplink::leavingKbitS, from, nowUs, length);
    Conditions link = network.links().between(fromSite, toSite);
    SplittableRandom random = from.luck;
    if (leftUs.isEmpty()
        || !link.fits(length + Links.HEADER_BYTES, false)
        || losses.loses(
            link,
            plan.nodes().get(from.index).in(fromSite),
            plan.nodes().get(target).in(toSite),
            leftUs.getAsLong(),
            random)) {
      return;
    }
    long atUs =
        Math.max(leftUs.getAsLong(), from.machine.clearedUs(nowUs, plan.machineOf(target)))
            + leastDelayUs(link)
            + random.nextLong(1 + (long) (link.jitterMs() * 500))
            + (happens(random, link.reorderPercent()) ? random.nextLong(STRAGGLE_US) : 0);
    byte[] bytes = Arrays.copyOf(datagram, length);
    from.shard.send(to.shard, atUs, new Datagram(from, source, to, bytes));
    if (happens(random, link.duplicatePercent())) {
      from.shard.send(
          to.shard,
          atUs + random.nextLong(STRAGGLE_US),
          new Datagram(from, source, to, bytes.clone()));
    }
  }

  List<Measurements.Uplink> measured() {
    return plan.sites().stream()
        .flatMap(site ->
            Stream.of(leaving, entering)
                .flatMap(queues -> queues.get(site.index()).measured(site.name()).stream()))
        .toList();
  }

  private OptionalLong pass(
      List<UplinkQueue> queues,
      Function<Uplink, OptionalDouble> rate,
      SimNode at,
      long nowUs,
      int length) {
    int site = siteOf(at);
    Uplink uplink = network.links().uplink(site);
    OptionalDouble kbitS = rate.apply(uplink);
    return kbitS.isEmpty()
        ? OptionalLong.of(nowUs)
        : queues.get(site).admit(nowUs, length + Links.HEADER_BYTES, kbitS.getAsDouble(), uplink);
  }

  private int siteOf(SimNode node) {
    return network.placement().siteOf(node.index);
  }

  private static boolean happens(SplittableRandom random, double percent) {
    return percent > 0 && random.nextDouble(100) < percent;
  }
}
