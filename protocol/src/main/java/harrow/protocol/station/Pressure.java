package harrow.protocol.station;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;

/**
 * How short of processor time a node is, going by how much of the time it is late for a poll (L14).
 * Much of its work goes by the packet and the poll, so each level makes both rarer.
 */
public final class Pressure {
  public static final int MAX_LEVEL = 3;

  private static final long STEP_US = 15 * MS;

  /** Any system may be this late in waking a process. */
  private static final long USUAL_US = 2 * MS;

  private static final long SPAN_US = 300 * MS;
  private static final int PRESSED_PERCENT = 12;
  private static final int SWAMPED_PERCENT = 50;
  private static final int EASY_PERCENT = 4;
  private static final long EASING_US = 4 * SECOND;

  /** The same for a node that has not been late at all, unless easing has lately proved wrong. */
  private static final long QUICK_EASING_US = 900 * MS;

  private static final long REGRET_US = 30 * SECOND;

  private int level;
  private long spanStartUs;
  private long lateUs;
  private boolean wasPressed;
  private long easySinceUs;
  private long punctualSinceUs;
  private long easedUs = LONG_AGO;
  private long relapsedUs = LONG_AGO;

  Pressure(long nowUs) {
    spanStartUs = nowUs;
  }

  /** How much longer a tick is at that level. */
  public static long restUs(int level) {
    return level * STEP_US;
  }

  /** A poll begins, so much later than it was asked for. */
  void polled(long nowUs, long byUs) {
    lateUs += Math.max(0, byUs - USUAL_US);
    if (nowUs - spanStartUs < SPAN_US) {
      return;
    }
    long percent = 100 * lateUs / (nowUs - spanStartUs);
    boolean pressed = percent >= PRESSED_PERCENT;
    // One span alone may have held a pause, or the work of a view change.
    if (pressed && wasPressed) {
      relapsedUs = nowUs - easedUs < EASING_US ? nowUs : relapsedUs;
      level = Math.min(MAX_LEVEL, level + (percent >= SWAMPED_PERCENT ? 2 : 1));
    }
    easySinceUs = percent >= EASY_PERCENT ? nowUs : easySinceUs;
    punctualSinceUs = percent > 1 || nowUs - relapsedUs < REGRET_US ? nowUs : punctualSinceUs;
    if (level > 0
        && (nowUs - easySinceUs >= EASING_US || nowUs - punctualSinceUs >= QUICK_EASING_US)) {
      easySinceUs = punctualSinceUs = easedUs = nowUs;
      level--;
    }
    wasPressed = pressed;
    spanStartUs = nowUs;
    lateUs = 0;
  }

  public int level() {
    return level;
  }
}
