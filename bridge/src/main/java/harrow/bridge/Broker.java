package harrow.bridge;

import harrow.client.Event;
import harrow.client.KeptEvent;
import harrow.client.Put;
import harrow.client.StoreEvent;
import io.netty.handler.codec.mqtt.MqttReasonCodes.PubAck;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Routes between the MQTT clients and the groups. Only the event loop calls it. */
final class Broker {
  static final long TICK_MS = 250;
  static final String STOPPING = "the bridge is stopping";

  /** How long a stop waits for the last publications, once it is no longer behind any client. */
  private static final long FINISH_MS = 5000;

  static final long LONGEST_STOP_MS = Connection.LAST_READING_MS + FINISH_MS;

  private final Consumer<String> log;
  private final LongSupplier clock;
  private final LocalTopics local;
  private final Spare spare;
  private final Lanes lanes;
  private final Sessions sessions = new Sessions(this);
  private final Wills wills;
  private final Deliveries deliveries;
  private final KeptCursors cursors;
  private final Refill refill;
  private final NodePulse pulse;
  private final Consumer<String> catchUp;
  private final StandingValues standing = new StandingValues();
  private final Guesses guesses = new Guesses();
  private final Map<String, Connection> connections = new HashMap<>();
  private final Map<String, Outbox> outboxes = new HashMap<>();
  private final Rejoins used;
  private long stoppedMs = Long.MAX_VALUE;
  private long giveUpAtMs = Long.MAX_VALUE;

  /** The clock counts milliseconds from any start, and neither stops nor runs backwards. */
  Broker(
      Consumer<String> log,
      Groups groups,
      LongSupplier clock,
      LocalTopics local,
      Spare spare,
      RetainedRoom room) {
    this.log = log;
    this.clock = clock;
    this.local = local;
    this.spare = spare;
    this.lanes = new Lanes(groups, clock, this::passOnOwn);
    this.wills = new Wills(this, groups);
    this.deliveries =
        new Deliveries(
            lanes, sessions, local, standing, room, group -> onFull(group, room), clock, this::log);
    this.cursors = new KeptCursors(groups, lanes, sessions);
    this.used = new Rejoins(groups, lanes, cursors, this::log);
    this.refill = new Refill(groups, sessions, clock);
    this.catchUp = groups::catchUp;
    this.pulse = new NodePulse(groups, this::onSilence);
  }

  /** Returns the connection that had this client's id. */
  @Nullable Connection attach(String clientId, Connection connection) {
    return connections.put(clientId, connection);
  }

  void detach(String clientId, Connection connection) {
    connections.remove(clientId, connection);
    onIdle(clientId);
  }

  boolean isConnected(String clientId) {
    return connections.containsKey(clientId);
  }

  Outbox outbox(String clientId) {
    return outboxes.computeIfAbsent(clientId, _ -> new Outbox(spare, () -> onIdle(clientId)));
  }

  boolean hasUnanswered(String clientId) {
    return outboxes.get(clientId) instanceof Outbox outbox && !outbox.isEmpty();
  }

  void abandon(String clientId) {
    if (outboxes.get(clientId) instanceof Outbox outbox) {
      outbox.abandon(STOPPING);
    }
  }

  /** See {@link Lane#withdraw}. */
  void withdraw(Set<CompletableFuture<Verdict>> verdicts, Verdict failure) {
    lanes.withdraw(verdicts, failure);
  }

  /** See {@link Lane#giveUpOnDisk}. */
  void giveUpOnDisk(String clientId) {
    lanes.giveUpOnDisk(clientId);
  }

  private void onIdle(String clientId) {
    if (!connections.containsKey(clientId) && !hasUnanswered(clientId)) {
      outboxes.remove(clientId);
      wills.review(clientId);
    }
  }

  CompletableFuture<Verdict> join(String group) {
    return group.startsWith("$") ? notAGroup() : lanes.of(group).join();
  }

  private static CompletableFuture<Verdict> notAGroup() {
    return CompletableFuture.completedFuture(
        new Verdict(PubAck.NOT_AUTHORIZED, "topics under $ are the bridge's own"));
  }

  /** A client's answers come in the order of its publications, though their verdicts need not. */
  CompletableFuture<Verdict> publish(
      String clientId, Publication publication, Consumer<Verdict> answer) {
    return publish(clientId, publication, Outgoing.Kind.SINGLE, answer);
  }

  CompletableFuture<Verdict> publish(
      String clientId, Publication publication, Outgoing.Kind kind, Consumer<Verdict> answer) {
    Consumer<Verdict> noteDoubt =
        verdict -> {
          if (!verdict.succeeded() && publication.retain() && kind != Outgoing.Kind.WILL) {
            onValueInDoubt(clientId, publication.topic());
          }
        };
    return await(
        clientId,
        publication,
        route(clientId, publication, kind, Optional.empty()),
        noteDoubt.andThen(answer));
  }

  /**
   * The node may have stamped it at any time until now, and its client's will must still beat it.
   */
  private void onValueInDoubt(String clientId, String topic) {
    if (connections.get(clientId) instanceof Connection connection) {
      connection.postdateWill(topic);
    }
    wills.postdate(clientId, topic);
  }

  CompletableFuture<Verdict> publish(LastWill will) {
    return publish(will.clientId(), will.publication(), Outgoing.Kind.WILL, _ -> {});
  }

  /**
   * If it is retained, it replaces what has been put at this node, but nothing that has been put
   * elsewhere since that time, as by a later connection of its client.
   */
  CompletableFuture<Verdict> publishAsOf(LastWill will, long atMs) {
    Publication last = will.publication();
    var date = Optional.of(new Put.Date(atMs, deliveries.ownStamp(last.topic())));
    return await(
        will.clientId(), last, route(will.clientId(), last, Outgoing.Kind.WILL, date), _ -> {});
  }

  private CompletableFuture<Verdict> await(
      String clientId,
      Publication publication,
      CompletableFuture<Verdict> verdict,
      Consumer<Verdict> answer) {
    outbox(clientId)
        .add(
            publication,
            verdict,
            given -> {
              if (!given.succeeded()) {
                refused(clientId, "could not publish to", publication.topic(), given.reason());
              }
              answer.accept(given);
            });
    return verdict;
  }

  private CompletableFuture<Verdict> route(
      String clientId, Publication publication, Outgoing.Kind kind, Optional<Put.Date> date) {
    if (local.covers(publication.topic())) {
      return CompletableFuture.completedFuture(publishHere(publication));
    }
    String group = publication.group();
    if (group.startsWith("$")) {
      return notAGroup();
    }
    Verdict room = kind == Outgoing.Kind.WILL ? Verdict.SUCCESS : deliveries.checkRoom(publication);
    if (!room.succeeded()) {
      return CompletableFuture.completedFuture(room);
    }
    Outgoing outgoing =
        new Outgoing(
            clientId, publication, wills.claim(clientId, publication.topic()), nowMs(), kind, date);
    lanes.of(group).add(outgoing);
    return outgoing.verdict;
  }

  private Verdict publishHere(Publication publication) {
    Verdict verdict = local.keep(publication, nowMs());
    if (verdict.succeeded()) {
      sessions.offerLocal(publication);
    }
    return verdict;
  }

  /** Logs a refusal and publishes it, since MQTT often has no way to tell the client itself. */
  void refused(String clientId, String what, String topic, String reason) {
    log(clientId + " " + what + " " + topic + ": " + reason);
    sessions.offer(Notices.refusal(clientId, topic, reason));
  }

  List<Publication> retained(Session session, String filter) {
    return Stream.concat(local.retained(filter, nowMs()), deliveries.retainedFor(session, filter))
        .toList();
  }

  /** See {@link Deliveries#valuesTold}. */
  long valuesTold() {
    return deliveries.valuesTold();
  }

  void on(Event event) {
    switch (event) {
      case Event.Message message -> deliveries.onMessage(message);
      case Event.View view -> {
        used.onView(view.group());
        refill.seekSoon();
        var _ = publishHere(Notices.view(view));
        lanes.of(view.group()).onView(view);
      }
      case Event.Gap gap -> {
        if (gap.reason().equals("merge")) {
          deliveries.onMerge(gap.group(), () -> catchUp.accept(gap.group()));
        }
        onGap(gap);
      }
      case Event.Forgery forgery -> {
        log(forgery.from().name() + " disowns a message in " + forgery.group());
        var _ = publishHere(Notices.forgery(forgery));
      }
      case Event.Left left -> onLeft(left);
      case Event.Connected connected -> {
        log("connected to the node " + connected.node());
        // The library rejoins by itself, but not a group that was lost as slow just before.
        groups().forEach(used::rejoin);
      }
      case Event.Disconnected _ -> log("the node has stopped; waiting for it to return");
      case Event.Problem(String reason) -> log(reason);
      case Event.Rekeying _ -> {}
    }
  }

  void on(StoreEvent event) {
    if (event instanceof StoreEvent.Failed(String group, String reason)) {
      log("the node cannot read the retained messages of " + group + ": " + reason);
      onGap(new Event.Gap(group, "", "store", List.of()));
    }
    deliveries.on(event);
  }

  void on(KeptEvent event, Runnable acknowledge) {
    on(event);
    cursors.acknowledge(event, acknowledge);
  }

  void on(KeptEvent event) {
    switch (event) {
      case KeptEvent.Live live when cursors.isFirstLive(live.message()) ->
          deliveries.onKept(live.delivery(), live.message());
      case KeptEvent.Live(Event.Message delivery, _) -> {
        var _ = lanes.of(delivery.group()).onMessage(delivery);
      }
      case KeptEvent.Arrived late -> cursors.onLate(late.message());
      case KeptEvent.Expired gap ->
          onGap(new Event.Gap(gap.group(), "", gap.reason(), gap.authors()));
      case KeptEvent.Failed failed ->
          log("kept messages of " + failed.group() + " may be late: " + failed.reason());
      case KeptEvent.UpToDate _ -> {}
    }
  }

  /** Takes what {@link Groups#follow} tells. */
  void onFollowed(KeptEvent event) {
    cursors.on(event);
    refill.on(event);
  }

  private void passOnOwn(String id, Dated kept) {
    if (cursors.isFirst(id)) {
      kept.at(nowMs()).ifPresent(publication -> sessions.offerKept(publication, id));
    }
  }

  private void onGap(Event.Gap gap) {
    log("subscribers may have missed messages of " + gap.group() + ": " + gap.reason());
    for (Session session : sessions.all()) {
      if (session.subscriptions.needs(gap.group())) {
        session.inbox.noteGap(gap.group(), gap.reason());
      }
    }
    var _ = publishHere(Notices.gap(gap));
  }

  private void onFull(String group, RetainedRoom room) {
    log("new subscriptions will lack some values of " + group + ": " + room.whyFull());
    onGap(new Event.Gap(group, "", Deliveries.FULL, List.of()));
  }

  /** A view is withdrawn for as long as the node cannot say whether it still stands. */
  private void onSilence(boolean silent) {
    log(silent ? "the node is not answering" : "the node answers again");
    for (String group : groups()) {
      if (lanes.of(group).view().orElse(null) instanceof Event.View view) {
        var _ = publishHere(silent ? Notices.noView(group) : Notices.view(view));
        if (silent) {
          onGap(new Event.Gap(group, view.view(), "silent", List.of()));
        }
      }
    }
  }

  private void onLeft(Event.Left left) {
    String group = left.group();
    log("out of " + group + ": " + left.reason());
    used.onLeft(group, left.reason());
    deliveries.onLeft(group);
    var _ = publishHere(Notices.noView(group));
    for (String clientId : wills.onLeft(group)) {
      Optional.ofNullable(connections.get(clientId)).ifPresent(Connection::onWillFired);
    }
    lanes.of(group).onLeft(left.reason());
    sessions.all().forEach(session -> session.lost(group));
    List.copyOf(connections.values()).forEach(connection -> connection.lost(group));
    // The library rejoins only after the node's restart.
    if (left.reason().equals(Event.Left.SLOW)) {
      used.rejoin(group);
    }
  }

  /** Joins a group that an earlier run was in, unless the device has left it since. */
  void resume(String group) {
    used.inherit(group);
  }

  /** Must be called every {@link #TICK_MS}. */
  void tick() {
    lanes.tick();
    deliveries.tick();
    sessions.tick();
    refill.tick();
    pulse.tick();
    wills.tick();
  }

  /** Drops every client that it has caught up with, and returns whether all has gone out. */
  boolean stop() {
    stoppedMs = Math.min(stoppedMs, nowMs());
    List.copyOf(connections.values()).forEach(each -> each.stop(nowMs() - stoppedMs));
    boolean behind = !connections.isEmpty() || outboxes.values().stream().anyMatch(Outbox::isLong);
    giveUpAtMs = Math.min(giveUpAtMs, behind ? stoppedMs + LONGEST_STOP_MS : nowMs() + FINISH_MS);
    return wills.stop() && connections.isEmpty() && outboxes.isEmpty();
  }

  /** Whether a stop has waited enough. The node fires the wills that are left. */
  boolean isOutOfTime() {
    return nowMs() >= giveUpAtMs;
  }

  /** The groups that the bridge is in, or will be in again when it can. */
  List<String> groups() {
    return used.all();
  }

  /** Whether the bridge is out of a group that these filters need. */
  boolean isDeafTo(Subscriptions filters) {
    List<String> joined = groups();
    return joined.stream()
            .anyMatch(group -> lanes.of(group).view().isEmpty() && filters.needs(group))
        || filters.copy().keySet().stream()
            .filter(filter -> !local.covers(filter))
            .filter(filter -> !(Topics.hasWildcard(filter) && local.sharesFirstLevel(filter)))
            .map(Topics::firstLevel)
            .anyMatch(group ->
                !group.startsWith("$") && !Topics.hasWildcard(group) && !joined.contains(group));
  }

  LocalTopics local() {
    return local;
  }

  Sessions sessions() {
    return sessions;
  }

  StandingValues standing() {
    return standing;
  }

  KeptCursors cursors() {
    return cursors;
  }

  Wills wills() {
    return wills;
  }

  Guesses guesses() {
    return guesses;
  }

  long nowMs() {
    return clock.getAsLong();
  }

  void log(String line) {
    log.accept(line.replaceAll("\\p{Cc}", "?"));
  }
}
