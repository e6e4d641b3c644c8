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
final class Replies {
  /** Overflow forgets the machine heard from longest ago. */
  private static final int MAX_MACHINES = 64;

  /** Half of what all cookies may take, so that one machine leaves some for the others. */
  private static final int MACHINES_PARTS = 2 * Share.PARTS;

  private final Budget budget;
  private final Share cookies;
  private final LinkedHashMap<Long, Share> byMachine = new LinkedHashMap<>();
  private long shedUs = Agenda.LONG_AGO;

  Replies(Budget budget) {
    this.budget = budget;
    cookies = new Share(budget);
  }

  /** Responses have no share in common, or a flood of replays would keep every dialler out. */
  boolean take(long nowUs, Address to, int bytes, boolean isResponse) {
    // The limit is forgotten once there is no congestion, but the flood would bring that back.
    if (!budget.controller.isLimited() && nowUs - shedUs > Promised.HEAL_US) {
      return true;
    }
    Share own = byMachine.computeIfAbsent(to.machine(), _ -> new Share(budget, MACHINES_PARTS));
    byMachine.putLast(to.machine(), own);
    if (byMachine.size() > MAX_MACHINES) {
      byMachine.pollFirstEntry();
    }
    if (nowUs < own.openAtUs() || (!isResponse && nowUs < cookies.openAtUs())) {
      shedUs = nowUs;
      return false;
    }
    own.spend(nowUs, bytes);
    if (!isResponse) {
      cookies.spend(nowUs, bytes);
    }
    return true;
  }
}
