package harrow.cli.inspect;

import harrow.client.Status;
import harrow.protocol.api.Protocol;
import harrow.protocol.link.RoutePacket;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The most telling thing that a node has said of each device during one check. What it says lasts
 * only a moment: it forgets an answer after 2 s, and hears a deaf peer only when that peer tries.
 */
final class Findings {
  private static final Set<String> SETTLED =
      Set.of(
          "up",
          "other_authority",
          "other_version",
          "revoked",
          "refuses_us",
          "needs_pass",
          "name_in_use",
          "second_key",
          "name_taken");

  private final Map<Target, Status.Peer> found = new LinkedHashMap<>();

  Findings(List<Target> targets) {
    for (Target target : targets) {
      String address = target.addresses().stream().findFirst().orElse("");
      found.put(target, new Status.Peer(target.name(), "", address, "probing", 0, 0, List.of()));
    }
  }

  void note(List<Status.Peer> peers) {
    for (Status.Peer peer : peers) {
      found.replaceAll((target, known) -> target.is(peer) && replaces(peer, known) ? peer : known);
    }
  }

  /** When another check begins, the node starts again from the least size, on the same path. */
  private static boolean replaces(Status.Peer peer, Status.Peer known) {
    boolean isMeasuredAgain =
        peer.reach().equals(known.reach())
            && peer.address().equals(known.address())
            && peer.way().through().equals(known.way().through())
            && peer.packetBytes() < known.packetBytes();
    return weight(peer) >= weight(known) && !isMeasuredAgain;
  }

  /** Whether waiting longer could tell nothing more. */
  boolean areSettled() {
    return found.values().stream()
        .allMatch(peer -> SETTLED.contains(peer.reach()) && !mayCarryMore(peer));
  }

  List<Status.Peer> peers() {
    return List.copyOf(found.values());
  }

  /** Leaves out the silent and the revoked that nothing needs, unless nobody answers at all. */
  List<Diagnosis> diagnoses(Status self, List<String> groups) {
    List<Diagnosis> all = new ArrayList<>();
    List<Diagnosis> telling = new ArrayList<>();
    boolean anyAnswers = found.values().stream().anyMatch(peer -> peer.reach().equals("up"));
    found.forEach((target, peer) -> {
      Diagnosis diagnosis = Diagnosis.of(self, target, peer, groups);
      if (!target.addresses().isEmpty()
          && target.name().isEmpty()
          && diagnosis.verdict().equals("no_answer")
          && target.addresses().stream().allMatch(address -> Target.isSpare(address, self))
          && anyAnswers) {
        diagnosis = diagnosis.asUnknown();
      }
      all.add(diagnosis);
      boolean gone =
          diagnosis.verdict().equals("no_answer") || diagnosis.verdict().equals("revoked");
      if (target.needed() || !gone) {
        telling.add(diagnosis);
      }
    });
    return (telling.stream().anyMatch(Diagnosis::ok) ? telling : all).stream().distinct().toList();
  }

  /** The node tries large packets while it probes, and that takes several round trips. */
  static boolean mayCarryMore(Status.Peer peer) {
    int header = peer.way().through().isEmpty() ? 0 : RoutePacket.Relayed.OVERHEAD_BYTES;
    return peer.reach().equals("up") && peer.packetBytes() + header < Protocol.MAX_DATAGRAM_BYTES;
  }

  private static int weight(Status.Peer peer) {
    return SETTLED.contains(peer.reach()) ? 2 : peer.reach().equals("one_way") ? 1 : 0;
  }
}
