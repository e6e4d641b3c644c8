package harrow.protocol.roster;

/**
 * Roughly what a site's uplink carries, the best first. It leads a member's {@link Rank} (T1). The
 * classes are a factor of four apart, so that uplinks which are much alike share the roots.
 */
public enum UplinkClass {
  /** A root that has found its own uplink thin has asked this site to take over. */
  NOMINATED(4000),
  /** A site is also here until its uplink is known to carry less. */
  AMPLE(4000),
  MODEST(1000),
  THIN(250),
  THINNEST(0);

  private final int leastRate;

  UplinkClass(int leastKbitS) {
    leastRate = leastKbitS * 1000 / Byte.SIZE;
  }

  public static UplinkClass of(double bytesPerSecond) {
    for (UplinkClass each : values()) {
      if (each != NOMINATED && bytesPerSecond >= each.leastRate) {
        return each;
      }
    }
    return THINNEST;
  }

  /** The bytes a second to reckon with. An ample uplink has no known limit. */
  public double rate() {
    return compareTo(AMPLE) <= 0 ? Double.POSITIVE_INFINITY : leastRate;
  }

  /** Three bits, for a rank and for the wire. */
  @SuppressWarnings("EnumOrdinal")
  int code() {
    return ordinal();
  }
}
