package harrow.node.udp;

import harrow.protocol.api.Address;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Remembers at which of this machine's addresses each peer was last heard, so that it is answered
 * from there (RFC 1122, 4.1.3.5). A NAT or a firewall drops an answer from any other.
 */
final class ReturnPaths {
  /** Twice the largest fleet. Overflow forgets the least recently used, until it is heard again. */
  private static final int MAX_PEERS = 8192;

  /** More than any round trip within the limits, and a small part of what a heal may take. */
  static final long DOUBT_US = 2_000_000;

  private static final long NEVER = Long.MAX_VALUE;

  /** How one peer's latest datagram came. */
  final class Path {
    private final Address peer;
    final Address local;
    final int interfaceIndex;
    private @Nullable Boolean usual;
    private long unansweredSinceUs = NEVER;

    private Path(Address peer, Address local, int interfaceIndex) {
      this.peer = peer;
      this.local = local;
      this.interfaceIndex = interfaceIndex;
    }

    /**
     * Whether the kernel would have answered this way by itself. It is then left to choose, and so
     * follows a change of route at once.
     */
    boolean isUsual() {
      if (usual == null) {
        usual = !Zones.isLinkLocal(peer) && usualSource.apply(peer).equals(Optional.of(local));
      }
      return usual;
    }

    /**
     * Notes a send, and returns whether the path has been silent for so long that it may be cut.
     */
    boolean noteSendAndDoubt() {
      long nowUs = clockUs.getAsLong();
      unansweredSinceUs = Math.min(unansweredSinceUs, nowUs);
      return nowUs - unansweredSinceUs >= DOUBT_US;
    }
  }

  private final SequencedMap<Address, Path> byPeer = new LinkedHashMap<>(16, 0.75f, true);
  private final Function<Address, Optional<Address>> usualSource;
  private final LongSupplier clockUs;

  /** Local addresses, here and in {@link #heard}, have the port 0. */
  ReturnPaths(Function<Address, Optional<Address>> usualSource, LongSupplier clockUs) {
    this.usualSource = usualSource;
    this.clockUs = clockUs;
  }

  void heard(Address peer, Address local, int interfaceIndex) {
    Path known = byPeer.get(peer);
    if (known != null && known.local.equals(local) && known.interfaceIndex == interfaceIndex) {
      known.unansweredSinceUs = NEVER;
      return;
    }
    byPeer.put(peer, new Path(peer, local, interfaceIndex));
    if (byPeer.size() > MAX_PEERS) {
      byPeer.pollFirstEntry();
    }
  }

  @Nullable Path to(Address peer) {
    return byPeer.get(peer);
  }
}
