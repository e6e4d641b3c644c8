package harrow.lab.network;

import harrow.lab.plan.Plan;
import harrow.lab.scenario.Link;
import java.util.SplittableRandom;

/**
 * Decides which packets a link loses: each on its own, or in outages if it has {@code
 * loss_burst_ms}. Outages are a function of the seed, the path and the time alone, so the threads
 * and machines that carry one path agree on them without sharing any state.
 */
public final class Losses {
  private final long seed;

  public Losses(Plan plan) {
    seed = plan.dice().stream("outages", 0).nextLong();
  }

  /** Whether a packet that enters the link at this time is lost. */
  public boolean loses(
      Conditions link, Plan.Node from, Plan.Node to, long atUs, SplittableRandom random) {
    if (link.lossPercent() == 0) {
      return false;
    }
    if (link.lossBurstMs() == 0) {
      return random.nextDouble(100) < link.lossPercent();
    }
    long path =
        from.site() == to.site()
            ? ~((long) from.index() << 32 | to.index())
            : (long) from.site() << 32 | to.site();
    return isOut(link, new SplittableRandom(seed + path), atUs / 1000.0);
  }

  /**
   * Time is cut into periods, each with one outage somewhere in it. Its length follows a Beta(1, b)
   * distribution, which is nearly exponential but has both a bound and an exact mean.
   */
  private static boolean isOut(Conditions link, SplittableRandom ofPath, double atMs) {
    double meanMs = link.lossBurstMs();
    double periodMs = meanMs * (100 / link.lossPercent());
    double periods = atMs / periodMs + ofPath.nextDouble();
    double period = Math.floor(periods);
    SplittableRandom ofPeriod = new SplittableRandom(ofPath.nextLong() + (long) period);
    double boundMs = Math.min(Link.OUTAGE_BOUND_MS, periodMs);
    double lengthMs =
        boundMs * (1 - StrictMath.pow(ofPeriod.nextDouble(), meanMs / (boundMs - meanMs)));
    double sinceStartMs =
        (periods - period) * periodMs - ofPeriod.nextDouble() * (periodMs - lengthMs);
    return sinceStartMs >= 0 && sinceStartMs < lengthMs;
  }
}
