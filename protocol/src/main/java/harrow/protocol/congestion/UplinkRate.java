package harrow.protocol.congestion;

import harrow.protocol.station.Promised;

/** What a site's uplink is believed to carry outwards, and why (L11). */
public record UplinkRate(double bytesPerSecond, Source source) {
  /** With no evidence, an uplink is taken to be the thinnest that the promises cover. */
  public static final UplinkRate UNKNOWN =
      new UplinkRate(Promised.LEAST_UPLINK_RATE, Source.UNKNOWN);

  /**
   * The least that a rented server has, 100 Mbit/s. A relay sends too little itself to measure it.
   */
  public static final UplinkRate OF_A_RELAY = declared(12_500_000);

  private static final int AMPLE_RATE = 250_000;

  public enum Source {
    UNKNOWN,
    /** An earlier run of this node measured it. */
    REMEMBERED,
    /** The operator gave it. */
    DECLARED,
    /** The uplink has carried this much. Unless it has been congested, it may carry more. */
    MEASURED
  }

  public static UplinkRate declared(double bytesPerSecond) {
    return new UplinkRate(bytesPerSecond, Source.DECLARED);
  }

  /** Whether it carries 2 Mbit/s, beside which the protocol's own packets hardly count. */
  public boolean isAmple() {
    return bytesPerSecond >= AMPLE_RATE;
  }

  /** The same of a known rate, which is half of what an uplink has been measured at (L18). */
  public static boolean isAmple(double knownRate) {
    return 2 * knownRate >= AMPLE_RATE;
  }

  public boolean isKnown() {
    return source != Source.UNKNOWN;
  }
}
