package harrow.bridge;

import io.netty.handler.codec.mqtt.MqttSubscriptionOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** What MQTT keeps of a client, and may keep between its connections (5.0 section 4.1). */
final class Session {
  final String clientId;
  final Subscriptions subscriptions = new Subscriptions();
  final Inbox inbox;

  /**
   * Marks the publications that it asks not to hear. A client's id is unique at one bridge only.
   */
  final String origin;

  /** Its QoS 2 publications that it has not released, by their packet ids. */
  final Map<Integer, CompletableFuture<Verdict>> unreleased = new HashMap<>();

  private Runnable whenFull = () -> {};

  /** Whether it has been connected before, and has missed nothing that it was owed since. */
  private boolean whole;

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
   */
  boolean resume() {
    boolean present = whole;
    if (!present) {
      unreleased.clear();
      inbox.forgetPacketIds();
    }
    whole = true;
    return present;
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
  }

  /** The bridge is out of the group, and hears nothing of it for a while. */
  void lost(String group) {
    if (subscriptions.needs(group)) {
      whole = false;
    }
  }

  /** Sends one copy, at the highest QoS of the subscriptions that want it (MQTT-3.3.4-2). */
  void offer(Publication publication) {
    boolean own = publication.origin().equals(origin);
    int qos = -1;
    boolean retain = false;
    for (MqttSubscriptionOption option : subscriptions.matching(publication.topic())) {
      if (!(own && option.isNoLocal())) {
        qos = Math.max(qos, option.qos().value());
        retain |= publication.retain() && option.isRetainAsPublished();
      }
    }
    if (qos >= 0 && !inbox.add(publication, Math.min(qos, publication.qos()), retain)) {
      overflow();
    }
  }

  /** Sends each subscription the retained messages that were not ready when it was made. */
  void offerRetained(Function<String, List<Publication>> matching) {
    subscriptions
        .wantingRetained()
        .forEach((filter, qos) -> sendRetained(matching.apply(filter), qos));
  }

  void sendRetained(List<Publication> retained, int qos) {
    for (Publication publication : retained) {
      if (!inbox.addRetained(publication, Math.min(qos, publication.qos()))) {
        overflow();
      }
    }
  }

  private void overflow() {
    if (whole) {
      whole = false;
      whenFull.run();
    }
  }
}
