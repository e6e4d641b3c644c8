package harrow.client;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** One connection's requests that the store has neither saved nor refused yet. */
final class StoreCalls {
  /** About as many as a node holds open for one client. Beyond it, a request fails at once. */
  private static final int MAX_OPEN = 32_768;

  private record Call(CompletableFuture<Stored> stored, CompletableFuture<Outcome> outcome) {}

  private final Map<String, Call> byRef = new ConcurrentHashMap<>();

  boolean isFull() {
    return byRef.size() >= MAX_OPEN;
  }

  CompletableFuture<Stored> open(String ref, CompletableFuture<Outcome> outcome) {
    Call call = new Call(new CompletableFuture<>(), outcome);
    byRef.put(ref, call);
    return call.stored;
  }

  void succeed(String ref, Stamp stamp) {
    Call call = byRef.remove(ref);
    if (call != null) {
      call.stored.complete(new Stored(stamp, call.outcome));
    }
  }

  /** Does nothing for a request that has succeeded, or is not the store's. */
  void fail(String ref, String reason) {
    Call call = byRef.remove(ref);
    if (call != null) {
      call.stored.completeExceptionally(new HarrowException(reason));
    }
  }

  void failAll(String reason) {
    List.copyOf(byRef.keySet()).forEach(ref -> fail(ref, reason));
  }
}
