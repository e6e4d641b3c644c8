package harrow.protocol.api;

/**
 * A member of a group's view with which this node exchanges records.
 *
 * @param id a number that is new whenever either side may have forgotten the other
 * @param far whether it is beyond this site's uplink
 */
public record Neighbour(long id, String name, boolean far) {}
