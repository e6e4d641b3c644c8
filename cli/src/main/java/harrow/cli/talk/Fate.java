package harrow.cli.talk;

import harrow.client.HarrowException;
import harrow.client.Outcome;
import harrow.client.Saved;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What became of a send. It was saved if it has been kept, now or as a repeat before. */
record Fate(Outcome outcome, @Nullable Saved saved) {
  @Nullable String id() {
    return saved == null ? null : saved.id();
  }

  boolean mayRepeat() {
    return saved != null && saved.mayRepeat();
  }

  static CompletableFuture<Fate> ofPlain(CompletableFuture<Outcome> sent) {
    return sent.thenApply(outcome -> new Fate(outcome, null));
  }

  static CompletableFuture<Fate> ofKept(CompletableFuture<Saved> sent) {
    return sent.thenCompose(saved -> saved.outcome().thenApply(outcome -> new Fate(outcome, saved)))
        .exceptionally(failure ->
            new Fate(
                failure.getCause() instanceof HarrowException no && no.isRefusal()
                    ? new Outcome.Refused(String.valueOf(no.getMessage()))
                    : new Outcome.Unknown(),
                null));
  }
}
