package harrow.node.udp;

import harrow.node.trouble.Trouble;
import harrow.protocol.api.Address;
import harrow.protocol.api.LocalNetwork;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds a firewall on this machine that keeps the node's port shut. The kernel hands a broadcast
 * back to its sender through the same rules as a peer's packets, and nothing else can lose it.
 */
final class Echoes {
  /** The last may still be on its way, and one may have met a full socket. */
  private static final int TELLING = 3;

  /** A node that misses somebody knocks several times in this long. Older news may be mended. */
  private static final long FRESH_US = 15_000_000;

  /** Far more than even a full machine takes to hand a broadcast back. */
  private static final long RETURN_US = 1_000_000;

  private final Consumer<String> warn;
  private @Nullable LocalNetwork network;
  private int unheard;
  private long sentUs;
  private boolean mayHaveRead;

  Echoes(Consumer<String> warn) {
    this.warn = warn;
  }

  void onSent(LocalNetwork on, long nowUs) {
    if (areAwaited() && (!mayHaveRead || nowUs - sentUs < RETURN_US)) {
      // A slow node can knock several times before it next reads its socket.
      return;
    }
    mayHaveRead = false;
    unheard = on.equals(network) ? unheard + 1 : 1;
    network = on;
    sentUs = nowUs;
    if (unheard == TELLING) {
      trouble(nowUs).map(Trouble::text).ifPresent(warn);
    }
  }

  /** The next cycle begins by reading whatever has come. */
  void onCycleEnd() {
    mayHaveRead = true;
  }

  boolean areAwaited() {
    return unheard > 0;
  }

  void onHeard(Address from) {
    if (network != null && network.address().equals(from)) {
      unheard = 0;
    }
  }

  Optional<Trouble> trouble(long nowUs) {
    if (network == null || unheard < TELLING || nowUs - sentUs > FRESH_US) {
      return Optional.empty();
    }
    return Optional.of(
        new Trouble(
            Trouble.Cause.FIREWALL,
            "a firewall on this machine drops even the node's own broadcasts to %s; let UDP in to port %d"
                .formatted(network.broadcast(), network.address().port())));
  }
}
