package harrow.lab.direct;

import harrow.lab.scenario.Handling;

/** A message of the traffic, due to be sent by this node. */
public record Arrival(long dueUs, int node, int group, int bytes, Handling handling) {}
