package harrow.cli.inspect;

import harrow.client.Status;
import harrow.protocol.api.Protocol;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Whether this node can talk with a peer, and if not, what to do.
 *
 * @param verdict ok, no_answer, one_way, other_authority, other_version, revoked, refuses_us or
 *     not_granted
 */
record Diagnosis(
    String name,
    String address,
    String verdict,
    double rttMs,
    int packetBytes,
    String explanation) {
  /** Judges a peer that has just been probed, for these groups. */
  static Diagnosis of(Status self, Status.Peer peer, List<String> groups) {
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
      case "revoked" -> about(peer, "revoked", "its credential was revoked; enrol it anew");
      case "refuses_us" ->
          about(
              peer,
              "refuses_us",
              "it says that THIS node's credential was revoked; enrol this one anew");
      default ->
          about(
              peer,
              "no_answer",
              "check that its node runs at that address and that UDP passes both ways; then run netcheck there too");
    };
  }

  boolean ok() {
    return verdict.equals("ok");
  }

  private static Diagnosis granted(Status self, Status.Peer peer, List<String> groups) {
    for (String group : groups) {
      boolean mine = grants(self.grants(), group);
      if (!mine || !grants(peer.grants(), group)) {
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
        "round trip %s; packets of %d bytes get through%s; it may join %s"
            .formatted(
                StatusPage.millis(peer.rttMs()),
                peer.packetBytes(),
                peer.packetBytes() < Protocol.MAX_DATAGRAM_BYTES
                    ? " (larger ones were lost, or not tried)"
                    : "",
                String.join(" ", peer.grants())));
  }

  private static boolean grants(List<String> patterns, String group) {
    return patterns.stream().map(Diagnosis::regex).anyMatch(group::matches);
  }

  private static String regex(String glob) {
    return Pattern.quote(glob).replace("*", "\\E.*\\Q").replace("?", "\\E.\\Q");
  }

  private static Diagnosis about(Status.Peer peer, String verdict, String explanation) {
    return new Diagnosis(
        peer.name(), peer.address(), verdict, peer.rttMs(), peer.packetBytes(), explanation);
  }
}
