package harrow.node.store;

import harrow.node.clients.Store;
import harrow.store.Refusal;
import harrow.store.Replicas;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** One piece of work for the store, and what is to be done with its answer. */
public final class Job<T> implements Store.Ticket {
  private final boolean writes;
  private final Function<Replicas, T> work;
  private final Consumer<Store.Answer<T>> done;

  /** Whichever comes first takes it: the store's thread, or a cancellation. */
  private final AtomicBoolean taken = new AtomicBoolean();

  private LongSupplier waitedUs = () -> 0;
  private @Nullable T value;
  private @Nullable String refusal;

  public Job(boolean writes, Function<Replicas, T> work, Consumer<Store.Answer<T>> done) {
    this.writes = writes;
    this.work = work;
    this.done = done;
  }

  /** Counts its wait from now, on a clock that any thread may read. */
  Job<T> timedBy(LongSupplier clockUs) {
    long queuedUs = clockUs.getAsLong();
    waitedUs = () -> clockUs.getAsLong() - queuedUs;
    return this;
  }

  @Override
  public boolean cancel() {
    return !taken.getAndSet(true);
  }

  /**
   * Does the writes in one transaction and then the reads, and queues each answer for the driving
   * thread.
   */
  public static void runAll(
      Replicas replicas, List<Job<?>> batch, Consumer<Consumer<Replicas.Outputs>> answers) {
    transact(replicas, batch.stream().filter(job -> job.writes).toList(), answers);
    batch.stream()
        .filter(job -> !job.writes)
        .forEach(job -> transact(replicas, List.of(job), answers));
  }

  /** A failure undoes the jobs up to the one that met it. Those behind it get a new transaction. */
  private static void transact(
      Replicas replicas, List<Job<?>> batch, Consumer<Consumer<Replicas.Outputs>> answers) {
    Iterator<Job<?>> waiting = batch.iterator();
    while (waiting.hasNext()) {
      List<Job<?>> begun = new ArrayList<>();
      Optional<String> failure =
          replicas.transact(() -> {
            while (waiting.hasNext()) {
              begun.add(waiting.next());
              begun.getLast().run(replicas);
            }
          });
      begun.forEach(job -> answers.accept(job.answer(failure, replicas.isInDoubt())));
    }
  }

  private void run(Replicas replicas) {
    if (taken.getAndSet(true)) {
      refusal = "it was cancelled";
      return;
    }
    try {
      replicas.afterWaiting(waitedUs.getAsLong());
      value = work.apply(replicas);
    } catch (Refusal e) {
      refusal = e.getMessage();
    }
  }

  private Consumer<Replicas.Outputs> answer(Optional<String> failure, boolean inDoubt) {
    Store.Answer<T> answer =
        refusal != null
            ? new Store.Answer<>(value, refusal, true)
            : new Store.Answer<>(value, failure.orElse(null), false, inDoubt);
    return _ -> done.accept(answer);
  }
}
