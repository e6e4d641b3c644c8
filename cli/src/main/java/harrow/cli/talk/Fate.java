package harrow.cli.talk;

import harrow.client.HarrowException;
import harrow.client.Outcome;
import harrow.client.Saved;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What became of a send. It has an id if it has been kept, now or as a repeat before. */
record Fate(Outcome outcome, @Nullable String id, boolean isRepeat, boolean mayRepeat) {
  Fate(Outcome outcome, @Nullable String id) {
    this(outcome, id, false, false);
  }

  static CompletableFuture<Fate> ofPlain(CompletableFuture<Outcome> sent) {
    return sent.thenApply(outcome -> new Fate(outcome, null));
  }

  static CompletableFuture<Fate> ofKept(CompletableFuture<Saved> sent) {
    return sent.thenCompose(saved ->
            saved
                .outcome()
                .thenApply(
                    outcome -> new Fate(outcome, saved.id(), saved.repeat(), saved.mayRepeat())))
        .exceptionally(failure ->
            new Fate(
                failure.getCause() instanceof HarrowException no && no.isRefusal()
                    ? new Outcome.Refused(String.valueOf(no.getMessage()))
                    : new Outcome.Unknown(),
                null));
  }
}
