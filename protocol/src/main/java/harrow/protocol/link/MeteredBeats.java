package harrow.protocol.link;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;

/** How seldom an idle link beats where each byte is paid for (M1, M2). */
final class MeteredBeats {
  /** It is in use for only so long after its last message or roll call. */
  static final long IN_USE_US = 3 * SECOND;

  /** Both ways together, that is 6 MB a day, or 9 through a relay. */
  private static final long IDLE_US = 1792 * MS;

  /**
   * Shorter than the longest hold that a header can state, so that a beat still measures the path.
   */
  private static final long DORMANT_US = 230 * SECOND;

  private MeteredBeats() {}

  /** For a link that would otherwise beat at that interval. */
  static long idleUs(long unmeteredUs, boolean vouchedFor) {
    return vouchedFor ? DORMANT_US : Math.max(unmeteredUs, IDLE_US);
  }
}
