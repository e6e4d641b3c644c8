package harrow.lab.scenario;

import java.util.OptionalInt;

/** Whom an event strikes. An empty {@code pick} takes every match. */
public sealed interface Target {
  record Sites(Selector sites, OptionalInt pick) implements Target {}

  record Nodes(Selector nodes, OptionalInt pick) implements Target {}

  /** The member of a group that sent the most bytes in the last second. */
  record Busiest(Selector group) implements Target {}

  /** All the nodes of the machines that the matching nodes are on; see {@link Hazards}. */
  record Machines(Selector nodes, OptionalInt pick) implements Target {}
}
