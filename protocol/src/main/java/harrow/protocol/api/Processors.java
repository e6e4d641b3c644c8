package harrow.protocol.api;

/**
 * One reading of the processors that a node may run on (L14).
 *
 * @param id is the same at nodes that share them and says nothing else of the machine, or is 0
 * @param first whether no other node of this fleet was running on them when this one started
 * @param cores how many it may keep busy, which under a quota need not be a whole number
 * @param speed of one of them, where a middling core has 1
 * @param busy the share of their time since the last reading that anybody used or that the
 *     machine's host withheld, from 0 to 1
 */
public record Processors(int id, boolean first, double cores, double speed, double busy) {
  /** One middling core, on which nothing else is seen to run. */
  public static final Processors UNKNOWN = new Processors(0, true, 1, 1, 0);
}
