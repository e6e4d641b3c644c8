package harrow.node.store;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.crypto.Entropy;
import harrow.crypto.Identity;
import harrow.node.clients.Store;
import harrow.store.Limits;
import harrow.store.Replicas;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the store on a thread of its own, which starts with the first job. Jobs that are waiting
 * share one transaction, and so one sync of the disk.
 */
public final class StoreThread implements Store, AutoCloseable {
  /** A longer transaction would save few syncs, and keep its first job waiting. */
  private static final int MAX_BATCH = 1024;

  /**
   * A transaction works for so many times as long as the last commit took, so a busy thread spends
   * a fifth of its time on syncs. If it took all of a client's open sends, the disk, the network
   * and the other members would work in turn.
   */
  private static final int WORK_FOR_COMMIT = 4;

  /** Even a commit that syncs nothing takes a quarter of this. */
  private static final long LEAST_WORK_US = 2 * MS;

  private static final long KEEP_TIME_US = 600 * SECOND;

  /** The last jobs have this long at most, which is enough for a sync of a slow card. */
  private static final Duration CLOSING = Duration.ofSeconds(1);

  /** A failing disk is tried again and again, and each line about it is logged only this often. */
  private static final long WARN_AGAIN_US = 600 * SECOND;

  private final Path directory;
  private volatile Identity identity;
  private final Supplier<MachineTime> time;
  private final Runnable wake;
  private final Consumer<String> warn;

  /** The caller bounds the jobs that it has open, and each gives one answer. */
  private final BlockingQueue<Job<?>> jobs = new LinkedBlockingQueue<>();

  private final Set<String> inUse = ConcurrentHashMap.newKeySet();

  private final Queue<Consumer<Replicas.Outputs>> answers = new ConcurrentLinkedQueue<>();
  private final Map<String, Long> warnedUs = new HashMap<>();
  private @Nullable Thread thread;
  private volatile boolean closed;
  private volatile boolean isSlow;
  private volatile boolean isChecking;
  private volatile @Nullable CommitTimes commits;

  /** The store's thread runs {@code wake} when {@link #poll} has something to do. */
  public StoreThread(
      Path state,
      Identity identity,
      Supplier<MachineTime> time,
      Runnable wake,
      Consumer<String> warn) {
    directory = StoreDirectory.in(state);
    this.identity = identity;
    this.time = time;
    this.wake = wake;
    this.warn = warn;
  }

  /** Later jobs are done by this identity, which is the same device with a wider credential. */
  public void widen(Identity wider) {
    identity = wider;
  }

  @Override
  public long wallUs() {
    return System.currentTimeMillis() * 1000;
  }

  @Override
  public boolean isSlow() {
    return isSlow;
  }

  @Override
  public long commits() {
    return commits instanceof CommitTimes times ? times.count() : 0;
  }

  @Override
  public boolean isChecking() {
    return isChecking;
  }

  @Override
  public boolean mayHoldRecords() {
    return Files.exists(directory);
  }

  @Override
  public <T> Ticket write(Function<Replicas, T> work, Consumer<Answer<T>> done) {
    Job<T> job = new Job<>(true, work, done);
    submit(job);
    return job;
  }

  @Override
  public <T> void read(Function<Replicas, T> work, Consumer<Answer<T>> done) {
    submit(new Job<>(false, work, done));
  }

  private void submit(Job<?> job) {
    if (closed) {
      return;
    }
    jobs.add(job.timedBy(() -> System.nanoTime() / 1000));
    if (thread == null) {
      thread = Thread.ofPlatform().name("store").daemon().start(this::serve);
    }
  }

  @Override
  public void poll(Replicas.Outputs outputs) {
    for (var answer = answers.poll(); answer != null; answer = answers.poll()) {
      answer.accept(outputs);
    }
  }

  @Override
  public void close() {
    finish(CLOSING);
  }

  /**
   * Does the jobs that are waiting, unless the disk hangs, and no more. What was answered is safe
   * anyway.
   */
  public void finish(Duration timeLeft) {
    boolean wasClosed = closed;
    closed = true;
    if (thread != null && !wasClosed) {
      jobs.add(new Job<>(false, _ -> true, _ -> {}));
      try {
        thread.join(Math.clamp(timeLeft.toMillis(), 1, CLOSING.toMillis()));
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      }
    }
  }

  @Override
  public void hold(String group) {
    inUse.add(group);
  }

  @Override
  public void releaseAllBut(Set<String> groups) {
    inUse.retainAll(groups);
  }

  private void serve() {
    MachineTime clocks = time.get();
    Consumer<String> warnings = line -> warnSparingly(clocks.elapsedUs().getAsLong(), line);
    SqliteStorage storage =
        new SqliteStorage(directory, identity, Entropy.system(), clocks, warnings);
    commits = storage.database.commits;
    try {
      isChecking = Files.exists(storage.database.file());
      var _ = storage.replacements();
      isChecking = false;
      Replicas replicas =
          new Replicas(
              () -> identity, storage, Limits.DEFAULT, new Deferred(answers::add), warnings);
      replicas.keepInMemory(inUse::contains);
      long keepTimeUs = storage.nowUs() + KEEP_TIME_US;
      long dueUs = NEVER;
      HeapTrimmer heap = HeapTrimmer.ofThisProcess();
      while (!closed || !jobs.isEmpty()) {
        long waitUs = Math.max(0, Math.clamp(dueUs, 0, keepTimeUs) - storage.nowUs());
        if (jobs.poll(waitUs, TimeUnit.MICROSECONDS) instanceof Job<?> first) {
          Job.runAll(replicas, new Batch(first, storage)::next, answers::add);
          wakeIfNeeded();
        }
        dueUs = replicas.advance();
        wakeIfNeeded();
        dueUs = !closed && storage.resealSome() ? 0 : dueUs;
        isSlow = storage.isSlow();
        heap.trim();
        if (storage.nowUs() >= keepTimeUs) {
          storage.keepTime();
          keepTimeUs = storage.nowUs() + KEEP_TIME_US;
        }
      }
      storage.close();
    } catch (InterruptedException | RuntimeException | Error e) {
      answers.add(_ -> {
        throw new IllegalStateException("the store's thread has failed", e);
      });
      wakeIfNeeded();
    }
  }

  /** Takes each job from the queue only when the one before it is done. */
  private final class Batch {
    private final Job<?> first;
    private final SqliteStorage storage;
    private final long endUs;
    private int asked;

    Batch(Job<?> first, SqliteStorage storage) {
      this.first = first;
      this.storage = storage;
      endUs = storage.nowUs() + Math.max(LEAST_WORK_US, WORK_FOR_COMMIT * storage.commitUs());
    }

    @Nullable Job<?> next() {
      if (asked++ == 0) {
        return first;
      }
      return asked <= MAX_BATCH && storage.nowUs() <= endUs ? jobs.poll() : null;
    }
  }

  private void wakeIfNeeded() {
    if (!answers.isEmpty() && !closed) {
      wake.run();
    }
  }

  private void warnSparingly(long nowUs, String line) {
    warnedUs.values().removeIf(atUs -> nowUs - atUs > WARN_AGAIN_US);
    if (warnedUs.putIfAbsent(line, nowUs) == null) {
      warn.accept(line);
    }
  }
}
