package harrow.bridge;

import harrow.client.Client;
import harrow.client.Outcome;
import harrow.client.Put;
import harrow.client.Send;
import harrow.client.Stamp;
import harrow.client.StoreEvent;
import harrow.client.Will;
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
  private final Consumer<StoreEvent> watcher;
  private final Set<String> watched = new HashSet<>();

  NodeGroups(Client client, Executor loop, Consumer<StoreEvent> watcher) {
    this.client = client;
    this.loop = loop;
    this.watcher = watcher;
  }

  @Override
  public CompletableFuture<Optional<String>> join(String group) {
    return client
        .join(group)
        .handleAsync(
            (_, failure) -> {
              // The library renews a watch whenever the group is joined again.
              if (failure == null && watched.add(group)) {
                client.store().watch(group, watcher);
              }
              return refusal(failure);
            },
            loop);
  }

  @Override
  public CompletableFuture<Outcome> send(Send send) {
    return client.trySend(send).thenApplyAsync(outcome -> outcome, loop);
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
            (outcome, failure) -> refusal(failure).map(NodeGroups::unstored).orElse(outcome), loop);
  }

  /** A node that has gone may have stored the value first. */
  private static Outcome unstored(String reason) {
    return PASSING.contains(reason) ? new Outcome.Unknown() : new Outcome.Refused(reason);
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
