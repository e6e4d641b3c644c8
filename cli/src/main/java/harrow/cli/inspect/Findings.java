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
      Set.of("up", "other_authority", "other_version", "revoked", "refuses_us");

  /** An empty name stands for whoever is there. */
  private record Target(String name, String address) {
    boolean is(Status.Peer peer) {
      return name.isEmpty() || peer.name().isEmpty()
          ? peer.address().equals(address)
          : peer.name().equals(name);
    }
  }

  private final Map<Target, Status.Peer> found = new LinkedHashMap<>();

  Findings(List<String> addresses) {
    this(addresses, List.of());
  }

  /** Another device that has been given the address of one that is meant does not answer for it. */
  Findings(List<String> addresses, List<Status.Peer> meant) {
    for (String address : addresses) {
      List<String> names =
          meant.stream()
              .filter(peer -> peer.address().equals(address) && !peer.name().isEmpty())
              .map(Status.Peer::name)
              .toList();
      (names.isEmpty() ? List.of("") : names).forEach(name -> add(new Target(name, address)));
    }
  }

  private void add(Target target) {
    found.put(target, new Status.Peer(target.name, "", target.address, "probing", 0, 0, List.of()));
  }

  void note(List<Status.Peer> peers) {
    for (Status.Peer peer : peers) {
      found.replaceAll(
          (target, known) -> target.is(peer) && weight(peer) >= weight(known) ? peer : known);
    }
  }

  /** Whether waiting longer could tell nothing more. */
  boolean areSettled() {
    return found.values().stream()
        .allMatch(peer -> SETTLED.contains(peer.reach()) && !mayCarryMore(peer));
  }

  List<Status.Peer> peers() {
    return List.copyOf(found.values());
  }

  /** The node tries large packets while it probes, and that takes several round trips. */
  private static boolean mayCarryMore(Status.Peer peer) {
    return peer.reach().equals("up") && peer.packetBytes() < Protocol.MAX_DATAGRAM_BYTES;
  }

  private static int weight(Status.Peer peer) {
    return SETTLED.contains(peer.reach()) ? 2 : peer.reach().equals("one_way") ? 1 : 0;
  }
}
