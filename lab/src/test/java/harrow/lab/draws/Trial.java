package harrow.lab.draws;

import harrow.lab.plan.Plan;
import harrow.lab.report.Report;
import harrow.lab.sim.Simulation;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.BiFunction;
import java.util.function.IntFunction;

/**
 * A scenario and what is asked of it. Its runs are numbered from 0, and a run's result depends on
 * the code alone.
 *
 * @param seeds how many runs make up one draw: 1, but for the hunts
 */
public record Trial(String name, int seeds, IntFunction<Draw> run, Optional<OpenBar> openBar) {
  /** A bar that an open bug breaks. Like a test marked so, it is expected to fail. */
  record OpenBar(String bug, Bar bar) {
    boolean isBrokenBy(Draw draw) {
      return draw.figures().getOrDefault(bar.figure().key(), 0.0) > bar.limit();
    }
  }

  static final int CORES =
      Integer.getInteger("harrow.lab.cores", Runtime.getRuntime().availableProcessors());

  /** The threads of one run go in step, so all of them wait whenever one lacks a core. */
  private static final Semaphore FREE_CORES = new Semaphore(CORES, true);

  Trial(String name, IntFunction<Draw> run) {
    this(name, 1, run);
  }

  public Trial(String name, int seeds, IntFunction<Draw> run) {
    this(name, seeds, run, Optional.empty());
  }

  Trial expectedToBreak(String bug, Bar bar) {
    return new Trial(name, seeds, run, Optional.of(new OpenBar(bug, bar)));
  }

  /** The same trial under other luck: its draws from this one on. */
  Trial fromDraw(int first) {
    return new Trial(name, seeds, number -> run.apply(first * seeds + number), openBar);
  }

  /** The function takes a seed, from 1, and a draw. */
  public static Trial overSeeds(String name, int seeds, BiFunction<Integer, Integer, Draw> each) {
    return new Trial(name, seeds, run -> each.apply(1 + run % seeds, run / seeds));
  }

  public static Report simulate(Plan plan, int draw) {
    // The history is the same on any number of threads, and on one the largest take minutes.
    int threads = plan.nodes().size() >= 250 ? Math.min(4, CORES) : 1;
    FREE_CORES.acquireUninterruptibly(threads);
    try {
      return Simulation.run(plan, Draw.rig(draw), threads, (_, _) -> {}).judge().report();
    } finally {
      FREE_CORES.release(threads);
    }
  }

  String describe(int run) {
    return seeds == 1
        ? "draw " + run
        : "run %d (seed %d, draw %d)".formatted(run, 1 + run % seeds, run / seeds);
  }

  @Override
  public String toString() {
    return name;
  }
}
