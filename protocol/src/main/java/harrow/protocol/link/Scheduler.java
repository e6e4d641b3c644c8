package harrow.protocol.link;

import harrow.protocol.congestion.Budget;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.Promised;
import java.util.ArrayList;
import java.util.List;

/**
 * Shares the uplink's budget among the far links: by strict priority between the kinds of {@link
 * Sender.Need}, and a packet each in turn within one. Near links cost it nothing.
 */
final class Scheduler {
  private final Agenda agenda;
  private final Uplink uplink;
  private final Budget budget;
  private final List<Link> waiting = new ArrayList<>();
  private long turns;

  Scheduler(Agenda agenda, Uplink uplink) {
    this.agenda = agenda;
    this.uplink = uplink;
    budget = uplink.budget;
  }

  void send(List<Link> active) {
    int busy = 0;
    int silent = 0;
    for (Link link : active) {
      link.prepare();
      if (link.isFar()) {
        busy += agenda.nowUs() - link.lastPacketUs() < Promised.FADE_US ? 1 : 0;
        silent += link.isOverdue() ? 1 : 0;
      }
      while (link.need() != Sender.Need.NOTHING) {
        if (link.isFar() && budget.controller.isLimited()) {
          waiting.add(link);
          break;
        }
        link.sendNext();
      }
    }
    uplink.count(busy, silent);
    while (!waiting.isEmpty() && budget.allows()) {
      Link next = mostPressing();
      next.turn = ++turns;
      next.sendNext();
      if (next.need() == Sender.Need.NOTHING) {
        waiting.remove(next);
      }
    }
    long queuedBytes = 0;
    for (Link link : waiting) {
      queuedBytes += link.waitingBytes();
    }
    budget.setQueued(queuedBytes);
    if (!waiting.isEmpty()) {
      agenda.wakeAt(budget.onRefused(agenda.nowUs()));
    }
    waiting.clear();
  }

  private Link mostPressing() {
    Link best = waiting.getFirst();
    Sender.Need bestNeed = best.need();
    for (Link link : waiting) {
      Sender.Need need = link.need();
      if (need.compareTo(bestNeed) < 0 || (need == bestNeed && link.turn < best.turn)) {
        best = link;
        bestNeed = need;
      }
    }
    return best;
  }
}
