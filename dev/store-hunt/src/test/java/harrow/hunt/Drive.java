package harrow.hunt;

import static harrow.protocol.station.Agenda.NEVER;

import harrow.node.clients.Store;
import harrow.node.store.Deferred;
import harrow.node.store.InlineStore;
import harrow.store.Replicas;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * Stands for the store's thread during one run. It does the waiting jobs, and is heard from only
 * when their sync would have ended, so a kill can fall between a commit and its answer.
 */
final class Drive implements Store {
  private final InlineStore store;
  private final Disk disk;
  private final LongSupplier clockUs;
  private final Queue<Consumer<Replicas.Outputs>> unheard = new ArrayDeque<>();
  private boolean hasJobs;
  private boolean busy;
  private long beganUs;
  private long dueUs = NEVER;

  Drive(InlineStore store, Disk disk, LongSupplier clockUs) {
    this.store = store;
    this.disk = disk;
    this.clockUs = clockUs;
  }

  @Override
  public long wallUs() {
    return store.wallUs();
  }

  @Override
  public boolean mayHoldRecords() {
    return disk.hasStore();
  }

  @Override
  public <T> Ticket write(Function<Replicas, T> work, Consumer<Answer<T>> done) {
    hasJobs = true;
    return store.write(work, answer -> unheard.add(_ -> done.accept(answer)));
  }

  @Override
  public <T> void read(Function<Replicas, T> work, Consumer<Answer<T>> done) {
    hasJobs = true;
    store.read(work, answer -> unheard.add(_ -> done.accept(answer)));
  }

  @Override
  public void poll(Replicas.Outputs outputs) {
    if (busy && dueUs() <= clockUs.getAsLong()) {
      busy = false;
      while (!unheard.isEmpty()) {
        unheard.remove().accept(outputs);
      }
    }
    if (!busy && dueUs() <= clockUs.getAsLong()) {
      busy = true;
      hasJobs = false;
      beganUs = clockUs.getAsLong();
      store.fault = disk.fault;
      store.poll(new Deferred(unheard::add));
      dueUs = store.dueUs;
    }
  }

  /** When {@link #poll} next has something to do. */
  long dueUs() {
    if (busy) {
      return beganUs + disk.delayUs;
    }
    return hasJobs ? 0 : dueUs;
  }

  void betweenJobs(Runnable action) {
    if (busy) {
      unheard.add(_ -> action.run());
    } else {
      action.run();
    }
  }

  /** Does the waiting jobs, whose answers nobody hears. */
  void finish() {
    store.fault = disk.fault;
    store.poll(new Deferred(unheard::add));
  }

  void close() {
    store.close();
  }
}
