package harrow.protocol.link;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.NEVER;

import harrow.protocol.station.Level;
import harrow.protocol.station.Promised;

/**
 * How many bytes of messages may be in flight to a starved peer (L20). It reads its socket in
 * order, so they keep its roll calls waiting, and it is at first sent only a few packets a cycle.
 *
 * <p>But a cycle may be long because the peer waits for its processor, however little it is sent.
 * Less would then only waste its turns. So the window grows for as long as the peer answers soon
 * enough, as in slow start, and is halved when it does not.
 */
final class StarvedWindow {
  /** A call and an install can each wait this long, and leave a split the time for its verdict. */
  private static final long BEARABLE_US = 2 * Promised.FADE_US;

  private int earnedBytes;
  private long firstUs = NEVER;
  private boolean isWarm;
  private long halvedUs = LONG_AGO;

  int bytes(Level level) {
    return level.windowBytes() + (level.isStarved() ? earnedBytes : 0);
  }

  /**
   * A node that has just started needs its time for joining its groups, so it must answer twice as
   * soon. That is over once it has had time to spare, or the time of a heal.
   */
  void onHeader(long nowUs, Level level) {
    firstUs = Math.min(firstUs, nowUs);
    isWarm |= nowUs - firstUs > (level == Level.IDLE ? Promised.SPLIT_US / 2 : Promised.HEAL_US);
  }

  /**
   * A peer at that level has acknowledged some of the messages that were in flight.
   *
   * @param lateUs how much longer its answer took than the path does
   */
  void onReceipt(long nowUs, Level level, int inFlightBytes, int arrivedBytes, long lateUs) {
    if (lateUs > BEARABLE_US) {
      if (nowUs - halvedUs > lateUs) {
        earnedBytes /= 2;
        halvedUs = nowUs;
      }
    } else if ((isWarm || lateUs < BEARABLE_US / 2) && inFlightBytes > bytes(level) / 2) {
      earnedBytes += arrivedBytes;
    }
  }
}
