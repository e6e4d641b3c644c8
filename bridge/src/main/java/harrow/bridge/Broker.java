package harrow.bridge;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harrow.client.Event;
import harrow.client.Repeats;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttReasonCodes.PubAck;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/** Hands what the groups deliver to the MQTT clients. Only the event loop calls it. */
final class Broker {
  /** Overflow drops the oldest. */
  private static final int MOST_UNSENT_WILLS = 1024;

  /** Of the last 5 s of a stop, what wills wait for has this much, and they have the rest. */
  private static final long LAST_CALL_MS = 2000;

  private static final long FINISH_MS = 5000;

  static final long LONGEST_STOP_MS = Session.LAST_READING_MS + FINISH_MS;

  private static final long RETRY_MS = 1000;

  private final Consumer<String> log;
  private final Groups groups;
  private final Clocks clocks;
  private final Map<String, Session> sessions = new HashMap<>();
  private final Map<String, Outbox> outboxes = new HashMap<>();
  private final SequencedMap<String, Publication> unsentWills = new LinkedHashMap<>();
  private final Set<String> used = new HashSet<>();
  private final Spare spare;
  private final Values values;
  private final Guesses guesses = new Guesses();
  private final Turns turns = new Turns();
  private final Echoes echoes = new Echoes();
  private final Repeats repeats = new Repeats();
  private long retryAtMs = Long.MIN_VALUE;
  private long stoppedMs = Long.MAX_VALUE;
  private long onlyWillsAtMs = Long.MAX_VALUE;

  /** One that has no room to spare. */
  Broker(Consumer<String> log, Groups groups, LongSupplier clock) {
    this(log, groups, clock, new Spare(0));
  }

  /** The clock counts milliseconds from any start, and neither stops nor runs backwards. */
  Broker(Consumer<String> log, Groups groups, LongSupplier clock, Spare spare) {
    this.spare = spare;
    this.log = log;
    this.groups = new OrderedJoins(groups);
    this.clocks = new Clocks(clock);
    this.values = new Values(clocks, groups, this::offer, this::mayBeItsWill, this::log);
  }

  void attach(String clientId, Session session) {
    unsentWills.remove(clientId);
    Session old = sessions.put(clientId, session);
    if (old != null) {
      session.follow(old);
    }
  }

  void detach(String clientId, Session session) {
    sessions.remove(clientId, session);
    dropIdleOutbox(clientId);
  }

  /** A client's id is unique at one bridge only. */
  String origin(String clientId) {
    return clocks.self() + "/" + clientId;
  }

  Outbox outbox(String clientId) {
    return outboxes.computeIfAbsent(
        clientId,
        _ ->
            new Outbox(
                groups,
                turns,
                echoes,
                spare,
                values,
                clocks::nowMs,
                () -> stoppedMs != Long.MAX_VALUE,
                () -> dropIdleOutbox(clientId)));
  }

  /**
   * Whether the publisher is still connected here, and the value may be its will from elsewhere.
   */
  private boolean mayBeItsWill(Stamp published, Retained.Value value) {
    return published.author().equals(clocks.self())
        && sessions.entrySet().stream()
            .filter(each -> value.stopWill() || each.getValue().hasAsItsWill(value.publication()))
            .map(each -> outboxes.get(each.getKey()))
            .anyMatch(outbox -> outbox != null && outbox.isSending(published));
  }

  private void dropIdleOutbox(String clientId) {
    if (!sessions.containsKey(clientId)) {
      outboxes.computeIfPresent(clientId, (_, outbox) -> outbox.isEmpty() ? null : outbox);
    }
  }

  /** A kept will must not outlast its successor, so that is kept too if it cannot go out. */
  void publish(
      String clientId, Publication publication, Stamp stamp, Consumer<Outbox.Verdict> whenDone) {
    Envelope.Stamped stamped = values.stamp(publication, stamp);
    outbox(clientId)
        .add(
            stamped,
            false,
            verdict -> {
              if (verdict.code() == PubAck.UNSPECIFIED_ERROR
                  && publication.retain()
                  && values.isUnsent(publication.topic())) {
                keepRetained(stamped);
              }
              whenDone.accept(verdict);
            });
  }

  /** A will has no client left to send it again, so the bridge keeps one that could not go out. */
  void publishWill(String clientId, Publication will, Stamp stamp) {
    Envelope.Stamped stamped = values.stamp(will, stamp);
    outbox(clientId)
        .add(
            stoppedMs == Long.MAX_VALUE ? stamped : stamped.asStopWill(),
            true,
            verdict -> {
              if (verdict.code() != PubAck.SUCCESS) {
                log(clientId + "'s will could not go to " + will.topic() + ": " + verdict.reason());
              }
              if (verdict.code() == PubAck.UNSPECIFIED_ERROR) {
                keepWill(clientId, stamped);
              }
            });
  }

  private void keepWill(String clientId, Envelope.Stamped stamped) {
    Publication will = stamped.publication();
    if (will.retain()) {
      keepRetained(stamped.asWillAt(nowMs()));
    } else if (!sessions.containsKey(clientId) && outbox(clientId).isEmpty()) {
      unsentWills.put(clientId, will);
      if (unsentWills.size() > MOST_UNSENT_WILLS) {
        unsentWills.pollFirstEntry();
      }
    }
  }

  private void keepRetained(Envelope.Stamped stamped) {
    used.add(stamped.publication().group());
    values.keepUnsent(stamped);
  }

  private void sendUnsentWills(Predicate<Publication> which) {
    Map<String, Publication> due = new LinkedHashMap<>(unsentWills);
    due.values().removeIf(which.negate());
    unsentWills.keySet().removeAll(due.keySet());
    due.forEach((clientId, will) -> publishWill(clientId, will, clocks.stamp()));
  }

  private boolean canGoOut(Publication will) {
    return values.isIn(will.group());
  }

  /**
   * Drops every client that it has caught up with, which publishes its will, and returns whether
   * all has gone out.
   */
  boolean stop() {
    stoppedMs = Math.min(stoppedMs, nowMs());
    List.copyOf(sessions.values()).forEach(session -> session.stop(nowMs() - stoppedMs));
    boolean late = nowMs() - stoppedMs >= Session.LAST_READING_MS;
    if (late) {
      outboxes.forEach(this::makeWayForWill);
    }
    if (late || !isBehind()) {
      onlyWillsAtMs = Math.min(onlyWillsAtMs, nowMs() + LAST_CALL_MS);
    }
    if (nowMs() >= onlyWillsAtMs) {
      shedAllThatWillsWaitFor();
      List.copyOf(outboxes.values()).forEach(Outbox::hurryWill);
    }
    return values.stop()
        && outboxes.isEmpty()
        && unsentWills.values().stream().noneMatch(this::canGoOut);
  }

  /** Whether a stop has waited enough. A will has nobody to send it again, so it gets longest. */
  boolean isOutOfTime() {
    return nowMs() - stoppedMs >= LONGEST_STOP_MS
        || (nowMs() - (FINISH_MS - LAST_CALL_MS) >= onlyWillsAtMs
            && outboxes.values().stream().noneMatch(Outbox::owesAWill)
            && !values.isUndoing()
            && unsentWills.values().stream().noneMatch(this::canGoOut));
  }

  private void makeWayForWill(String clientId, Outbox outbox) {
    if (!outbox.holdsAWill()) {
      return;
    }
    boolean atQos0 = outbox.shed(0);
    if (outbox.shed(1) || atQos0) {
      logShed(clientId);
    }
  }

  /** A will waits for its own outbox, and that for any with which it takes turns on a topic. */
  private void shedAllThatWillsWaitFor() {
    Set<String> clients = new HashSet<>();
    Set<String> topics = new HashSet<>();
    for (int before = -1; before < clients.size(); ) {
      before = clients.size();
      outboxes.forEach((clientId, outbox) -> {
        List<String> own = outbox.retainedTopics();
        if ((outbox.holdsAWill() || own.stream().anyMatch(topics::contains))
            && clients.add(clientId)) {
          topics.addAll(own);
          if (outbox.shedAll()) {
            logShed(clientId);
          }
        }
      });
    }
  }

  private void logShed(String clientId) {
    log("the bridge is stopping, and the last of " + clientId + "'s publications are lost");
  }

  /** Whether it still has a client, or much of one's to send. */
  boolean isBehind() {
    return !sessions.isEmpty() || outboxes.values().stream().anyMatch(Outbox::isLong);
  }

  List<Publication> retained(String filter) {
    return values.matching(filter);
  }

  Guesses guesses() {
    return guesses;
  }

  Turns turns() {
    return turns;
  }

  Clocks clocks() {
    return clocks;
  }

  long nowMs() {
    return clocks.nowMs();
  }

  void log(String line) {
    log.accept(line.replaceAll("\\p{Cc}", "?"));
  }

  /** Must be called before each event, and at least every {@link Clocks#TICK_MS}. */
  void tick() {
    clocks.tick();
    values.tick();
    // No view need follow a send that is refused, and `unknown` comes after its view.
    if (!unsentWills.isEmpty() && nowMs() >= retryAtMs) {
      retryAtMs = nowMs() + RETRY_MS;
      sendUnsentWills(this::canGoOut);
    }
  }

  void on(Event event) {
    switch (event) {
      case Event.Message message -> repeats.admit(message).ifPresent(this::deliver);
      case Event.View view -> {
        used.add(view.group());
        echoes.onView(view);
        values.onView(view);
        sendUnsentWills(_ -> true);
        publishView(view.group(), describe(view).getBytes(UTF_8));
      }
      case Event.Left left -> {
        values.onLeft(left.group());
        // Dropping the subscribers is how MQTT can tell them of a gap.
        log("out of " + left.group() + ": " + left.reason());
        publishView(left.group(), new byte[0]);
        List.copyOf(sessions.values()).forEach(session -> session.lost(left.group()));
        // The library rejoins only after the node's restart.
        if (left.reason().equals(Event.Left.SLOW)) {
          rejoin(left.group());
        }
      }
      case Event.Connected(String node) -> {
        log("connected to the node " + node);
        // The library rejoins by itself, but not a group that was lost as slow just before.
        List.copyOf(used).forEach(this::rejoin);
        sendUnsentWills(_ -> true);
      }
      case Event.Disconnected _ -> log("the node has stopped; waiting for it to return");
      case Event.Problem(String reason) -> log(reason);
      case Event.Rekeying _, Event.Gap _ -> {}
    }
  }

  private void rejoin(String group) {
    var _ =
        groups
            .join(group)
            .thenAccept(
                refusal -> refusal.ifPresent(why -> log("not back in " + group + ": " + why)));
  }

  private void deliver(Event.Message message) {
    echoes.onMessage(message);
    values.onMessage(message, Envelope.unwrap(message.group(), message.payload()));
  }

  private void publishView(String group, byte[] body) {
    values.keepLocal(
        new Publication(Topics.VIEWS + group, body, 1, true, MqttProperties.NO_PROPERTIES, ""));
  }

  private void offer(Publication publication) {
    List.copyOf(sessions.values()).forEach(session -> session.offer(publication));
  }

  private static String describe(Event.View view) {
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    json.put("group", view.group()).put("view", view.view()).put("key_id", view.keyId());
    json.put("me", view.me().toString());
    view.members().forEach(m -> json.withArrayProperty("members").add(m.toString()));
    view.movedWith().forEach(m -> json.withArrayProperty("moved_with").add(m.toString()));
    return json.toString();
  }
}
