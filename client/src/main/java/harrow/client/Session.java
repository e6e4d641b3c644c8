package harrow.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harrow.client.Memberships.Membership;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Matches one connection's answers to its requests. It ends with the connection, and then every
 * future that it gave out has been completed.
 *
 * <p>Listeners and futures run the caller's code, so they are never called under the lock.
 */
final class Session {
  static final String GONE = "the node is not running";
  private static final String UNSAVED = "the node's disk is not answering; it may yet save this";
  private static final String STOPPING = "the node is stopping";
  private static final String NO_STATUS = "the node has no room for the status";
  private static final String NOT_JOINED = "this client has not joined ";

  /** Far beyond any name. A node cannot say which group it refuses if the line is too long. */
  private static final int MAX_GROUP_CHARS = 1024;

  /** A send keeps its membership's views, since its outcome may come after {@code left}. */
  private record Open(
      CompletableFuture<Outcome> outcome,
      @Nullable Membership membership,
      Consumer<JsonNode> onSaved) {}

  private final Connection connection;
  private final Consumer<Event> listener;
  private final Consumer<Absence> absences;
  private final Set<String> wanted;
  private final Positions positions;
  private final Memberships memberships;
  private final Map<String, Open> sends = new LinkedHashMap<>();
  private final Queue<CompletableFuture<Status>> statuses = new ArrayDeque<>();
  private final Map<String, CompletableFuture<List<String>>> awaitedLists =
      new ConcurrentHashMap<>();
  private final Store store;
  private final Keeping keeping;
  private final Inquiries inquiries = new Inquiries();
  private final StoreCalls calls = new StoreCalls();
  private long lastRef;
  private boolean ended;

  Session(
      Connection connection,
      Consumer<Event> listener,
      Consumer<Absence> absences,
      Set<String> wanted,
      Positions positions,
      Store store,
      Keeping keeping) {
    this.keeping = keeping;
    this.store = store;
    this.positions = positions;
    this.wanted = wanted;
    this.connection = connection;
    this.listener = listener;
    this.absences = absences;
    memberships = new Memberships(this, wanted, store);
  }

  boolean expectsOthers() {
    return connection.expectsOthers();
  }

  String node() {
    return connection.node();
  }

  /** A visit changes nothing for a client that has joined, but a join ends a mere visit. */
  synchronized CompletableFuture<Event.View> join(String group, boolean passing) {
    if (group.length() > MAX_GROUP_CHARS) {
      return failure("that is too long for the name of a group");
    }
    Membership membership = memberships.find(group);
    if (membership == null) {
      positions.setPassing(group, passing);
    }
    if (membership == null || membership.leaving || passing) {
      return join(group);
    }
    if (positions.isPassing(group)) {
      positions.setPassing(group, false);
      membership.belongs = askForList(Wire.request("belong").put("group", group));
    }
    CompletableFuture<?> belongs = membership.belongs;
    return join(group).thenCompose(view -> belongs.thenApply(_ -> view));
  }

  CompletableFuture<List<String>> resign(String group) {
    return askForList(Wire.request("resign").put("group", group));
  }

  CompletableFuture<Void> checkBelongs(String group) {
    return askForList(Wire.request("belongs").put("group", group)).thenAccept(_ -> {});
  }

  CompletableFuture<List<String>> reload() {
    return askForList(Wire.request("reload"));
  }

  private synchronized CompletableFuture<List<String>> askForList(ObjectNode request) {
    if (ended) {
      return failure(GONE);
    }
    String ref = Long.toString(++lastRef);
    CompletableFuture<List<String>> answer = new CompletableFuture<>();
    awaitedLists.put(ref, answer);
    connection.write(request.put("ref", ref));
    return answer;
  }

  synchronized CompletableFuture<Event.View> join(String group) {
    if (ended) {
      return failure(GONE);
    }
    Membership membership = memberships.find(group);
    if (membership == null) {
      membership = memberships.begin(group);
      connection.write(keeping.joining(group, positions.join(group)));
      watch(group);
    }
    return membership.leaving ? failure("still leaving " + group) : membership.joined.copy();
  }

  synchronized CompletableFuture<Event.Left> leave(String group) {
    boolean wasWanted = wanted.remove(group);
    Membership membership = memberships.find(group);
    if (membership == null) {
      store.unwatch(group);
      return wasWanted
          ? CompletableFuture.completedFuture(new Event.Left(group, "requested", false))
          : failure("not in " + group);
    }
    if (!membership.leaving) {
      membership.leaving = true;
      connection.write(Wire.request("leave").put("group", group));
    }
    return membership.left.copy();
  }

  CompletableFuture<Outcome> send(Send send) {
    return send(send, null, _ -> {});
  }

  /** A kept send has more fields, and is told once it is on the disk. */
  synchronized CompletableFuture<Outcome> send(
      Send send, @Nullable ObjectNode kept, Consumer<JsonNode> onSaved) {
    if (ended) {
      return CompletableFuture.completedFuture(new Outcome.Refused(GONE));
    }
    if (send.token().isPresent() && !connection.supports("send", "once")) {
      // A node that is old enough would ignore the token, and send the message again.
      return CompletableFuture.completedFuture(
          new Outcome.Refused("this node is too old to send a message only once"));
    }
    String ref = Long.toString(++lastRef);
    CompletableFuture<Outcome> outcome = new CompletableFuture<>();
    sends.put(ref, new Open(outcome, memberships.find(send.group()), onSaved));
    ObjectNode request = Wire.send(ref, send, connection.originMs());
    connection.write(kept == null ? request : request.setAll(kept));
    return outcome;
  }

  void inquire(String ref, ObjectNode request, Inquiries.Handler handler) {
    synchronized (this) {
      if (!ended) {
        inquiries.open(ref, handler);
        connection.write(request.put("ref", ref));
        return;
      }
    }
    handler.take(null);
  }

  /** Makes a request that has no answer, and that must reach the node even if the client closes. */
  synchronized void say(ObjectNode request) {
    if (!ended) {
      connection.writeBeforeClose(request);
    }
  }

  synchronized void cancel(String group, String ref) {
    inquiries.close(ref);
    if (!ended) {
      connection.write(KeptWire.request("cancel", group).put("ref", ref));
    }
  }

  CompletableFuture<Stored> put(Put put) {
    return store(put.group(), StoreWire.put(put, connection.originMs()));
  }

  /** Makes a request of the store. Only a put's outcome is ever completed. */
  synchronized CompletableFuture<Stored> store(String group, ObjectNode request) {
    if (ended || calls.isFull()) {
      return failure(ended ? GONE : "too many requests are waiting for the store");
    }
    String ref = Long.toString(++lastRef);
    CompletableFuture<Outcome> outcome = new CompletableFuture<>();
    if (Wire.text(request, "op").equals("put")) {
      sends.put(ref, new Open(outcome, memberships.find(group), _ -> {}));
    }
    CompletableFuture<Stored> stored = calls.open(ref, outcome);
    connection.write(request.put("ref", ref));
    return stored;
  }

  void watch(String group) {
    watch(group, Wire.request("watch"));
  }

  void catchUp(String group) {
    watch(group, Wire.request("watch").put("again", true));
  }

  private synchronized void watch(String group, ObjectNode request) {
    if (store.watches(group) && memberships.find(group) != null) {
      connection.write(request.put("group", group));
    }
  }

  synchronized CompletableFuture<Status> status() {
    if (ended) {
      return failure(GONE);
    }
    CompletableFuture<Status> status = new CompletableFuture<>();
    statuses.add(status);
    connection.write(Wire.request("status"));
    return status;
  }

  synchronized void probe(String address) {
    if (!ended) {
      connection.write(Wire.request("probe").put("address", address));
    }
  }

  synchronized void revoke(byte[] statement) {
    if (!ended) {
      connection.write(Wire.request("revoke").put("data", statement.clone()));
    }
  }

  /** Dispatches what the node says until the connection ends. */
  void run(Runnable afterBatch) {
    connection.afterEachBatch(() -> {
      afterBatch.run();
      // A callback may have left the flag set, and a read would then close the socket.
      var _ = Thread.interrupted();
    });
    try (connection) {
      listener.accept(new Event.Connected(node()));
      while (true) {
        // One callback's interrupt is not meant for the next.
        var _ = Thread.interrupted();
        dispatch(connection.read());
      }
    } catch (IOException | IllegalArgumentException lostOrGarbled) {
      // The listener hears of it as Disconnected.
    } finally {
      end();
      afterBatch.run();
    }
  }

  void close() {
    connection.flush();
    connection.close();
  }

  private void dispatch(JsonNode json) {
    if (inquiries.take(json)) {
      return;
    }
    switch (Wire.text(json, "event")) {
      case "message" -> onMessage(json);
      case "stored" -> calls.succeed(Wire.text(json, "ref"), StoreWire.stamp(json));
      case "rekeying" -> listener.accept(new Event.Rekeying(Wire.text(json, "group")));
      case "view" -> {
        absences.accept(Wire.absence(json));
        onView(Wire.view(json));
      }
      case "missing" -> absences.accept(Wire.absence(json));
      case "belongs" -> complete(awaitedLists.remove(Wire.text(json, "ref")), List.of());
      case "gap" -> onGap(json);
      case "kept", "kept_had", "kept_through", "keeping_failed" -> keeping.take(json);
      case "saved" -> findSend(json).ifPresent(send -> send.onSaved.accept(json));
      case "forgery" -> listener.accept(Wire.forgery(json));
      case "left" -> onLeft(Wire.left(json));
      case "outcome" -> onOutcome(json);
      case "status" -> complete(takeStatus(), Wire.status(json));
      case "resigned" ->
          complete(awaitedLists.remove(Wire.text(json, "ref")), Wire.texts(json, "noted_by"));
      case "reloaded" ->
          complete(awaitedLists.remove(Wire.text(json, "ref")), Wire.texts(json, "grants"));
      case "error" -> onError(json);
      default -> StoreWire.event(json).ifPresent(e -> store.tell(Wire.text(json, "group"), e));
    }
  }

  private void onMessage(JsonNode json) {
    Event.Message message = Wire.message(json, connection.originMs());
    if (json.has("id") && keeping.takeLive(message, json)) {
      positions.note(message);
    } else if (json.has("stamp")
        && store.takeLive(new StoreEvent.Live(message, StoreWire.value(json)))) {
      positions.note(message);
    } else {
      listener.accept(message);
    }
  }

  private void onGap(JsonNode json) {
    if (json.has("cursor")) {
      keeping.take(json);
    } else {
      listener.accept(Wire.gap(json));
    }
  }

  private void onView(Event.View view) {
    Membership membership = memberships.onView(view);
    listener.accept(view);
    keeping.onView(view);
    if (membership != null) {
      membership.joined.complete(view);
    }
  }

  private void onLeft(Event.Left left) {
    Membership membership = memberships.onLeft(left);
    listener.accept(left);
    if (membership != null) {
      membership.finish(left);
    }
  }

  private void onOutcome(JsonNode json) {
    calls.fail(Wire.text(json, "ref"), json.has("reason") ? Wire.text(json, "reason") : UNSAVED);
    Open send = takeSend(json);
    if (send != null) {
      send.outcome()
          .complete(
              Wire.outcome(
                  json, memberships.membersOf(Wire.text(json, "view"), send.membership())));
    }
  }

  private void onError(JsonNode json) {
    String reason = Wire.text(json, "reason");
    if (awaitedLists.remove(Wire.text(json, "ref")) instanceof CompletableFuture<?> awaited) {
      awaited.completeExceptionally(new HarrowException(reason));
      return;
    }
    if (json.has("ref")) {
      calls.fail(Wire.text(json, "ref"), reason);
      Open send = takeSend(json);
      complete(send == null ? null : send.outcome(), new Outcome.Refused(reason));
      return;
    }
    if (reason.startsWith(NO_STATUS) && takeStatus() instanceof CompletableFuture<Status> status) {
      status.completeExceptionally(new HarrowException(reason));
      return;
    }
    String group = Wire.text(json, "group");
    if (reason.startsWith(NOT_JOINED)) {
      // A leave crossed with the end of its membership. It must not be taken for a later join's.
      return;
    }
    Membership refused = memberships.forgetIfJoining(group);
    if (refused == null) {
      listener.accept(new Event.Problem(reason));
      return;
    }
    Event.Left left = new Event.Left(group, reason, false);
    if (!reason.equals(STOPPING) && wanted.remove(group)) {
      listener.accept(new Event.Problem("could not rejoin " + group + ": " + reason));
      listener.accept(left);
    }
    refused.finish(left);
  }

  private void end() {
    Map<String, Membership> lost;
    List<CompletableFuture<Outcome>> open;
    List<CompletableFuture<Status>> asked;
    synchronized (this) {
      ended = true;
      lost = memberships.endAll();
      open = sends.values().stream().map(Open::outcome).toList();
      asked = List.copyOf(statuses);
    }
    listener.accept(new Event.Disconnected());
    calls.failAll(GONE);
    inquiries.endAll();
    awaitedLists.values().forEach(each -> each.completeExceptionally(new HarrowException(GONE)));
    open.forEach(send -> send.complete(new Outcome.Unknown()));
    asked.forEach(status -> status.completeExceptionally(new HarrowException(GONE)));
    lost.forEach((group, membership) -> {
      Event.Left left = new Event.Left(group, Event.Left.DISCONNECTED, false);
      listener.accept(left);
      membership.finish(left);
    });
  }

  private synchronized Optional<Open> findSend(JsonNode json) {
    return Optional.ofNullable(sends.get(Wire.text(json, "ref")));
  }

  private synchronized @Nullable Open takeSend(JsonNode json) {
    return sends.remove(Wire.text(json, "ref"));
  }

  private synchronized @Nullable CompletableFuture<Status> takeStatus() {
    return statuses.poll();
  }

  private static <T> void complete(@Nullable CompletableFuture<T> future, T value) {
    if (future != null) {
      future.complete(value);
    }
  }

  private static <T> CompletableFuture<T> failure(String reason) {
    return CompletableFuture.failedFuture(new HarrowException(reason));
  }
}
