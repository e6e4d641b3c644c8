package harrow.node.store;

import harrow.crypto.Entropy;
import harrow.crypto.Identity;
import harrow.node.clients.Store;
import harrow.protocol.store.Limits;
import harrow.protocol.store.Replicas;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;

/** A real store whose work is done whenever the node polls it, on a clock that the test turns. */
public final class InlineStore implements Store, AutoCloseable {
  private final List<Job<?>> jobs = new ArrayList<>();
  private final Queue<Consumer<Replicas.Outputs>> answers = new ArrayDeque<>();
  private final SqliteStorage storage;
  private final Replicas replicas;

  public InlineStore(Path directory, Identity identity, LongSupplier nowUs) {
    MachineTime time = new MachineTime(nowUs, nowUs, "boot", 0);
    storage = new SqliteStorage(directory, identity, Entropy.seeded(1), time, _ -> {});
    replicas = new Replicas(identity, storage, Limits.DEFAULT, new Deferred(answers::add), _ -> {});
  }

  @Override
  public boolean mayHoldRecords() {
    return true;
  }

  @Override
  public <T> Ticket write(Function<Replicas, T> work, Consumer<Answer<T>> done) {
    jobs.add(new Job<>(true, work, done));
    return jobs.getLast();
  }

  @Override
  public <T> void read(Function<Replicas, T> work, Consumer<Answer<T>> done) {
    jobs.add(new Job<>(false, work, done));
  }

  @Override
  public void poll(Replicas.Outputs outputs) {
    List<Job<?>> batch = List.copyOf(jobs);
    jobs.clear();
    Job.runAll(replicas, batch, answers::add);
    replicas.advance();
    while (!answers.isEmpty()) {
      answers.remove().accept(outputs);
    }
  }

  @Override
  public void close() {
    storage.close();
  }
}
