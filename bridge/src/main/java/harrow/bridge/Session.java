package harrow.bridge;

import harrow.client.KeptMessage;
import io.netty.handler.codec.mqtt.MqttSubscriptionOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;

/** What MQTT keeps of a client, and may keep between its connections (5.0 section 4.1). */
final class Session {
  /** A publication, known by a hash of its content. */
  record Open(int content, CompletableFuture<Verdict> verdict) {}

  final String clientId;
  final Subscriptions subscriptions = new Subscriptions();
  final Inbox inbox;

  /**
   * Marks the publications that it asks not to hear. A client's id is unique at one bridge only.
   */
  final String origin;

  /** By packet id, its publications that have had no PUBACK, or at QoS 2 no PUBREL. */
  final Map<Integer, Open> open = new HashMap<>();

  /**
   * It has passed on what may be a second copy, whose PUBACK was lost. The copies after that go
   * again too, or subscribers would hear the earlier publication last.
   */
  boolean repeating;

  final Postponed postponed = new Postponed();

  private Runnable whenFull = () -> {};

  /** Whether {@link #whenFull} is owed, or has run. */
  private boolean overflowed;

  private boolean toldOfOverflow;

  /**
   * A client that came back far behind may first acknowledge this much, or it would never drain.
   */
  private long graceBytes;

  /** Whether it has been connected before, and has missed nothing that it was owed since. */
  private boolean whole;

  /** Whether the CONNACK that told of a loss may have been lost itself. */
  private boolean unaware;

  private long expiryMs;
  private long changes;

  Session(String clientId, String origin, Inbox inbox) {
    this.clientId = clientId;
    this.origin = origin;
    this.inbox = inbox;
  }

  /**
   * Begins a connection, and returns its Session Present. A session that has missed something is
   * called new, which is how MQTT can say so, but it still gets all that was kept for it.
   *
   * @param deaf whether it goes on missing messages, since the bridge is out of one of its groups
   */
  boolean resume(boolean deaf) {
    boolean present = whole && !unaware;
    unaware = !present && subscriptions.bytes() > 0;
    if (!present) {
      open.clear();
      inbox.forgetPacketIds();
    }
    subscriptions.onReconnected();
    whole = !deaf;
    graceBytes = inbox.isBehind() ? inbox.acknowledgedBytes() + Inbox.MOST_BYTES / 2 : 0;
    return present;
  }

  /** The client has sent something after its CONNECT, and so has had the answer to that. */
  void onHeard() {
    unaware = false;
  }

  /** A connection has begun or ended, and this is how long the session is to outlast it. */
  void expireAfter(long ms) {
    expiryMs = ms;
    changes++;
  }

  long expiryMs() {
    return expiryMs;
  }

  boolean isStored() {
    return expiryMs > 0;
  }

  /** Grows whenever what is saved of it may have changed. */
  long revision() {
    return changes + subscriptions.revision() + inbox.revision();
  }

  void whenFull(Runnable action) {
    whenFull = action;
    overflowed = false;
    toldOfOverflow = false;
    graceBytes = 0;
  }

  /** The bridge is out of the group, and hears nothing of it for a while. */
  void lost(String group) {
    if (subscriptions.needs(group)) {
      missed();
    }
  }

  void missed() {
    whole = false;
    changes++;
  }

  /** Queues a copy in one of the session's ways, and returns whether that had room. */
  private interface Way {
    boolean take(int qos, boolean retain);
  }

  void offer(Publication publication) {
    boolean waits = postponed.groups().contains(publication.group());
    offer(
        publication,
        (qos, retain) ->
            waits
                ? follow(publication, qos, retain)
                : inbox.add(publication, qos, retain, Optional.empty()));
  }

  /** It waits for nothing that only the node can give. */
  void offerLocal(Publication publication) {
    offer(publication, (qos, retain) -> inbox.add(publication, qos, retain, Optional.empty()));
  }

  private boolean follow(Publication publication, int qos, boolean retain) {
    changes += qos > 0 ? 1 : 0;
    return !inbox.wants(qos) || postponed.addFollower(inbox.owe(publication, qos, retain));
  }

  void offerKept(Dated message, String id) {
    Publication publication = message.publication();
    offer(
        publication,
        (qos, retain) ->
            postpone(message, id) || inbox.add(publication, qos, retain, Optional.of(id)));
  }

  /** It takes the place of any that it replaces, which the log would no longer put before it. */
  void onKeyed(KeptMessage offered) {
    if (postponed.replacedBy(offered).orElse(null) instanceof String id) {
      postponed.stopSeeking(id);
      endPostponement(offered.group(), id);
    }
    postponed.noteKey(offered);
  }

  private boolean postpone(Dated message, String id) {
    String group = message.publication().group();
    changes++;
    boolean waits =
        (postponed.groups().contains(group) || !inbox.hasRoomFor(message.publication()))
            && postponed.add(group, id, Optional.of(message).filter(_ -> !inbox.isBehind()));
    if (waits) {
      postponed.noteExpiry(id, message.expiresAtMs());
    }
    return waits;
  }

  /** Frees the room of what has expired while it was postponed, or waited behind such. */
  void expire(long nowMs) {
    postponed
        .expire(nowMs)
        .forEach((id, group) -> {
          inbox.noteGap(group, "expired");
          endPostponement(group, id);
        });
  }

  /** Takes a kept message if it has postponed it. Returns false if it still has no room. */
  boolean refill(Dated message, String id) {
    Publication publication = message.publication();
    if (!postponed.of(publication.group()).contains(id)) {
      return true;
    }
    if (postponed.isBehindAFollower(publication.group(), id)) {
      postponed.hold(id, message);
      return true;
    }
    if (!inbox.hasRoomFor(publication)) {
      return false;
    }
    offer(publication, (qos, retain) -> inbox.add(publication, qos, retain, Optional.of(id)));
    postponed.stopSeeking(id);
    endPostponement(publication.group(), id);
    return true;
  }

  /**
   * The node's whole log has been read, so those of the sought that it still lacks are not there.
   */
  void onRefilled(String group, Set<String> sought, long nowMs) {
    boolean lost = false;
    for (String id : List.copyOf(postponed.of(group))) {
      Optional<Dated> held = postponed.atHand(id);
      Optional<Publication> left = held.flatMap(message -> message.at(nowMs));
      if ((held.isEmpty() && !sought.contains(id))
          || (left.isPresent() && !refill(new Dated(left.get(), nowMs), id))) {
        break;
      }
      // The restart's own gap covers an earlier run's, which may just as well have been replaced.
      if (held.isEmpty() && postponed.noteLacking(group, id, nowMs) && !postponed.isInherited(id)) {
        if (postponed.mayYetCome(id)) {
          inbox.noteGap(group, "pending");
        } else {
          lost = true;
        }
      }
      endPostponement(group, id);
    }
    if (lost) {
      onExpiredUnread(group);
    }
  }

  /** See {@link Postponed#seekAgain}. */
  void seekAgain(Set<String> groups, long nowMs) {
    postponed.seekAgain(groups, nowMs).forEach(this::onExpiredUnread);
  }

  private void onExpiredUnread(String group) {
    inbox.noteGap(group, "expired");
    overflow();
  }

  private void endPostponement(String group, String id) {
    postponed.remove(group, id).forEach(inbox::restore);
    changes++;
  }

  /** Sends one copy, at the highest QoS of the subscriptions that want it (MQTT-3.3.4-2). */
  private void offer(Publication publication, Way way) {
    boolean own = publication.origin().equals(origin);
    int qos = -1;
    boolean retain = false;
    for (MqttSubscriptionOption option : subscriptions.matching(publication.topic())) {
      if (!(own && option.isNoLocal())) {
        qos = Math.max(qos, option.qos().value());
        retain |= publication.retain() && option.isRetainAsPublished();
      }
    }
    if (qos >= 0) {
      onOffered(publication, way.take(Math.min(qos, publication.qos()), retain));
    }
  }

  /** Sends each subscription the retained messages that were not ready when it was made. */
  void offerRetained(Function<String, List<Publication>> matching) {
    subscriptions
        .wantingRetained()
        .forEach((filter, qos) -> sendRetained(matching.apply(filter), qos));
  }

  void sendRetained(List<Publication> retained, int qos) {
    Set<String> waiting = postponed.followers().map(Publication::topic).collect(Collectors.toSet());
    for (Publication value : retained) {
      int atQos = Math.min(qos, value.qos());
      onOffered(
          value,
          waiting.contains(value.topic())
              ? follow(value, atQos, true)
              : inbox.addRetained(value, atQos));
    }
  }

  private void onOffered(Publication publication, boolean taken) {
    if (!taken) {
      inbox.noteGap(publication.group(), "slow");
      overflow();
    }
  }

  /** A PUBACK, a PUBCOMP, or a PUBREC that refuses. */
  void completed(int packetId) {
    inbox.completed(packetId);
    tellOfOverflow();
  }

  private void overflow() {
    whole = false;
    overflowed = true;
    tellOfOverflow();
  }

  private void tellOfOverflow() {
    if (overflowed
        && !toldOfOverflow
        && (inbox.acknowledgedBytes() >= graceBytes || !inbox.isBehind())) {
      toldOfOverflow = true;
      whenFull.run();
    }
  }
}
