package harrow.cli.ca;

import harrow.cli.front.NodeOption;
import harrow.client.Client;
import harrow.client.Status;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * How far the revocations that were handed to a node are known to have got. Only a peer's own
 * receipt counts.
 *
 * @param inTouch the peers that were answering the node when it was given them
 */
record Spread(Set<String> inTouch, Status status) {
  private static final int LOOK_GAP_MS = 100;

  /** Three seconds: a handshake and an exchange of revocations on the longest path. */
  private static final int LOOKS_FOR_ANYBODY = 30;

  /** Ten seconds, by when a peer that was in touch has either confirmed or been given up. */
  private static final int LOOKS_FOR_THOSE_IN_TOUCH = 100;

  private static final int MOST_NAMED = 5;

  /** Waits until every peer has confirmed, or until those that can have had the time. */
  static Spread await(Client client, Status before) throws IOException, InterruptedException {
    Set<String> inTouch =
        before.peers().stream()
            .filter(peer -> peer.reach().equals("up"))
            .map(Status.Peer::name)
            .collect(Collectors.toSet());
    for (int look = 0; ; look++) {
      Spread spread = new Spread(inTouch, NodeOption.await(client.status()));
      if (spread.unconfirmed().isEmpty()
          || look >= (spread.owing().isEmpty() ? LOOKS_FOR_ANYBODY : LOOKS_FOR_THOSE_IN_TOUCH)) {
        return spread;
      }
      Thread.sleep(LOOK_GAP_MS);
    }
  }

  /** What to tell the operator in any case. */
  String summary() {
    int count = status.informed().size();
    if (count == 0) {
      return "no peer has taken it. " + status.node() + " will hand it to those it meets";
    }
    return count
        + (count == 1 ? " peer has" : " peers have")
        + " taken it from "
        + status.node()
        + (unconfirmed().isEmpty() ? "" : "; no word from " + listOf(unconfirmed()));
  }

  /**
   * Why the command must not succeed. A peer that was off is no reason while another holds the news
   * for it. A relay stands for nodes that this one may never have met, even if it is revoked.
   */
  Optional<String> failure() {
    if (!owing().isEmpty()) {
      return Optional.of(
          "%s did not confirm it, and may still trust what it revokes: announce it there too"
              .formatted(listOf(owing())));
    }
    boolean knowsOthers =
        !unconfirmed().isEmpty() || status.peers().stream().anyMatch(peer -> peer.way().toRelay());
    return status.informed().isEmpty() && knowsOthers
        ? Optional.of(
            "only %s is known to have it: announce it at another node too".formatted(status.node()))
        : Optional.empty();
  }

  private List<String> unconfirmed() {
    return status.peers().stream()
        .filter(peer -> !peer.reach().equals("revoked") && !status.informed().contains(peer.name()))
        .map(peer -> peer.name().isEmpty() ? peer.address() : peer.name())
        .toList();
  }

  private List<String> owing() {
    return unconfirmed().stream().filter(inTouch::contains).toList();
  }

  private static String listOf(List<String> peers) {
    return peers.stream().limit(MOST_NAMED).collect(Collectors.joining(", "))
        + (peers.size() > MOST_NAMED ? " and " + (peers.size() - MOST_NAMED) + " more" : "");
  }
}
