package harrow.lab.hunt;

import harrow.lab.plan.Plan;

/** The hunt's random scenarios, for tests that judge them in other ways. */
public final class Inventions {
  private Inventions() {}

  public static Plan plan(long seed) {
    return new Inventor(seed).invent().plan();
  }
}
