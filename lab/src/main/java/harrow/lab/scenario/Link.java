package harrow.lab.scenario;

import java.util.OptionalDouble;

/** One {@code [[link]]} entry, or the same keys in a {@code degrade}. */
public sealed interface Link {
  record Between(Selector one, Selector other, Quality quality) implements Link {}

  record Within(Selector sites, Quality quality) implements Link {}

  record Uplink(Selector sites, double kbitS) implements Link {}

  /** The keys that the entry names. The others keep their earlier values. */
  record Quality(
      OptionalDouble rttMs,
      OptionalDouble jitterMs,
      OptionalDouble lossPercent,
      OptionalDouble duplicatePercent,
      OptionalDouble reorderPercent) {}
}
