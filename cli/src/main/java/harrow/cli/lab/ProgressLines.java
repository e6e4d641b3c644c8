package harrow.cli.lab;

import harrow.lab.plan.Plan;
import harrow.lab.sim.Simulation;
import java.util.concurrent.TimeUnit;

/** Says now and then how far a long simulation has come. */
final class ProgressLines implements Simulation.Progress {
  private static final long EVERY_NS = TimeUnit.SECONDS.toNanos(10);

  private final long durationUs;
  private long lastNs = System.nanoTime();

  ProgressLines(Plan plan) {
    durationUs = plan.scenario().durationUs();
  }

  @Override
  public void reached(boolean forming, long elapsedUs) {
    if (System.nanoTime() - lastNs >= EVERY_NS) {
      lastNs = System.nanoTime();
      System.err.println(
          forming
              ? "forming the groups: %.1f s".formatted(elapsedUs / 1e6)
              : "simulated %.1f of %.0f s".formatted(elapsedUs / 1e6, durationUs / 1e6));
    }
  }
}
