package harrow.lab.hunt;

import harrow.lab.sim.Rig;
import harrow.lab.sim.Simulation;
import java.util.Optional;

/** Looks for broken promises in random scenarios. Any number of threads may share one. */
public final class Hunt {
  private final Rig rig;
  private final boolean roaming;

  public Hunt(Rig rig) {
    this(rig, false);
  }

  /** With roaming, the scenarios also have NATs, new addresses and moves. */
  public Hunt(Rig rig, boolean roaming) {
    this.roaming = roaming;
    this.rig = rig;
  }

  /** Runs a seed's scenario, and then again with a fault aimed into one of its view changes. */
  public Optional<Failure> trySeed(long seed) {
    Inventor inventor = new Inventor(seed, roaming);
    Draft draft = inventor.invent();
    Simulation.Run run = Simulation.run(draft.plan(), rig);
    return Failure.in(draft, run.judge().report())
        .or(() -> inventor.aim(draft, run.recording()).flatMap(this::trial));
  }

  public Failure shrink(Failure failure) {
    return Shrinker.shrink(
        failure, draft -> Roaming.isFair(draft.plan()) ? trial(draft) : Optional.empty());
  }

  private Optional<Failure> trial(Draft draft) {
    return Failure.in(draft, Simulation.run(draft.plan(), rig).judge().report());
  }
}
