package harrow.node.drill;

import static harrow.protocol.station.Agenda.MS;

import harrow.protocol.api.Address;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** The drill's network: quick within a site, slow and lossy between sites, and in two sides. */
final class Ground {
  private static final long FAR_US = 20 * MS;
  private static final int LOSE_ONE_IN = 50;

  private record Flight(long dueUs, Recruit from, Recruit to, byte[] datagram) {}

  private final Map<Address, Recruit> byAddress = new HashMap<>();
  private final List<Recruit> cutOff = new ArrayList<>();
  private final ArrayDeque<Flight> near = new ArrayDeque<>();
  private final ArrayDeque<Flight> far = new ArrayDeque<>();
  private long nowUs;
  private int carriedFar;

  void split(List<Recruit> recruits, Predicate<Recruit> isCutOff) {
    cutOff.clear();
    for (Recruit recruit : recruits) {
      byAddress.put(recruit.address(), recruit);
      if (isCutOff.test(recruit)) {
        cutOff.add(recruit);
      }
    }
  }

  int sizeOfSide(Recruit recruit) {
    return cutOff.contains(recruit) ? cutOff.size() : byAddress.size() - cutOff.size();
  }

  void carry(Recruit from, Address address, byte[] datagram) {
    Recruit to = byAddress.get(address);
    if (to == null || cutOff.contains(from) != cutOff.contains(to)) {
      return;
    }
    if (from.site().equals(to.site())) {
      near.add(new Flight(nowUs + 1, from, to, datagram));
    } else if (++carriedFar % LOSE_ONE_IN != 0) {
      far.add(new Flight(nowUs + FAR_US, from, to, datagram));
    }
  }

  void deliverUpTo(long timeUs) {
    nowUs = timeUs;
    land(near);
    land(far);
  }

  private void land(ArrayDeque<Flight> flights) {
    while (!flights.isEmpty() && flights.getFirst().dueUs <= nowUs) {
      Flight flight = flights.removeFirst();
      flight.to.receive(nowUs, flight.from.address(), flight.datagram);
    }
  }
}
