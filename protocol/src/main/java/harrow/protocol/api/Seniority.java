package harrow.protocol.api;

import java.util.Map;
import java.util.Set;

/**
 * Since when devices have belonged to a group, by this machine's {@linkplain Boot uptime} (G15).
 *
 * @param ownUs the time of this device's first view as one that belongs
 * @param companions the devices that have been in each of its views since then
 */
public record Seniority(Map<String, Join> others, long ownUs, Set<String> companions) {
  /** For a device that does not belong, or has had no view yet. */
  public static final long NOT_YET = Long.MAX_VALUE;

  /** For one whose first view was before the machine last started. */
  public static final long LONG_AGO = Long.MIN_VALUE;

  public static final Seniority UNKNOWN = new Seniority(Map.of(), NOT_YET, Set.of());

  /**
   * Another device's present registration.
   *
   * @param knownUs a time by which this node surely knew of it
   * @param sawItArrive whether the device has since come into this node's view from no other
   */
  public record Join(int generation, int serial, long knownUs, boolean sawItArrive) {}
}
