package harrow.bridge;

import static harrow.client.HarrowException.PASSING;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The clients' wills. The node keeps each from its CONNECT on, and fires it unasked if the bridge
 * goes or is put out. The bridge itself publishes only a will that is for a local topic, that the
 * node has no room for, or that must take its place between two connections of its client.
 */
final class Wills {
  private static final long RETRY_MS = 5000;

  /** How a refusal begins if the node, or the library, has had no room for the request. */
  private static final String NO_ROOM = "too many ";

  private record Due(LastWill will, long heardMs, long atMs) {}

  private record Release(LastWill will, boolean fire) {}

  private final Broker broker;
  private final Groups groups;

  /** By the client's id. A connection or a session stands for each, which bounds them. */
  private final Map<String, LastWill> atNode = new HashMap<>();

  private final Map<String, Due> due = new LinkedHashMap<>();

  /** By claim, those that the node has not taken yet. It bounds the claims. */
  private final Map<String, Release> owed = new HashMap<>();

  private final List<Release> toRepeat = new ArrayList<>();
  private int openReleases;

  Wills(Broker broker, Groups groups) {
    this.broker = broker;
    this.groups = groups;
  }

  /** Says whether it could ever go out. */
  CompletableFuture<Verdict> check(LastWill will) {
    Publication publication = will.publication();
    if (broker.local().covers(publication.topic())) {
      return CompletableFuture.completedFuture(Verdict.SUCCESS);
    }
    Verdict size = will.checkSize();
    return size.succeeded()
        ? broker.join(publication.group())
        : CompletableFuture.completedFuture(size);
  }

  /** Leaves it with the node. That fails only if the node is away. */
  CompletableFuture<Verdict> register(LastWill will) {
    if (broker.local().covers(will.publication().topic())) {
      return CompletableFuture.completedFuture(Verdict.SUCCESS);
    }
    // The new claim ends the old one, and must not be hit by its release.
    if (owed.remove(will.claim()) instanceof Release late && toRepeat.remove(late)) {
      overtake(late);
    }
    atNode.put(will.clientId(), will);
    return groups
        .claim(will.publication().group(), will.claim(), will.forNode())
        .thenApply(refusal -> refusal.map(why -> unregistered(will, why)).orElse(Verdict.SUCCESS));
  }

  /** A full disk must not lock every sensor out. */
  private Verdict unregistered(LastWill will, String why) {
    if (PASSING.contains(why)) {
      return Verdict.failure(why);
    }
    atNode.remove(will.clientId(), will);
    broker.log(
        "the node cannot keep %s's will, which is lost if this bridge is killed: %s"
            .formatted(will.clientId(), why));
    return Verdict.SUCCESS;
  }

  /** Returns the name under which the node holds a will of this client for that topic. */
  Optional<String> claim(String clientId, String topic) {
    return Optional.ofNullable(atNode.get(clientId))
        .filter(will -> will.publication().topic().equals(topic))
        .map(LastWill::claim);
  }

  void discard(LastWill will) {
    var _ = release(will, false);
  }

  /**
   * Has it go out after the delay, and after all that its client published.
   *
   * @param heardMs when its client was last heard on this connection
   */
  void schedule(LastWill will, long heardMs, long delayS) {
    due.put(will.clientId(), new Due(will, heardMs, broker.nowMs() + 1000 * delayS));
    review(will.clientId());
  }

  /** The client's session has ended, and so has its Will Delay (MQTT 5, 3.1.3.2.2). */
  void hasten(String clientId) {
    if (due.get(clientId) instanceof Due waiting) {
      schedule(waiting.will(), waiting.heardMs(), 0);
    }
  }

  /** If that client's will is due on that topic, it counts from now. */
  void postdate(String clientId, String topic) {
    if (due.get(clientId) instanceof Due(LastWill will, long _, long atMs)
        && will.publication().topic().equals(topic)) {
      due.put(clientId, new Due(will, broker.nowMs(), atMs));
    }
  }

  void review(String clientId) {
    if (due.get(clientId) instanceof Due(LastWill will, long heardMs, long atMs)
        && atMs <= broker.nowMs()
        && !broker.hasUnanswered(clientId)) {
      due.remove(clientId);
      if (!release(will, true)) {
        var _ =
            broker
                .publishAsOf(will, heardMs)
                .thenAccept(verdict -> retryIfRefused(will, heardMs, verdict));
      }
    }
  }

  /** A disk that could not take it may refuse its value too, and the node may be away. */
  private void retryIfRefused(LastWill will, long heardMs, Verdict verdict) {
    if (!verdict.succeeded()
        && !broker.isConnected(will.clientId())
        && broker.groups().contains(will.publication().group())) {
      due.putIfAbsent(will.clientId(), new Due(will, heardMs, broker.nowMs() + RETRY_MS));
    }
  }

  /** A will that is still delayed is void. Any other goes ahead of what its client now sends. */
  void onReturn(String clientId) {
    if (due.remove(clientId) instanceof Due(LastWill will, long _, long atMs)) {
      discard(will);
      if (atMs <= broker.nowMs()) {
        var _ = broker.publish(will);
      }
    }
  }

  /** Returns the clients whose wills the node fires, now that the bridge is out of the group. */
  List<String> onLeft(String group) {
    List<String> clients =
        atNode.values().stream()
            .filter(will -> will.publication().group().equals(group))
            .map(LastWill::clientId)
            .toList();
    clients.forEach(atNode::remove);
    clients.forEach(due::remove);
    return clients;
  }

  void tick() {
    List<Release> refused = List.copyOf(toRepeat);
    toRepeat.clear();
    refused.forEach(this::ask);
    for (Due each : List.copyOf(due.values())) {
      if (broker.nowMs() - each.atMs >= Outgoing.DISK_MS) {
        broker.giveUpOnDisk(each.will.clientId());
      }
      review(each.will.clientId());
    }
  }

  /** Ends every delay, and returns whether the node has been told all that it needs. */
  boolean stop() {
    List.copyOf(due.keySet()).forEach(this::hasten);
    return due.isEmpty() && toRepeat.isEmpty() && openReleases == 0;
  }

  /** Returns whether the node had it. */
  private boolean release(LastWill will, boolean fire) {
    if (!atNode.remove(will.clientId(), will)) {
      return false;
    }
    Release release = new Release(will, fire);
    owed.put(will.claim(), release);
    ask(release);
    return true;
  }

  private void ask(Release release) {
    openReleases++;
    var _ =
        groups
            .release(release.will.publication().group(), release.will.claim(), release.fire)
            .thenAccept(refusal -> onAnswer(release, refusal));
  }

  private void onAnswer(Release release, Optional<String> refusal) {
    openReleases--;
    LastWill will = release.will;
    if (!refusal.orElse("").startsWith(NO_ROOM)) {
      owed.remove(will.claim(), release);
      refusal.ifPresent(
          why -> broker.log("the node still holds " + will.clientId() + "'s will: " + why));
    } else if (release.equals(owed.get(will.claim()))) {
      toRepeat.add(release);
    } else {
      overtake(release);
    }
  }

  private void overtake(Release release) {
    if (release.fire) {
      var _ = broker.publish(release.will);
    }
  }
}
