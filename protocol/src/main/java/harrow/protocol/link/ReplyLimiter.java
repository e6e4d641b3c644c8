package harrow.protocol.link;

import harrow.protocol.api.Address;
import harrow.protocol.congestion.Budget;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.Promised;
import java.util.LinkedHashMap;

/**
 * Rations the replies to handshakes on an uplink that has shown its limit (S10). Anyone can draw
 * them, and the way in may be far wider than the way out.
 */
final class ReplyLimiter {
  /** Overflow forgets the machine heard from longest ago. */
  private static final int MAX_MACHINES = 64;

  /** Half of what all cookies may take, so that one machine leaves some for the others. */
  private static final int MACHINES_PARTS = 2 * Share.PARTS;

  /** A machine is quiet while it has asked no more than once a second, and this many times more. */
  private static final int QUIET_BURST = 16;

  private final class Asker {
    final Share own = new Share(budget, MACHINES_PARTS);
    private long askedUpUs = Agenda.LONG_AGO;

    /** Unanswered requests count too, or a flood would pass for quiet. */
    boolean asksQuietly(long nowUs) {
      long limitUs = nowUs + QUIET_BURST * Agenda.SECOND;
      boolean quiet = askedUpUs + Agenda.SECOND <= limitUs;
      askedUpUs = Math.min(Math.max(askedUpUs, nowUs) + Agenda.SECOND, limitUs);
      return quiet;
    }
  }

  private final Budget budget;
  private final Share cookies;

  /** What quiet machines may overdraw of that share, since two busy ones can use it up. */
  private final Share advances;

  private final LinkedHashMap<Long, Asker> byMachine = new LinkedHashMap<>();
  private long shedUs = Agenda.LONG_AGO;

  ReplyLimiter(Budget budget) {
    this.budget = budget;
    cookies = new Share(budget);
    advances = new Share(budget, MACHINES_PARTS);
  }

  /** Responses have no share in common, or a flood of replays would keep every dialler out. */
  boolean take(long nowUs, Address to, int bytes, boolean isResponse) {
    // The limit is forgotten once there is no congestion, but the flood would bring that back.
    if (!budget.controller.isLimited() && nowUs - shedUs > Promised.HEAL_US) {
      return true;
    }
    Asker asker = byMachine.computeIfAbsent(to.machine(), _ -> new Asker());
    byMachine.putLast(to.machine(), asker);
    if (byMachine.size() > MAX_MACHINES) {
      byMachine.pollFirstEntry();
    }
    boolean quiet = asker.asksQuietly(nowUs);
    boolean usedUp = !isResponse && nowUs < cookies.openAtUs();
    if (nowUs < asker.own.openAtUs() || (usedUp && (!quiet || nowUs < advances.openAtUs()))) {
      shedUs = nowUs;
      return false;
    }
    asker.own.spend(nowUs, bytes);
    if (!isResponse) {
      cookies.spend(nowUs, bytes);
    }
    if (usedUp) {
      advances.spend(nowUs, bytes);
    }
    return true;
  }
}
