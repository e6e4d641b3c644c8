package harrow.protocol.link;

import harrow.protocol.station.Agenda;
import harrow.protocol.station.Promised;

/** Exponential back-off for the tests of a route, from four in a fade to one in 32 s. */
final class Backoff {
  static final long FIRST_GAP_US = Promised.FADE_US / 4;
  private static final long LAST_GAP_US = FIRST_GAP_US << 8;

  private long dueUs = Agenda.LONG_AGO;
  private long gapUs = FIRST_GAP_US;

  /** Returns whether a try is due. If so it is taken to be made. */
  boolean take(long nowUs) {
    if (nowUs < dueUs) {
      return false;
    }
    if (nowUs - dueUs > LAST_GAP_US) {
      gapUs = FIRST_GAP_US;
    }
    dueUs = nowUs + gapUs;
    gapUs = Math.min(2 * gapUs, LAST_GAP_US);
    return true;
  }

  void reset() {
    dueUs = Agenda.LONG_AGO;
  }
}
