package harrow.protocol.revocation;

import harrow.protocol.api.Address;
import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.station.Promised;
import harrow.protocol.station.Station;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * The ways to ask a peer for its revocations, and how long each takes (R7). A query is cheap, and
 * only its answer counts. A round searches for the peer, so its silence counts too.
 */
final class Questions {
  /** For a handshake and a digest on a local network. */
  private static final long LOCAL_US = Promised.FADE_US / 2;

  /** A merge fills a narrow uplink's queue, and a round that did not wait would overflow it. */
  private static final long NARROW_REPLY_US = Promised.DEEPEST_QUEUE_US + Promised.FADE_US;

  private final Station station;
  private final Links links;
  private final Supplier<List<Address>> given;
  private final Runnable knock;

  Questions(Station station, Links links, Supplier<List<Address>> given, Runnable knock) {
    this.station = station;
    this.links = links;
    this.given = given;
    this.knock = knock;
  }

  /**
   * Queries those that have a session, for a device that has waited since then. Returns whether a
   * round should wait for their replies.
   */
  boolean query(List<Address> peers, long sinceUs) {
    boolean awaitsReplies = false;
    for (Address peer : peers) {
      if (links.at(peer) instanceof Link link && link.hasSession()) {
        if (station.nowUs() - links.queries.askedUs(link) > Vetter.LAG_US) {
          links.queries.ask(link);
        }
        long overdueUs =
            link.isFar() && links.budget().isNarrow()
                ? sinceUs + NARROW_REPLY_US
                : Math.min(
                    sinceUs + Vetter.LAG_US, links.queries.askedUs(link) + 2 * link.longRttUs());
        awaitsReplies |= !station.agenda.due(overdueUs);
      }
    }
    return awaitsReplies;
  }

  Round beginRound(List<Address> peers) {
    long knockUs = station.effects.localNetworks().isEmpty() ? 0 : LOCAL_US;
    Round round =
        new Round(
            station.nowUs(),
            peers.stream().mapToLong(this::patienceUs).reduce(knockUs, Math::max),
            peers.stream().mapToLong(this::roundTripUs).reduce(knockUs / 2, Math::max));
    knock.run();
    peers.forEach(this::ask);
    return round;
  }

  /** Any answer to these makes the device wait for the rest of the exchange. */
  void repeat(List<Address> peers, Set<Address> answering) {
    knock.run();
    for (Address peer : peers) {
      Link link = links.at(peer);
      if (link != null && link.hasSession() && answering.contains(peer)) {
        link.probe();
      } else if (link == null || !link.isLively() || link.isSilent()) {
        links.hail(peer);
      }
    }
  }

  /** A probe and a digest take two round trips, so on a slow path a round is no longer. */
  boolean isWorthAskingEarly(Address peer) {
    return 2 * roundTripUs(peer) < Vetter.LAG_US && !links.budget().isNarrow();
  }

  void ask(Address peer) {
    if (given.get().contains(peer)) {
      links.guess(peer);
      if (mayNeedTcp(peer)) {
        links.dialOverTcp(peer);
      }
    } else if (links.at(peer) instanceof Link link) {
      link.probeAtLeisure();
    } else if (station.isOnLocalNetwork(peer) || links.budget().hasSpare()) {
      links.guess(peer);
    }
  }

  /** Its silence shows nothing if it is a relay, and UDP is blocked (W8). */
  private boolean mayNeedTcp(Address peer) {
    return station.effects.hasTcp()
        && given.get().contains(peer)
        && peer.isPublic()
        && !station.isOnLocalNetwork(peer)
        && (!(links.at(peer) instanceof Link link)
            || (links.relays().contains(link) && link.isSilent()));
  }

  private long patienceUs(Address peer) {
    if (mayNeedTcp(peer)) {
      // The connection takes a round trip of its own.
      return 2 * Promised.LONGEST_RTT_US + LOCAL_US;
    }
    if (links.at(peer) instanceof Link link && link.isMeasured()) {
      return Math.min(2 * link.longRttUs(), Promised.LONGEST_RTT_US);
    }
    return station.isOnLocalNetwork(peer) ? LOCAL_US : Promised.LONGEST_RTT_US;
  }

  private long roundTripUs(Address peer) {
    if (links.at(peer) instanceof Link link && link.isMeasured()) {
      return Math.min(link.longRttUs(), Promised.LONGEST_RTT_US);
    }
    return station.isOnLocalNetwork(peer) ? LOCAL_US / 2 : Promised.LONGEST_RTT_US;
  }
}
