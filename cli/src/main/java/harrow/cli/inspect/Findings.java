package harrow.cli.inspect;

import harrow.client.Status;
import harrow.protocol.api.Protocol;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The most telling thing that a node has said of each address during one check. What it says lasts
 * only a moment: it forgets an answer after 2 s, and hears a deaf peer only when that peer tries.
 */
final class Findings {
  private static final Set<String> SETTLED =
      Set.of("up", "other_authority", "other_version", "revoked");

  private final Map<String, Status.Peer> byAddress = new LinkedHashMap<>();

  Findings(List<String> addresses) {
    for (String address : addresses) {
      byAddress.put(address, new Status.Peer("", "", address, "probing", 0, 0, List.of()));
    }
  }

  void note(List<Status.Peer> peers) {
    for (Status.Peer peer : peers) {
      byAddress.computeIfPresent(
          peer.address(), (_, known) -> weight(peer) >= weight(known) ? peer : known);
    }
  }

  /** Whether waiting longer could tell nothing more. */
  boolean areSettled() {
    return byAddress.values().stream()
        .allMatch(peer -> SETTLED.contains(peer.reach()) && !mayCarryMore(peer));
  }

  List<Status.Peer> peers() {
    return List.copyOf(byAddress.values());
  }

  /** The node tries large packets while it probes, and that takes several round trips. */
  private static boolean mayCarryMore(Status.Peer peer) {
    return peer.reach().equals("up") && peer.packetBytes() < Protocol.MAX_DATAGRAM_BYTES;
  }

  private static int weight(Status.Peer peer) {
    return SETTLED.contains(peer.reach()) ? 2 : peer.reach().equals("one_way") ? 1 : 0;
  }
}
