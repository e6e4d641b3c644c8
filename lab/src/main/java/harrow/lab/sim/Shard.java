package harrow.lab.sim;

import harrow.crypto.CryptoMeter;
import harrow.crypto.CurveCache;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Some nodes and their agenda. No packet reaches another shard sooner than the lookahead, so within
 * a window of that length shards run on different threads without seeing each other.
 */
final class Shard {
  /** Those of its nodes that must be erased when the run is over. */
  final Set<StoreDisk> disks = new HashSet<>();

  /** Something due at a time. Ties go to what was added first, which makes the order total. */
  abstract static class Task implements Comparable<Task> {
    long atUs;
    private long order;

    abstract void run();

    @Override
    public int compareTo(Task other) {
      return atUs != other.atUs ? Long.compare(atUs, other.atUs) : Long.compare(order, other.order);
    }
  }

  private record Export(Shard to, Task task) {}

  final CryptoMeter crypto;

  private final PriorityQueue<Task> agenda = new PriorityQueue<>();
  private final List<Export> exports = new ArrayList<>();
  private final List<Task> imports = new ArrayList<>();
  private final Map<Integer, Core> cores = new HashMap<>();
  private long added;
  private int tasksRun;
  private long nowUs;

  Shard(CurveCache curves) {
    crypto = new CryptoMeter(curves);
  }

  long nowUs() {
    return nowUs;
  }

  /** Where cores take time, {@link Sharding} keeps each machine in one shard. */
  Core core(int machine, Supplier<Core> fresh) {
    return cores.computeIfAbsent(machine, _ -> fresh.get());
  }

  void at(long atUs, Runnable action) {
    add(
        atUs,
        new Task() {
          @Override
          void run() {
            action.run();
          }
        });
  }

  void add(long atUs, Task task) {
    if (atUs < nowUs) {
      throw new IllegalStateException("a task for the past: the lookahead is too long");
    }
    task.atUs = atUs;
    task.order = added++;
    agenda.add(task);
  }

  /** Adds a task to any shard, from this one's thread. */
  void send(Shard to, long atUs, Task task) {
    if (to == this) {
      add(atUs, task);
    } else {
      task.atUs = atUs;
      exports.add(new Export(to, task));
    }
  }

  /** Between windows only, and for the shards in a fixed order. */
  void handOver() {
    exports.forEach(export -> export.to().imports.add(export.task()));
    exports.clear();
  }

  boolean hasWorkBefore(long endUs) {
    return !imports.isEmpty() || (!agenda.isEmpty() && agenda.element().atUs < endUs);
  }

  void runUntil(long endUs) {
    imports.forEach(task -> add(task.atUs, task));
    imports.clear();
    if (hasWorkBefore(endUs)) {
      crypto.run(() -> runTasksBefore(endUs));
    }
    nowUs = endUs;
  }

  /** In the last window in which it had any. */
  int tasksRun() {
    return tasksRun;
  }

  private void runTasksBefore(long endUs) {
    tasksRun = 0;
    while (hasWorkBefore(endUs)) {
      Task task = agenda.remove();
      nowUs = task.atUs;
      task.run();
      tasksRun++;
    }
  }
}
