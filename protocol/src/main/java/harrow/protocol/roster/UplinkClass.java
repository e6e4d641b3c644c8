package harrow.protocol.roster;

import harrow.protocol.station.Promised;

/**
 * Roughly what a site's uplink carries, the best first. It leads a member's {@link Rank} (T1). The
 * classes are a factor of four apart, so that uplinks which are much alike share the roots.
 */
public enum UplinkClass {
  /** From 4 Mbit/s. A site is also here until its uplink is known to carry less. */
  AMPLE(64),
  /** From 1 Mbit/s. */
  MODEST(16),
  /** From 256 kbit/s. */
  THIN(4),
  THINNEST(0);

  private final int leastRate;

  UplinkClass(int timesTheLeastPromised) {
    leastRate = timesTheLeastPromised * Promised.LEAST_UPLINK_RATE;
  }

  public static UplinkClass of(double bytesPerSecond) {
    for (UplinkClass each : values()) {
      if (bytesPerSecond >= each.leastRate) {
        return each;
      }
    }
    return THINNEST;
  }

  /** Two bits, for a rank and for the wire. */
  @SuppressWarnings("EnumOrdinal")
  int code() {
    return ordinal();
  }
}
