package harrow.lab.delay;

import harrow.lab.network.Conditions;
import harrow.lab.network.Links;
import harrow.lab.network.Losses;
import harrow.lab.network.Uplink;
import harrow.lab.network.UplinkQueue;
import harrow.lab.plan.Plan;
import java.util.List;
import java.util.OptionalDouble;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.ObjLongConsumer;

/**
 * The packets in flight on one lane. Each passes its own site's uplink, the link, and the other
 * site's uplink, in that order. It has no clock or device of its own.
 */
final class Wire {
  /** The queues of one site, for what leaves it and for what enters. */
  record Gate(UplinkQueue out, UplinkQueue in) {}

  /** A packet, and the site whose uplink it has yet to enter, if any. */
  private record Flight(long dueUs, long number, byte[] packet, int entering)
      implements Comparable<Flight> {
    @Override
    public int compareTo(Flight other) {
      return dueUs == other.dueUs
          ? Long.compare(number, other.number)
          : Long.compare(dueUs, other.dueUs);
    }
  }

  private static final int ARRIVED = -1;
  private static final long STRAGGLE_US = 50_000;

  // Unbounded in form only: no packet stays longer than two full queues and a link's delay.
  private final PriorityQueue<Flight> flights = new PriorityQueue<>();
  private final List<Gate> gates;
  private final Losses losses;
  private final SplittableRandom random;
  private long numbered;

  Wire(List<Gate> gates, Losses losses, SplittableRandom random) {
    this.losses = losses;
    this.gates = gates;
    this.random = random;
  }

  void send(long nowUs, byte[] packet, Plan.Node from, Plan.Node to, Links links) {
    int fromSite = from.site();
    int toSite = to.site();
    boolean crosses = fromSite != toSite;
    Uplink uplink = links.uplink(fromSite);
    OptionalLong leftUs =
        crosses
            ? through(gates.get(fromSite).out(), uplink.leavingKbitS(), uplink, nowUs, packet)
            : OptionalLong.of(nowUs);
    Conditions link = links.between(fromSite, toSite);
    if (leftUs.isEmpty()
        || !link.fits(packet.length, isFragment(packet))
        || losses.loses(link, from, to, leftUs.getAsLong(), random)) {
      return;
    }
    int entering = crosses && links.uplink(toSite).enteringKbitS().isPresent() ? toSite : ARRIVED;
    for (int copies = happens(link.duplicatePercent()) ? 2 : 1; copies > 0; copies--) {
      long oneWayUs = (long) (500 * (link.rttMs() + link.jitterMs() * random.nextDouble()));
      long heldUs = happens(link.reorderPercent()) ? random.nextLong(STRAGGLE_US) : 0;
      flights.add(new Flight(leftUs.getAsLong() + oneWayUs + heldUs, numbered++, packet, entering));
    }
  }

  /** Hands over every packet that has arrived, with the time at which it was due. */
  void release(long nowUs, Links links, ObjLongConsumer<byte[]> receiver) {
    while (nextDueUs() <= nowUs) {
      Flight flight = flights.remove();
      int site = flight.entering();
      if (site == ARRIVED) {
        receiver.accept(flight.packet(), flight.dueUs());
      } else {
        Uplink uplink = links.uplink(site);
        through(
                gates.get(site).in(),
                uplink.enteringKbitS(),
                uplink,
                flight.dueUs(),
                flight.packet())
            .ifPresent(
                dueUs -> flights.add(new Flight(dueUs, numbered++, flight.packet(), ARRIVED)));
      }
    }
  }

  long nextDueUs() {
    Flight first = flights.peek();
    return first == null ? Long.MAX_VALUE : first.dueUs();
  }

  private static OptionalLong through(
      UplinkQueue queue, OptionalDouble cap, Uplink uplink, long atUs, byte[] packet) {
    return cap.isPresent()
        ? queue.admit(atUs, packet.length, cap.getAsDouble(), uplink)
        : OptionalLong.of(atUs);
  }

  /** Reads the IPv4 header's flag for more fragments, and its fragment offset. */
  private static boolean isFragment(byte[] packet) {
    return (packet[6] & 0x3f) != 0 || packet[7] != 0;
  }

  private boolean happens(double percent) {
    return percent > 0 && random.nextDouble(100) < percent;
  }
}
