package harrow.protocol.ordering;

import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.station.Promised;

/**
 * How far a sequencer may go on while no link holds it back for some member, who must fetch it all
 * before the next key (O8). It keeps the pace at which it was just going. All groups were going at
 * theirs together, so the sum fits that member's way, which the sum of their limits need not.
 */
final class Momentum {
  /** A group may get ahead by what its pace and its share of the way would carry in this time. */
  private static final long LEAD_US = Promised.FADE_US;

  private record Mark(long atUs, long carried) {}

  /** The pace is taken since the older of these, which is a second or two ago. */
  private Mark older;

  private Mark newer;

  /** When every member was last being fed, and what the log had carried by then. */
  private long fedUs;

  private long fedWeight;
  private double share;

  Momentum(long nowUs) {
    older = newer = new Mark(nowUs, 0);
    fedUs = nowUs;
  }

  /** Until this view has a pace of its own, it has that of the one before. */
  void follow(Momentum old) {
    older = new Mark(newer.atUs - SECOND, -(long) old.pace());
    share = old.share;
  }

  /** Every member is being fed, by ways of which this group has that many bytes a second. */
  void onFed(long nowUs, long carried, double shareNow) {
    if (nowUs - newer.atUs >= SECOND) {
      older = newer;
      newer = new Mark(nowUs, carried);
    }
    fedUs = nowUs;
    fedWeight = carried;
    share = shareNow;
  }

  /** How much the log may have carried by now. */
  long mostCarried(long nowUs) {
    return fedWeight + (long) ((share * LEAD_US + pace() * (LEAD_US + nowUs - fedUs)) / SECOND);
  }

  private double pace() {
    return (fedWeight - older.carried) * (double) SECOND / Math.max(SECOND, fedUs - older.atUs);
  }
}
