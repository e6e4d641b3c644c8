package harrow.lab.network;

import harrow.lab.scenario.Link;
import java.util.OptionalDouble;

/**
 * The limits of one site's uplink. A direction without a rate has no queue.
 *
 * @param kbitS the rate in both directions, unless {@code outKbitS} is given
 * @param queueMs how much traffic waits in each direction before the rest is dropped
 * @param burstBytes how much passes at once after a pause, as through a token bucket
 */
public record Uplink(
    OptionalDouble kbitS, OptionalDouble outKbitS, double queueMs, double burstBytes) {
  static final Uplink UNCAPPED = new Uplink(OptionalDouble.empty(), OptionalDouble.empty(), 250, 0);

  Uplink with(Link.Uplink entry) {
    return new Uplink(
        entry.kbitS().isPresent() ? entry.kbitS() : kbitS,
        entry.outKbitS().isPresent() ? entry.outKbitS() : outKbitS,
        entry.queueMs().orElse(queueMs),
        entry.burstBytes().orElse(burstBytes));
  }

  public OptionalDouble enteringKbitS() {
    return kbitS;
  }

  public OptionalDouble leavingKbitS() {
    return outKbitS.isPresent() ? outKbitS : kbitS;
  }

  OptionalDouble slowerKbitS() {
    return kbitS.isPresent()
        ? OptionalDouble.of(Math.min(kbitS.getAsDouble(), leavingKbitS().orElseThrow()))
        : outKbitS;
  }
}
