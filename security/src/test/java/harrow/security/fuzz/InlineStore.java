package harrow.security.fuzz;

import harrow.crypto.Identity;
import harrow.node.clients.Store;
import harrow.node.store.Deferred;
import harrow.store.Limits;
import harrow.store.Refusal;
import harrow.store.Replicas;
import harrow.store.Storage;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;

/** A store without a thread: each job is done at once, and answered at the next poll. */
public final class InlineStore implements Store {
  private final Queue<Consumer<Replicas.Outputs>> answers = new ArrayDeque<>();
  private final Replicas replicas;

  public InlineStore(Identity identity, Storage storage) {
    replicas = new Replicas(identity, storage, Limits.DEFAULT, new Deferred(answers::add), _ -> {});
  }

  @Override
  public boolean mayHoldRecords() {
    return true;
  }

  @Override
  public <T> Ticket write(Function<Replicas, T> work, Consumer<Answer<T>> done) {
    replicas.transact(() -> {
      try {
        T value = work.apply(replicas);
        answers.add(_ -> done.accept(new Answer<>(value, null, false)));
      } catch (Refusal e) {
        answers.add(_ -> done.accept(new Answer<>(null, e.getMessage(), true)));
      }
    });
    return () -> false;
  }

  @Override
  public <T> void read(Function<Replicas, T> work, Consumer<Answer<T>> done) {
    write(work, done);
  }

  @Override
  public void poll(Replicas.Outputs outputs) {
    replicas.advance();
    while (!answers.isEmpty()) {
      answers.remove().accept(outputs);
    }
  }
}
