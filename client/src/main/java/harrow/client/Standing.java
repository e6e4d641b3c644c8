package harrow.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A request that is made again on each connection. */
final class Standing implements Subscription {
  private final String ref;
  private final Supplier<Session> session;
  private final Supplier<ObjectNode> request;
  private final Predicate<JsonNode> wantsMore;
  private final CompletableFuture<Boolean> ended = new CompletableFuture<>();
  private @Nullable Session openAt;

  Standing(
      String ref,
      Supplier<Session> session,
      Supplier<ObjectNode> request,
      Predicate<JsonNode> wantsMore) {
    this.ref = ref;
    this.session = session;
    this.request = request;
    this.wantsMore = wantsMore;
  }

  synchronized void open() {
    Session current = session.get();
    if (!current.equals(openAt) && !ended.isDone()) {
      openAt = current;
      current.inquire(
          ref,
          request.get(),
          answer -> {
            if (answer != null && !wantsMore.test(answer)) {
              KeptWire.failure(answer).ifPresent(ended::completeExceptionally);
              ended.complete(true);
            }
            return !ended.isDone();
          });
    }
  }

  @Override
  public CompletableFuture<Void> ended() {
    return ended.thenAccept(_ -> {});
  }

  @Override
  public void close() {
    if (ended.complete(true)) {
      cancel();
    }
  }

  private synchronized void cancel() {
    if (openAt != null) {
      openAt.cancel(Wire.text(request.get(), "group"), ref);
    }
  }
}
