package harrow.lab.direct;

/** A message of the traffic, due to be sent by this node. */
public record Arrival(long dueUs, int node, int group, int bytes) {}
