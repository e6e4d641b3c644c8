package harrow.cli.inspect;

import harrow.client.Status;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Whether this node can talk with a peer, and if not, what to do.
 *
 * @param verdict ok, indirect, unknown, twin, name_in_use, no_answer, one_way, other_authority,
 *     other_version, revoked, refuses_us, second_key, name_taken, needs_pass or not_granted
 */
record Diagnosis(
    String name,
    String address,
    String verdict,
    double rttMs,
    int packetBytes,
    Status.Way way,
    String explanation) {
  static final String REVOKED_CURE =
      "enrol it under a new name, since a revoked one is never used again, or if it was kept at its deputy's end, give it its new files";
  static final String TWIN_CURE = "switch one off, or enrol each under a name of its own";

  /** Judges a device that has just been probed, for these groups. */
  static Diagnosis of(Status self, Target target, Status.Peer found, List<String> groups) {
    String name = found.name().isEmpty() ? target.name() : found.name();
    Diagnosis link = ofLink(self, found, groups);
    if (self.twins().contains(name)) {
      return link.as(
          name,
          "twin",
          "two devices with that name are running, and one is kept out; " + TWIN_CURE);
    }
    boolean silent = link.verdict.equals("no_answer") || link.verdict.equals("one_way");
    if (silent && isInTouch(self, target.name(), groups)) {
      return link.as(
          name,
          "indirect",
          "there is no direct link, as behind a NAT, but other members carry its messages");
    }
    Optional<String> own = silent ? ownFault(self, found) : Optional.empty();
    if (own.isPresent()) {
      return link.as(name, link.verdict, own.get());
    }
    return target.addresses().isEmpty() && silent
        ? link.as(
            name,
            link.verdict,
            "it is missing, and has not been met since this node started; check that its node runs, then run netcheck there")
        : link.as(name, link.verdict, link.explanation);
  }

  /** A cause on this machine, which the usual advice would send a person away from. */
  private static Optional<String> ownFault(Status self, Status.Peer peer) {
    for (Status.Trouble trouble : self.troubles()) {
      if (!trouble.peer().isEmpty() && trouble.peer().equals(peer.address())) {
        return Optional.of(trouble.text());
      }
    }
    // Such a firewall may still let answers in, so it need not be the only cause.
    return self.troubles().stream()
        .filter(trouble -> trouble.cause().equals("firewall") && !peer.reach().equals("one_way"))
        .map(trouble ->
            trouble.text()
                + "; if it is still silent then, check that its node runs, and run netcheck there")
        .findFirst();
  }

  /** Whether it shares a view of each of those groups, or of any, and is missing from none. */
  private static boolean isInTouch(Status self, String name, List<String> groups) {
    List<String> shared =
        self.groups().stream()
            .filter(
                group -> group.members().stream().anyMatch(member -> member.name().equals(name)))
            .filter(group -> !group.waitingFor().contains(name))
            .map(Status.Group::group)
            .toList();
    return !shared.isEmpty()
        && shared.containsAll(groups)
        && self.groups().stream().noneMatch(group -> group.missing().contains(name));
  }

  private Diagnosis as(String name, String verdict, String explanation) {
    return new Diagnosis(name, address, verdict, rttMs, packetBytes, way, explanation);
  }

  private static Diagnosis ofLink(Status self, Status.Peer peer, List<String> groups) {
    return switch (peer.reach()) {
      case "up" -> granted(self, peer, groups);
      case "one_way" ->
          about(
              peer,
              "one_way",
              "its packets arrive here, but ours do not arrive there; let UDP in to "
                  + peer.address());
      case "other_authority" ->
          about(
              peer,
              "other_authority",
              "it answers, but another authority enrolled it; issue both credentials from one"
                  + " CA directory");
      case "other_version" ->
          about(
              peer,
              "other_version",
              "it answers, but in another version of the protocol; install the same Harrow on both (see harrow --version)");
      case "revoked" -> about(peer, "revoked", "its name was revoked; enrol it under a new one");
      case "refuses_us" ->
          about(peer, "refuses_us", "it says that THIS node's name was revoked; " + REVOKED_CURE);
      case "second_key" ->
          about(peer, "second_key", "another device's key has its name; enrol it under a new one");
      case "name_taken" ->
          about(
              peer,
              "name_taken",
              "it says that another device's key has THIS node's name; enrol this one under a new name");
      case "needs_pass" ->
          about(
              peer,
              "needs_pass",
              "it is a relay or may be one, and THIS device has no pass to keep its groups from it; issue this one again, or start it with --show-grants");
      case "name_in_use" ->
          about(
              peer,
              "name_in_use",
              "it says that THIS node has a twin, a running device with the same name, as from a cloned card; "
                  + TWIN_CURE);
      default ->
          about(
              peer,
              "no_answer",
              "check that its node runs at that address and that UDP passes both ways; then run netcheck there too"
                  + relayAdvice(self, peer));
    };
  }

  /** What relays have to do with a peer's silence. */
  private static String relayAdvice(Status self, Status.Peer peer) {
    if (peer.way().toRelay()) {
      return "; it is a relay, so TCP to its port or to 443 would also do";
    }
    if (peer.name().isEmpty() && self.givenPeers().contains(peer.address())) {
      return "";
    }
    List<Status.Peer> relays = self.peers().stream().filter(each -> each.way().toRelay()).toList();
    return relays.stream()
        .filter(relay -> List.of("up", "idle", "probing").contains(relay.reach()))
        .map(relay -> "; if it is behind a NAT, it too needs --peer " + relay.address())
        .findFirst()
        .orElse(
            relays.isEmpty()
                ? "; if both are behind NAT, run `harrow node --relay` on a public machine, and name that with --peer at both"
                : "; no relay answers, so mend that first");
  }

  boolean ok() {
    return verdict.equals("ok") || verdict.equals("indirect") || verdict.equals("unknown");
  }

  /** A silent second node of a name looks just like a silent second address of the first. */
  Diagnosis asUnknown() {
    return as(
        name,
        "unknown",
        "it is silent, but a node answers at another address of the same --peer name; if that name stands for two nodes, this one is NOT reached, so give each its own name");
  }

  private static Diagnosis granted(Status self, Status.Peer peer, List<String> groups) {
    for (String group : groups) {
      boolean mine = grants(self.grants(), group);
      if (!mine || !(peer.way().toRelay() || grants(peer.grants(), group))) {
        return about(
            peer,
            "not_granted",
            "the link is up, but %s may not join %s; issue it a credential with --groups %s"
                .formatted(mine ? peer.name() : self.node(), group, group));
      }
    }
    return about(
        peer,
        "ok",
        "round trip %s; packets of %d bytes get through%s; it may join %s; the way is %s, at %s a day%s"
            .formatted(
                StatusPage.millis(peer.rttMs()),
                peer.packetBytes(),
                Findings.mayCarryMore(peer) ? " (larger ones were lost, or not tried)" : "",
                peer.grants().isEmpty()
                    ? "no group of this node's"
                    : String.join(" ", peer.grants()),
                StatusPage.way(peer.way()),
                StatusPage.megabytes(peer.way().bytesPerDay()),
                peer.way().tcp() ? "; UDP is blocked, and would be quicker" : ""));
  }

  private static boolean grants(List<String> patterns, String group) {
    return patterns.stream().map(Diagnosis::regex).anyMatch(group::matches);
  }

  private static String regex(String glob) {
    return Pattern.quote(glob).replace("*", "\\E.*\\Q").replace("?", "\\E.\\Q");
  }

  private static Diagnosis about(Status.Peer peer, String verdict, String explanation) {
    return new Diagnosis(
        peer.name(),
        peer.address(),
        verdict,
        peer.rttMs(),
        peer.packetBytes(),
        peer.way(),
        explanation);
  }
}
