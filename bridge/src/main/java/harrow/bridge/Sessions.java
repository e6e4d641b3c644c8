package harrow.bridge;

import harrow.client.KeptMessage;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The sessions of the clients that are connected, and those that are kept for clients away. */
final class Sessions {
  /** Beyond either of these, the session that has been away longest is discarded. */
  private static final int MOST_AWAY = 10_000;

  private static final long MOST_AWAY_BYTES = 128 << 20;

  /** A body that many hold counts once. To find those, every message is looked at this often. */
  private static final long WEIGH_MS = 1000;

  private record Away(Session session, long untilMs) {}

  private final Broker broker;
  private final String run = Envelope.newRun();
  private final Map<String, Session> byClient = new LinkedHashMap<>();
  private final SequencedMap<String, Away> away = new LinkedHashMap<>();

  /** A copy to iterate over, since a delivery can end a session. */
  private @Nullable List<Session> all;

  private long weighAtMs = Long.MIN_VALUE;

  Sessions(Broker broker) {
    this.broker = broker;
  }

  Session open(String clientId, boolean clean) {
    if (away.remove(clientId) instanceof Away(Session kept, long untilMs)) {
      if (!clean && broker.nowMs() < untilMs) {
        return kept;
      }
      discard(kept);
    }
    return create(clientId, run + "/" + clientId);
  }

  private Session create(String clientId, String origin) {
    Inbox inbox =
        new Inbox(
            broker::nowMs,
            publication ->
                broker.log(
                    "%s is not sent a message on %s: it is over that client's Maximum Packet Size"
                        .formatted(clientId, publication.topic())));
    Session session = new Session(clientId, origin, inbox);
    byClient.put(clientId, session);
    all = null;
    return session;
  }

  void close(Session session, long expiryS) {
    session.inbox.detach();
    session.expireAfter(1000 * expiryS);
    if (expiryS == 0) {
      discard(session);
      return;
    }
    session.whenFull(() ->
        broker.log(
            session.clientId + " is away, and misses what is beyond the 16 MiB kept for it"));
    away.put(session.clientId, new Away(session, broker.nowMs() + 1000 * expiryS));
  }

  SavedSession copy(Session session) {
    return new SavedSession(
        session.clientId,
        broker.groups().stream().filter(session.subscriptions::needs).toList(),
        session.expiryMs(),
        away.get(session.clientId) instanceof Away gone ? gone.untilMs() : 0,
        session.subscriptions.copy(),
        session.inbox.owed(),
        session.origin,
        session.postponed.copy(),
        session.postponed.copyFollowers());
  }

  /** Takes the sessions of an earlier run. Each has missed whatever came while no bridge ran. */
  void restore(List<SavedSession> sessions) {
    for (SavedSession saved : sessions) {
      if (saved.awayUntilMs() > broker.nowMs()) {
        Session session = create(saved.clientId(), saved.origin());
        session.expireAfter(saved.expiryMs());
        saved.filters().forEach(session.subscriptions::add);
        saved.owed().forEach(session.inbox::restore);
        saved
            .postponed()
            .forEach((group, ids) -> ids.forEach(id -> session.postponed.restore(group, id)));
        saved
            .followers()
            .forEach((id, all) -> all.forEach(each -> session.postponed.follow(id, each)));
        away.put(session.clientId, new Away(session, saved.awayUntilMs()));
        for (String group : saved.groups()) {
          session.inbox.noteGap(group, "rejoin");
          broker.resume(group);
        }
      }
    }
  }

  List<Session> all() {
    if (all == null) {
      all = List.copyOf(byClient.values());
    }
    return all;
  }

  boolean contains(Session session) {
    return session.equals(byClient.get(session.clientId));
  }

  void offer(Publication publication) {
    all().forEach(session -> session.offer(publication));
  }

  void offerLocal(Publication publication) {
    all().forEach(session -> session.offerLocal(publication));
  }

  void offerKept(Publication publication, KeptMessage kept) {
    offerKept(publication, kept.id());
    long untilMs = keptUntilMs(kept);
    all().forEach(session -> session.postponed.noteKeptUntil(kept, untilMs));
    if (kept.key().isPresent() && kept.proved()) {
      all().forEach(session -> session.onKeyed(kept));
    }
  }

  /** The sessions were offered it before the node's disk had it, and some may hold only its id. */
  void onFetched(KeptMessage kept) {
    long untilMs = keptUntilMs(kept);
    all().forEach(session -> session.postponed.onFetched(kept, untilMs));
  }

  private long keptUntilMs(KeptMessage kept) {
    return broker.nowMs() + kept.expiresIn().toMillis();
  }

  void offerKept(Publication publication, String id) {
    Dated message = new Dated(publication, broker.nowMs());
    all().forEach(session -> session.offerKept(message, id));
  }

  void tick() {
    long nowMs = broker.nowMs();
    all().forEach(session -> session.expire(nowMs));
    boolean weighing = nowMs >= weighAtMs && mayBeTooLarge();
    weighAtMs = weighing ? nowMs + WEIGH_MS : weighAtMs;
    Set<Body> bodies = new HashSet<>();
    int count = 0;
    long bytes = 0;
    for (Away each : List.copyOf(away.reversed().values())) {
      Session session = each.session();
      if (each.untilMs() <= nowMs) {
        discard(session);
        continue;
      }
      bytes += weighing ? bytesBeside(session, bodies) : 0;
      if (++count > MOST_AWAY || bytes > MOST_AWAY_BYTES) {
        broker.log(
            "discarded %s's session: 10,000 sessions or 128 MiB are kept for clients that are away"
                .formatted(session.clientId));
        discard(session);
      }
    }
  }

  private boolean mayBeTooLarge() {
    return away.values().stream().mapToLong(each -> bytes(each.session())).sum() > MOST_AWAY_BYTES;
  }

  /** Its bytes without the bodies that are in the set already. It adds the others. */
  private static long bytesBeside(Session session, Set<Body> counted) {
    return bytes(session)
        - Stream.concat(session.inbox.held(), session.postponed.followers())
            .map(Publication::content)
            .mapToLong(body -> counted.add(body) ? 0 : body.length())
            .sum();
  }

  private static long bytes(Session session) {
    return session.inbox.bytes()
        + session.subscriptions.bytes()
        + session.postponed.bytes()
        + session.origin.length();
  }

  private void discard(Session session) {
    away.remove(session.clientId);
    byClient.remove(session.clientId);
    all = null;
    broker.wills().hasten(session.clientId);
  }
}
