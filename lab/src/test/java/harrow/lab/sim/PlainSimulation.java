package harrow.lab.sim;

import harrow.lab.attacker.Transcript;
import harrow.lab.plan.Plan;
import harrow.lab.planted.Variant;
import harrow.lab.record.Recording;

/**
 * The simulator as it ships, inside a {@link Variant}'s class loader. It leaves the transcript
 * empty.
 */
public final class PlainSimulation implements Variant.Simulator {
  @Override
  public Recording run(Plan plan, Transcript transcript) {
    return Simulation.run(plan, Rig.ENGINE).recording();
  }
}
