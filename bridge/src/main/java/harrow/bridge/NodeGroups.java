package harrow.bridge;

import static harrow.client.HarrowException.PASSING;

import harrow.client.Absence;
import harrow.client.Client;
import harrow.client.Event;
import harrow.client.HarrowException;
import harrow.client.KeptEvent;
import harrow.client.KeptMessage;
import harrow.client.Outcome;
import harrow.client.Put;
import harrow.client.Send;
import harrow.client.Stamp;
import harrow.client.StoreEvent;
import harrow.client.Will;
import harrow.serving.Uptime;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The groups of a real node, whose answers are passed to the event loop in the node's order. */
final class NodeGroups implements Groups {
  /** Empty until the node has first been reached. From then on the library reconnects. */
  private volatile Optional<Client> connected = Optional.empty();

  private final Consumer<Event> listener;

  /** The node's own words for it. */
  private static final String DISK_HANGS = "this node's disk is not answering";

  private final Executor loop;
  private final Optional<Duration> keep;
  private final BiConsumer<KeptEvent, Runnable> keptListener;
  private final Consumer<KeptEvent> follower;

  /** By group, who is missing from the node's latest view, and that view. */
  private final Map<String, Absence> absences = new ConcurrentHashMap<>();

  private final Map<String, Event.View> views = new ConcurrentHashMap<>();

  /** Only the library's thread uses it. */
  private final Set<String> watched = new HashSet<>();

  /** The consumers are called on the library's thread. */
  NodeGroups(
      Executor loop,
      Optional<Duration> keep,
      Consumer<Event> listener,
      Consumer<StoreEvent> watcher,
      BiConsumer<KeptEvent, Runnable> keptListener,
      Consumer<KeptEvent> follower) {
    this.keep = keep;
    this.keptListener = keptListener;
    this.follower = follower;
    this.loop = loop;
    Consumer<Event> noting = this::noteView;
    this.listener = noting.andThen(listener).andThen(event -> watchOnFirstView(event, watcher));
  }

  void connect(Path socket) throws IOException {
    // The first event has the bridge join its groups, which needs the client.
    CompletableFuture<Boolean> ready = new CompletableFuture<>();
    Consumer<Event> whenReady = _ -> ready.join();
    connected = Optional.of(Client.connect(socket, whenReady.andThen(listener), Uptime::nowMs));
    client().onAbsence(absence -> absences.put(absence.group(), absence));
    ready.complete(true);
  }

  private void noteView(Event event) {
    if (event instanceof Event.View view) {
      views.put(view.group(), view);
    }
  }

  /** A message is kept only for the devices that its node knows of when it is saved. */
  private boolean wouldKeepForNobody(String group) {
    return client().expectsOthers()
        && views.get(group) instanceof Event.View view
        && absences.get(group) instanceof Absence absence
        && knowsNobodyElse(view, absence);
  }

  /** A passing visitor does not belong, so nothing is kept for it. */
  static boolean knowsNobodyElse(Event.View view, Absence absence) {
    return absence.missing().isEmpty()
        && view.members().stream()
            .allMatch(each -> each.equals(view.me()) || absence.passing().contains(each.name()));
  }

  /** For what is only asked in a view. */
  private Client client() {
    return connected.orElseThrow();
  }

  /** Any later, a value could pass for a plain message. The library renews it at each rejoining. */
  private void watchOnFirstView(Event event, Consumer<StoreEvent> watcher) {
    if (event instanceof Event.View view && watched.add(view.group())) {
      client().store().watch(view.group(), watcher);
    }
  }

  void close() {
    connected.ifPresent(Client::close);
  }

  @Override
  public CompletableFuture<Optional<String>> join(String group) {
    return answer(client -> join(client, group));
  }

  private CompletableFuture<?> join(Client client, String group) {
    client.keeping().consume(group, "harrow mqtt", keptListener);
    return client
        .join(group)
        .whenComplete((_, failure) -> {
          if (refusal(failure).filter(reason -> !PASSING.contains(reason)).isPresent()) {
            client.keeping().stopListening(group);
          }
        });
  }

  @Override
  public CompletableFuture<Optional<String>> checkBelongs(String group) {
    return answer(client -> client.checkBelongs(group));
  }

  @Override
  public CompletableFuture<Outcome> send(Send send) {
    return client().trySend(send).thenApplyAsync(outcome -> outcome, loop);
  }

  @Override
  public Optional<Duration> keepFor() {
    return keep;
  }

  @Override
  public CompletableFuture<Optional<String>> log(String group, Consumer<KeptMessage> each) {
    // The library waits for each, so that a long log needs no queue.
    return answer(client ->
        client
            .keeping()
            .log(
                group,
                message -> CompletableFuture.runAsync(() -> each.accept(message), loop).join()));
  }

  @Override
  public CompletableFuture<Outcome> keep(Send send, Duration time, Consumer<String> saved) {
    if (wouldKeepForNobody(send.group())) {
      String reason =
          "the node knows of no other member of %s yet, so --keep would keep it for nobody";
      // At once, since the node's chain knows nothing of it.
      return CompletableFuture.completedFuture(new Outcome.Refused(reason.formatted(send.group())));
    }
    return client()
        .keeping()
        .trySend(send.view().map(send::liveOnlyInView).orElse(send), time)
        .thenCompose(answer -> {
          loop.execute(() -> saved.accept(answer.id()));
          return answer.outcome();
        })
        .handleAsync(
            (outcome, failure) ->
                failure == null
                    ? outcome
                    : failure.getCause() instanceof HarrowException no && no.isRefusal()
                        ? new Outcome.Refused(String.valueOf(no.getMessage()))
                        : new Outcome.Unknown(),
            loop);
  }

  @Override
  public CompletableFuture<?> ping() {
    return answer(client -> client.status());
  }

  @Override
  public CompletableFuture<Boolean> diskHangs(String group) {
    return client()
        .status()
        .handleAsync(
            (status, failure) ->
                failure == null
                    && status.stores().stream()
                        .anyMatch(
                            it -> it.group().equals(group) && it.failure().startsWith(DISK_HANGS)),
            loop);
  }

  @Override
  public void follow(String group, String after) {
    var _ = client().keeping().follow(group, after, follower);
  }

  @Override
  public void catchUp(String group) {
    client().store().catchUp(group);
  }

  @Override
  public CompletableFuture<Outcome> put(Put put, Consumer<Stamp> stored) {
    return client()
        .store()
        .put(put)
        .thenCompose(answer -> {
          loop.execute(() -> stored.accept(answer.stamp()));
          return answer.outcome();
        })
        .handleAsync(
            (outcome, failure) ->
                refusal(failure).<Outcome>map(Outcome.Refused::new).orElse(outcome),
            loop);
  }

  @Override
  public CompletableFuture<Optional<String>> claim(String group, String name, Will will) {
    return answer(client -> client.store().claimEvenUnsaved(group, name, will));
  }

  @Override
  public CompletableFuture<Optional<String>> release(String group, String name, boolean fire) {
    return answer(client -> client.store().release(group, name, fire));
  }

  private CompletableFuture<Optional<String>> answer(
      Function<Client, CompletableFuture<?>> request) {
    return connected.isEmpty()
        ? CompletableFuture.supplyAsync(() -> Optional.of(NOT_RUNNING), loop)
        : request.apply(client()).handleAsync((_, failure) -> refusal(failure), loop);
  }

  private static Optional<String> refusal(@Nullable Throwable failure) {
    return Optional.ofNullable(failure)
        .map(thrown -> Objects.requireNonNullElse(thrown.getCause(), thrown))
        .map(cause -> String.valueOf(cause.getMessage()));
  }
}
