package harrow.node.store;

import harrow.crypto.Entropy;
import harrow.crypto.Identity;
import harrow.node.clients.Store;
import harrow.store.GroupStorage;
import harrow.store.Limits;
import harrow.store.Replicas;
import harrow.store.Storage;
import harrow.store.StorageFailure;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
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
  /** The first two strike each commit that has anything to write. */
  public enum Fault {
    FULL,
    SYNC_FAILS,
    UNREADABLE,
    NEARLY_FULL,
    NONE
  }

  public Fault fault = Fault.NONE;
  public boolean hangs;
  public long wallErrorUs;
  int transactions;

  /** A group whose records cannot be read. */
  String damaged = "";

  /** No group's records can be read or written. */
  public boolean refusesToRead;

  /** It hangs as in a sync, when the work can no longer be cancelled. */
  public boolean answersNothing;

  /** Like the real one, it then looks at its clocks only when it has a job or is due. */
  public boolean sleepsWhenIdle;

  public final Replicas replicas;

  /** When the store wants its next poll, even if it has no job. */
  public long dueUs;

  private final List<Job<?>> jobs = new ArrayList<>();
  private final Queue<Consumer<Replicas.Outputs>> answers = new ArrayDeque<>();
  private final SqliteStorage storage;

  public InlineStore(Path directory, Identity identity, LongSupplier nowUs) {
    this(
        directory,
        identity,
        new MachineTime(nowUs, nowUs, "boot", 0),
        Entropy.seeded(identity.name().hashCode()),
        Limits.DEFAULT);
  }

  public InlineStore(
      Path directory, Identity identity, MachineTime time, Entropy entropy, Limits limits) {
    storage = new SqliteStorage(directory, identity, entropy, time, _ -> {});
    replicas = new Replicas(identity, new Faulty(), limits, new Deferred(answers::add), _ -> {});
  }

  private final class Faulty implements Storage {
    @Override
    public void commit() {
      transactions++;
      boolean writes = storage.database.isWriting();
      if (writes && fault == Fault.FULL) {
        throw new StorageFailure(fault.name(), null);
      }
      storage.commit();
      if (writes && fault == Fault.SYNC_FAILS) {
        throw StorageFailure.inDoubt(fault.name(), null);
      }
    }

    @Override
    public boolean hasRoom() {
      return fault != Fault.FULL && fault != Fault.NEARLY_FULL;
    }

    @Override
    public String damage() {
      return storage.damage();
    }

    @Override
    public long replacements() {
      return storage.replacements();
    }

    @Override
    public long nowUs() {
      return storage.nowUs();
    }

    @Override
    public long wallUs() {
      return storage.wallUs() + wallErrorUs;
    }

    @Override
    public List<String> groups() {
      if (fault == Fault.UNREADABLE) {
        throw new StorageFailure(fault.name(), null);
      }
      return storage.groups();
    }

    @Override
    public GroupStorage of(String group) {
      GroupStorage sound = storage.of(group);
      InvocationHandler reads =
          (_, method, arguments) -> {
            if (refusesToRead || (group.equals(damaged) && method.getName().equals("nextDueUs"))) {
              throw new StorageFailure("damaged", null);
            }
            try {
              return method.invoke(sound, arguments);
            } catch (InvocationTargetException e) {
              throw e.getCause();
            }
          };
      return (GroupStorage)
          Proxy.newProxyInstance(
              getClass().getClassLoader(), new Class<?>[] {GroupStorage.class}, reads);
    }

    @Override
    public void rollBack() {
      storage.rollBack();
    }
  }

  @Override
  public long wallUs() {
    return storage.wallUs() + wallErrorUs;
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
  public void poll(Replicas.Outputs outputs) {
    if (hangs || (sleepsWhenIdle && jobs.isEmpty() && storage.nowUs() < dueUs)) {
      return;
    }
    List<Job<?>> batch = List.copyOf(jobs);
    jobs.clear();
    Job.runAll(replicas, batch, answers::add);
    dueUs = replicas.advance();
    while (!answersNothing && !answers.isEmpty()) {
      answers.remove().accept(outputs);
    }
  }

  @Override
  public void close() {
    storage.close();
  }
}
