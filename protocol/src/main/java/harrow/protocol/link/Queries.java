package harrow.protocol.link;

import static harrow.protocol.station.Agenda.LONG_AGO;

import harrow.protocol.link.RoutePacket.Query;
import harrow.protocol.link.RoutePacket.Reply;
import harrow.protocol.session.Session;
import harrow.protocol.station.Promised;
import harrow.protocol.station.Station;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Asks a peer whether it holds the same revocations, in one small packet each way (R7). These go
 * beside the link, which takes no notice. A probe would tell every group and the directory at both
 * ends that the peer is back, and they would all begin to talk.
 */
public final class Queries {
  /** A peer that has agreed tells the asker of any revocation that it learns within this time. */
  public static final long PROMISE_US = Promised.SPLIT_US;

  private final Links links;
  private final Station station;
  private final Map<Link, Long> askedUs = new HashMap<>();

  /** When the latest query left that each peer has agreed with. */
  private final Map<Link, Long> agreedUs = new HashMap<>();

  private final Map<Link, Long> promisedUs = new LinkedHashMap<>();

  Queries(Links links) {
    this.links = links;
    station = links.station;
  }

  /** Sends one, whatever the budget. The listener hears of a peer that disagrees as a delay. */
  public void ask(Link link) {
    if (link.sessions.current() instanceof Session session) {
      askedUs.put(link, station.nowUs());
      Query query = new Query(station.nowUs(), station.revocations.digest());
      links.routes.send(link, session, link.route.address(), query);
    }
  }

  public long askedUs(Link link) {
    return askedUs.getOrDefault(link, LONG_AGO);
  }

  /** Whether it has agreed with a query that left then or later, and its promise still holds. */
  public boolean hasAgreed(Link link, long sinceUs) {
    return agreedUs.get(link) instanceof Long atUs && atUs >= sinceUs && !hasExpired(atUs);
  }

  void onQuery(Link link, Session session, Query query) {
    boolean agrees = Arrays.equals(query.revocations(), station.revocations.digest());
    links.routes.send(link, session, link.route.address(), new Reply(query.stamp(), agrees));
    if (agrees) {
      promisedUs.put(link, station.nowUs());
    }
  }

  void onReply(Link link, Reply reply) {
    if (reply.stamp() > askedUs(link) || reply.stamp() <= station.nowUs() - PROMISE_US) {
      return;
    }
    if (reply.agrees()) {
      agreedUs.merge(link, reply.stamp(), Math::max);
    } else {
      agreedUs.remove(link);
      links.listener.onDelay(link.contact().address());
    }
  }

  /** A stream begins with the digest, and so brings the news (R1). */
  void onRevocation() {
    promisedUs.keySet().stream().filter(link -> !link.isRevoked()).forEach(Link::beginStream);
    promisedUs.clear();
  }

  void expire() {
    askedUs.values().removeIf(this::hasExpired);
    agreedUs.values().removeIf(this::hasExpired);
    promisedUs.values().removeIf(this::hasExpired);
  }

  private boolean hasExpired(long atUs) {
    return station.nowUs() - atUs >= PROMISE_US;
  }
}
