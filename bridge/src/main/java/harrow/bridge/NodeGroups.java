package harrow.bridge;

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
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The groups of a real node, whose answers are passed to the event loop in the node's order. */
final class NodeGroups implements Groups {
  private final Client client;
  private final Executor loop;
  private final Optional<Duration> keep;
  private final Consumer<KeptEvent> keptListener;
  private final Consumer<KeptEvent> follower;

  /** Only the library's thread uses it. */
  private final Set<String> watched = new HashSet<>();

  /** The consumers are called on the library's thread. */
  NodeGroups(
      Path socket,
      Executor loop,
      Optional<Duration> keep,
      Consumer<Event> listener,
      Consumer<StoreEvent> watcher,
      Consumer<KeptEvent> keptListener,
      Consumer<KeptEvent> follower)
      throws IOException {
    this.keep = keep;
    this.keptListener = keptListener;
    this.follower = follower;
    this.loop = loop;
    this.client =
        Client.connect(
            socket, listener.andThen(event -> watchOnFirstView(event, watcher)), Uptime::nowMs);
  }

  /** Any later, a value could pass for a plain message. The library renews it at each rejoining. */
  private void watchOnFirstView(Event event, Consumer<StoreEvent> watcher) {
    if (event instanceof Event.View view && watched.add(view.group())) {
      client.store().watch(view.group(), watcher);
    }
  }

  void close() {
    client.close();
  }

  @Override
  public CompletableFuture<Optional<String>> join(String group) {
    client.keeping().listen(group, "harrow mqtt", keptListener);
    return answer(
        client
            .join(group)
            .whenComplete((_, failure) -> {
              if (refusal(failure).filter(reason -> !PASSING.contains(reason)).isPresent()) {
                client.keeping().stopListening(group);
              }
            }));
  }

  @Override
  public CompletableFuture<Outcome> send(Send send) {
    return client.trySend(send).thenApplyAsync(outcome -> outcome, loop);
  }

  @Override
  public Optional<Duration> keepFor() {
    return keep;
  }

  @Override
  public CompletableFuture<Optional<String>> log(String group, Consumer<KeptMessage> each) {
    // The library waits for each, so that a long log needs no queue.
    return answer(
        client
            .keeping()
            .log(
                group,
                message -> CompletableFuture.runAsync(() -> each.accept(message), loop).join()));
  }

  @Override
  public CompletableFuture<Outcome> keep(Send send, Duration time, Consumer<String> saved) {
    return client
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
    return answer(client.status());
  }

  @Override
  public void follow(String group, String after) {
    var _ = client.keeping().follow(group, after, follower);
  }

  @Override
  public CompletableFuture<Outcome> put(Put put, Consumer<Stamp> stored) {
    return client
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
    return answer(client.store().claim(group, name, will));
  }

  @Override
  public CompletableFuture<Optional<String>> release(String group, String name, boolean fire) {
    return answer(client.store().release(group, name, fire));
  }

  private CompletableFuture<Optional<String>> answer(CompletableFuture<?> request) {
    return request.handleAsync((_, failure) -> refusal(failure), loop);
  }

  private static Optional<String> refusal(@Nullable Throwable failure) {
    return Optional.ofNullable(failure)
        .map(thrown -> Objects.requireNonNullElse(thrown.getCause(), thrown))
        .map(cause -> String.valueOf(cause.getMessage()));
  }
}
