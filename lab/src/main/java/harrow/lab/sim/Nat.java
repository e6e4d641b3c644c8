package harrow.lab.sim;

import harrow.lab.network.Placement;
import harrow.protocol.api.Address;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SplittableRandom;

/**
 * A NAT at one public address, like Linux's with random ports. In RFC 4787's terms, both its
 * mapping and its filtering depend on the far address and port. Traffic either way keeps a mapping.
 */
final class Nat {
  private static final long LIFETIME_US = Placement.MAPPING_S * 1_000_000L;
  private static final int FIRST_PORT = 1024;
  private static final int PORTS = 65_536;

  private record Flow(Address inside, Address far) {}

  private record Pinhole(int port, Address far) {}

  private record Mapping(Pinhole pinhole, long usedUs) {}

  private final int ip;
  private final SplittableRandom random;

  /** The least lately used comes first. */
  private final SequencedMap<Flow, Mapping> mappings = new LinkedHashMap<>();

  private final Map<Pinhole, Flow> flows = new HashMap<>();

  Nat(int ip, SplittableRandom random) {
    this.ip = ip;
    this.random = random;
  }

  /** Returns the source address that the far end sees. */
  Address leave(long nowUs, Address inside, Address far) {
    forgetUnused(nowUs);
    Flow flow = new Flow(inside, far);
    Pinhole pinhole = mappings.get(flow) instanceof Mapping known ? known.pinhole() : open(flow);
    mappings.putLast(flow, new Mapping(pinhole, nowUs));
    return Address.v4(ip, pinhole.port());
  }

  /** Returns the address inside that a packet to this port goes on to, if there is one. */
  Optional<Address> enter(long nowUs, Address far, int port) {
    forgetUnused(nowUs);
    Pinhole pinhole = new Pinhole(port, far);
    Optional<Flow> flow = Optional.ofNullable(flows.get(pinhole));
    flow.ifPresent(known -> mappings.putLast(known, new Mapping(pinhole, nowUs)));
    return flow.map(Flow::inside);
  }

  private Pinhole open(Flow flow) {
    Pinhole pinhole;
    do {
      pinhole = new Pinhole(random.nextInt(FIRST_PORT, PORTS), flow.far());
    } while (flows.putIfAbsent(pinhole, flow) != null);
    return pinhole;
  }

  private void forgetUnused(long nowUs) {
    while (!mappings.isEmpty()
        && mappings.firstEntry().getValue().usedUs() + LIFETIME_US <= nowUs) {
      flows.remove(mappings.pollFirstEntry().getValue().pinhole());
    }
  }
}
