package harrow.protocol.api;

/**
 * A member of a group's view with which this node exchanges records.
 *
 * @param id a number that is new whenever either side may have forgotten the other
 * @param way what its link was like when it became a neighbour
 */
public record Neighbour(long id, String name, Way way) {
  /** The kinds of link, the cheapest first. */
  public enum Way {
    /** It stays within this site. */
    NEAR,
    /** It leaves the site, but its round trip is short and neither uplink is thin. */
    QUICK,
    SLOW,

    /** There is no link, and the members between the two carry their pieces. */
    TUNNEL
  }
}
