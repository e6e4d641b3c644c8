package harrow.node.store;

import harrow.node.clients.Store;
import harrow.store.Refusal;
import harrow.store.Replicas;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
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
  private boolean isUndone;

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

  @Override
  public boolean hasFailed() {
    return refusal != null || isUndone;
  }

  /**
   * Does the writes in one transaction and then the reads, and queues each answer for the driving
   * thread.
   */
  public static void runAll(
      Replicas replicas, List<Job<?>> batch, Consumer<Consumer<Replicas.Outputs>> answers) {
    runAll(replicas, new ArrayDeque<>(batch)::poll, answers);
  }

  /** The same for all that {@code batch} gives until it gives null. */
  static void runAll(
      Replicas replicas,
      Supplier<@Nullable Job<?>> batch,
      Consumer<Consumer<Replicas.Outputs>> answers) {
    List<Job<?>> reads = new ArrayList<>();
    Supplier<@Nullable Job<?>> writes =
        () -> {
          Job<?> next = batch.get();
          for (; next != null && !next.writes; next = batch.get()) {
            reads.add(next);
          }
          return next;
        };
    // A failure undoes the jobs up to the one that met it. Those behind it get a new transaction.
    while (writes.get() instanceof Job<?> first) {
      transact(replicas, first, writes, answers);
    }
    reads.forEach(read -> transact(replicas, read, () -> null, answers));
  }

  private static void transact(
      Replicas replicas,
      Job<?> first,
      Supplier<@Nullable Job<?>> more,
      Consumer<Consumer<Replicas.Outputs>> answers) {
    List<Job<?>> begun = new ArrayList<>();
    Optional<String> failure =
        replicas.transact(() -> {
          for (Job<?> job = first; job != null; job = more.get()) {
            begun.add(job);
            job.run(replicas);
          }
        });
    begun.forEach(job -> answers.accept(job.answer(failure, replicas.isInDoubt())));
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
    isUndone = failure.isPresent();
    Store.Answer<T> answer =
        refusal != null
            ? new Store.Answer<>(value, refusal, true)
            : new Store.Answer<>(value, failure.orElse(null), false, inDoubt);
    return _ -> done.accept(answer);
  }
}
