package harrow.lab.sim;

import harrow.lab.check.Checker;
import harrow.lab.check.Verdict;
import harrow.lab.direct.Director;
import harrow.lab.plan.Plan;
import harrow.lab.record.Recording;
import harrow.lab.report.Measurements;
import java.util.Comparator;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Runs a plan on simulated time, window by window. A seed gives the same history on any number of
 * threads. The run stops early if a node throws.
 */
public final class Simulation {
  private static final long FORMING_CHECK_US = 100_000;

  /** A finished run, not yet judged. */
  public record Run(Recording recording, Measurements measurements) {
    public Verdict judge() {
      return Verdict.of(recording, new Checker(recording).judgeAll(), measurements);
    }
  }

  /** Told after each window how far the run has come. */
  @FunctionalInterface
  public interface Progress {
    void reached(boolean forming, long elapsedUs);
  }

  private final SimStage stage;
  private final Director director;
  private final ForkJoinPool pool;
  private final Progress progress;
  private final long leadUs;
  private long zeroUs;
  private long nowUs;

  private Simulation(Plan plan, Rig rig, ForkJoinPool pool, Progress progress) {
    this.stage = new SimStage(plan, rig);
    this.director = stage.director;
    this.leadUs = plan.scenario().hazards().leadUs();
    this.pool = pool;
    this.progress = progress;
  }

  /** On the calling thread alone. */
  public static Run run(Plan plan, Rig rig) {
    return run(plan, rig, 1, (_, _) -> {});
  }

  public static Run run(Plan plan, Rig rig, int threads, Progress progress) {
    try (ForkJoinPool pool = new ForkJoinPool(threads)) {
      Simulation simulation = new Simulation(plan, rig, pool, progress);
      try {
        return threads == 1 ? simulation.run() : pool.submit(() -> simulation.run()).join();
      } finally {
        simulation.stage.shards.forEach(shard -> shard.disks.forEach(StoreDisk::erase));
      }
    }
  }

  private Run run() {
    if (form()) {
      play();
    }
    long endUs = nowUs;
    Measurements measured = stage.measured();
    if (director.hasOverdueSend(endUs)) {
      settle();
    }
    Recording recording = director.finish(endUs);
    return new Run(recording.withFreezes(Machine.longStalls(recording.plan(), nowUs)), measured);
  }

  /**
   * Runs on while outcomes keep coming, to tell a send that is late from one that is never
   * answered.
   */
  private void settle() {
    director.callTime();
    long fellUs = nowUs;
    int open = director.openSends();
    while (open > 0 && nowUs < fellUs + Director.SETTLING_US && !stage.failed()) {
      window(nowUs + stage.lookaheadUs);
      int before = open;
      open = director.openSends();
      fellUs = open < before ? nowUs : fellUs;
      progress.reached(false, nowUs - zeroUs);
    }
  }

  private boolean form() {
    stage.startAll();
    while (nowUs < Director.FORMING_US && !stage.failed()) {
      for (long checkUs = nowUs + FORMING_CHECK_US; nowUs < checkUs; ) {
        window(Math.min(checkUs, nowUs + stage.lookaheadUs));
      }
      progress.reached(true, nowUs);
      if (nowUs >= leadUs && director.unformed().isEmpty()) {
        return !stage.failed();
      }
    }
    return false;
  }

  private void play() {
    zeroUs = nowUs;
    director.begin(zeroUs);
    while (!director.over(nowUs) && !stage.failed()) {
      director.advance(nowUs);
      long endUs = Math.min(nowUs + stage.lookaheadUs, director.nextStepUs());
      director.arrivals(endUs, stage::offer);
      window(endUs);
      progress.reached(false, nowUs - zeroUs);
    }
  }

  private void window(long endUs) {
    if (pool.getParallelism() > 1) {
      // The longest go first, so that all threads finish at about the same time.
      Queue<Shard> busy =
          stage.shards.stream()
              .filter(shard -> shard.hasWorkBefore(endUs))
              .sorted(Comparator.comparingInt(Shard::tasksRun).reversed())
              .collect(Collectors.toCollection(ConcurrentLinkedQueue::new));
      Runnable work =
          () -> {
            while (busy.poll() instanceof Shard shard) {
              shard.runUntil(endUs);
            }
          };
      int threads = Math.min(pool.getParallelism(), busy.size());
      ForkJoinTask.invokeAll(
          Stream.generate(() -> ForkJoinTask.adapt(work)).limit(threads).toList());
    }
    // After the threads, this only moves the idle shards' clocks.
    stage.shards.forEach(shard -> shard.runUntil(endUs));
    stage.shards.forEach(Shard::handOver);
    nowUs = endUs;
  }
}
