package harrow.lab.delay;

import harrow.lab.network.Conditions;
import harrow.lab.network.Links;
import harrow.lab.network.UplinkQueue;
import java.util.Comparator;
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
  private record Flight(long dueUs, long number, byte[] packet, int entering) {}

  private static final int ARRIVED = -1;
  private static final long STRAGGLE_US = 50_000;

  // Unbounded in form only: no packet stays longer than two full queues and a link's delay.
  private final PriorityQueue<Flight> flights =
      new PriorityQueue<>(
          Comparator.comparingLong(Flight::dueUs).thenComparingLong(Flight::number));
  private final List<Gate> gates;
  private final SplittableRandom random;
  private long numbered;

  Wire(List<Gate> gates, SplittableRandom random) {
    this.gates = gates;
    this.random = random;
  }

  void send(long nowUs, byte[] packet, int fromSite, int toSite, Links links) {
    boolean crosses = fromSite != toSite;
    OptionalLong leftUs =
        crosses
            ? through(gates.get(fromSite).out(), links.uplinkKbitS(fromSite), nowUs, packet)
            : OptionalLong.of(nowUs);
    Conditions link = links.between(fromSite, toSite);
    if (leftUs.isEmpty() || happens(link.lossPercent())) {
      return;
    }
    int entering = crosses && links.uplinkKbitS(toSite).isPresent() ? toSite : ARRIVED;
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
        through(gates.get(site).in(), links.uplinkKbitS(site), flight.dueUs(), flight.packet())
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
      UplinkQueue uplink, OptionalDouble cap, long atUs, byte[] packet) {
    return cap.isPresent()
        ? uplink.admit(atUs, packet.length, cap.getAsDouble())
        : OptionalLong.of(atUs);
  }

  private boolean happens(double percent) {
    return percent > 0 && random.nextDouble(100) < percent;
  }
}
