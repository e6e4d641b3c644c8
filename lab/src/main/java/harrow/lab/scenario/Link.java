package harrow.lab.scenario;

import java.util.OptionalDouble;
import java.util.OptionalInt;

/** One {@code [[link]]} entry, or the same keys in a {@code degrade}. */
public sealed interface Link {
  /** Every outage of {@code loss_burst_ms} is shorter, so that nodes must ride it out. */
  double OUTAGE_BOUND_MS = 400;

  record Between(Selector one, Selector other, Quality quality) implements Link {}

  record Within(Selector sites, Quality quality) implements Link {}

  record Uplink(
      Selector sites,
      OptionalDouble kbitS,
      OptionalDouble outKbitS,
      OptionalDouble queueMs,
      OptionalDouble burstBytes)
      implements Link {}

  /** The keys that the entry names. The others keep their earlier values. */
  record Quality(
      OptionalDouble rttMs,
      OptionalDouble jitterMs,
      OptionalDouble lossPercent,
      OptionalDouble duplicatePercent,
      OptionalDouble reorderPercent,
      OptionalDouble lossBurstMs,
      OptionalInt mtu) {}
}
