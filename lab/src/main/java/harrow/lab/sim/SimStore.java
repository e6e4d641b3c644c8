package harrow.lab.sim;

import harrow.crypto.Entropy;
import harrow.crypto.Identity;
import harrow.node.clients.Store;
import harrow.node.store.Deferred;
import harrow.node.store.Job;
import harrow.node.store.MachineTime;
import harrow.node.store.SqliteStorage;
import harrow.store.Limits;
import harrow.store.Replicas;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * The real store on a real file, on simulated time and without its thread. It costs its node no
 * processor time.
 */
final class SimStore implements Store {
  /**
   * From a write to its answer, as on a laptop's solid-state disk. A kill meanwhile loses only the
   * answer.
   */
  private static final long SYNC_US = 2000;

  private record Said(long dueUs, Consumer<Replicas.Outputs> word) {}

  private final LongSupplier nowUs;
  private final SqliteStorage storage;
  private final Replicas replicas;
  private final List<Job<?>> jobs = new ArrayList<>();
  private final Queue<Said> said = new ArrayDeque<>();

  SimStore(Path directory, Identity identity, Entropy entropy, LongSupplier nowUs) {
    this.nowUs = nowUs;
    Consumer<String> warn =
        line -> {
          throw new IllegalStateException(line);
        };
    storage =
        new SqliteStorage(
            directory, identity, entropy, new MachineTime(nowUs, nowUs, "simulated", 0), warn);
    replicas = new Replicas(identity, storage, Limits.DEFAULT, new Deferred(this::say), warn);
  }

  private void say(Consumer<Replicas.Outputs> word) {
    said.add(new Said(nowUs.getAsLong() + SYNC_US, word));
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
    while (said.peek() instanceof Said first && first.dueUs <= nowUs.getAsLong()) {
      said.remove().word.accept(outputs);
    }
  }

  /** Does what the store's thread would, and returns when the node must run next for its sake. */
  long work() {
    Job.runAll(replicas, jobs, this::say);
    jobs.clear();
    long dueUs = Math.max(replicas.advance(), nowUs.getAsLong());
    return said.peek() instanceof Said first ? Math.min(dueUs, first.dueUs) : dueUs;
  }

  void kill() {
    storage.rollBack();
  }
}
