package harrow.node.store;

import harrow.crypto.Entropy;
import harrow.crypto.Identity;
import harrow.node.clients.Store;
import harrow.store.Limits;
import harrow.store.Replicas;
import harrow.store.Storage;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * A real store that works in the turns of {@link StoreThread}, on a clock that the test turns. Each
 * commit that writes takes its time, and what follows it waits.
 */
public final class SlowStore implements Store, AutoCloseable {
  private record Output(long atUs, Consumer<Replicas.Outputs> work) {}

  public long commitUs;

  private final List<Job<?>> jobs = new ArrayList<>();
  private final Queue<Output> outputs = new ArrayDeque<>();
  private final LongSupplier nowUs;
  private final SqliteStorage storage;
  private final Replicas replicas;
  private long busyUntilUs;
  private long commits;

  public SlowStore(Path directory, Identity identity, LongSupplier nowUs) {
    this.nowUs = nowUs;
    LongSupplier ownUs = () -> Math.max(nowUs.getAsLong(), busyUntilUs);
    MachineTime time = new MachineTime(ownUs, ownUs, "boot", 0);
    storage = new SqliteStorage(directory, identity, Entropy.seeded(1), time, _ -> {});
    Object slow =
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Storage.class},
            (_, method, arguments) -> {
              if (method.getName().equals("commit") && storage.database.isWriting()) {
                busyUntilUs = ownUs.getAsLong() + commitUs;
                put(_ -> commits++);
              }
              return method.invoke(storage, arguments);
            });
    replicas =
        new Replicas(identity, (Storage) slow, Limits.DEFAULT, new Deferred(this::put), _ -> {});
  }

  private void put(Consumer<Replicas.Outputs> work) {
    outputs.add(new Output(busyUntilUs, work));
  }

  @Override
  public long commits() {
    return commits;
  }

  @Override
  public boolean mayHoldRecords() {
    return true;
  }

  @Override
  public <T> Ticket write(Function<Replicas, T> work, Consumer<Answer<T>> done) {
    jobs.add(new Job<>(true, work, done).timedBy(storage::nowUs));
    return jobs.getLast();
  }

  @Override
  public <T> void read(Function<Replicas, T> work, Consumer<Answer<T>> done) {
    jobs.add(new Job<>(false, work, done));
  }

  @Override
  public void poll(Replicas.Outputs to) {
    if (nowUs.getAsLong() >= busyUntilUs) {
      List<Job<?>> batch = List.copyOf(jobs);
      jobs.clear();
      Job.runAll(replicas, batch, this::put);
      var _ = replicas.advance();
    }
    while (!outputs.isEmpty() && outputs.peek().atUs <= nowUs.getAsLong()) {
      outputs.remove().work.accept(to);
    }
  }

  @Override
  public void close() {
    storage.close();
  }
}
