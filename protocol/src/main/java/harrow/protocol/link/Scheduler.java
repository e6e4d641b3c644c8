package harrow.protocol.link;

import harrow.protocol.api.Counter;
import harrow.protocol.api.Counters;
import harrow.protocol.api.Effects;
import harrow.protocol.congestion.Budget;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.Promised;
import harrow.protocol.station.Station;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * Shares the uplink's budget among the far links: by strict priority between the kinds of {@link
 * Sender.Need}, and a packet each in turn within one. Near links cost it nothing, and bystanders
 * have a share apart (L15).
 */
final class Scheduler {
  /**
   * L20: one poll sends messages for no longer than this. A parent that sent all it had would come
   * back to ever more, and meanwhile answer neither a probe nor a roll call.
   */
  private static final long SLICE_US = 3 * Agenda.TICK_US;

  /** The slice begins after so many packets, so that most polls never read the clock for it. */
  private static final int UNTIMED_PACKETS = 32;

  /** So many in a row to one peer cost the network little more than one does. */
  private static final int TURN_PACKETS = 16;

  private final Agenda agenda;
  private final Effects effects;
  private final Counters counters;
  private final Uplink uplink;
  private final Budget budget;
  private final List<Link> waiting = new ArrayList<>();
  private final List<Link> bystanders = new ArrayList<>();
  private final Queue<Link> preempted = new ArrayDeque<>();
  private long turns;

  Scheduler(Station station, Uplink uplink) {
    agenda = station.agenda;
    effects = station.effects;
    counters = station.counters;
    this.uplink = uplink;
    budget = uplink.budget;
  }

  /**
   * Sends what those links have, as far as the budget goes.
   *
   * @param all whether they include all the active far links, and so can be counted
   */
  void send(List<Link> due, boolean all) {
    int busy = 0;
    int silent = 0;
    int untimed = UNTIMED_PACKETS;
    for (int i = 0; i < due.size(); i++) {
      Link link = due.get(i);
      agenda.beginTurn();
      link.poller.prepare();
      if (link.drawsOnBudget()) {
        busy += agenda.nowUs() - link.lastPacketUs() < Promised.FADE_US ? 1 : 0;
        silent += link.poller.isOverdue() ? 1 : 0;
      }
      untimed -= serve(link, untimed);
      link.askedUs = agenda.turnDueUs();
    }
    if (!preempted.isEmpty()) {
      serveInTurns();
    }
    if (all) {
      uplink.count(busy, silent);
    } else if (silent > 0) {
      uplink.onSilence();
    }
    while (!waiting.isEmpty() && budget.allowsBurst()) {
      serveOneOf(waiting);
    }
    while (!bystanders.isEmpty() && agenda.due(uplink.bystanders.openAtUs())) {
      long before = counters.get(Counter.BYTES_SENT);
      serveOneOf(bystanders);
      uplink.bystanders.spend(
          agenda.nowUs(), counters.get(Counter.BYTES_SENT) - before + Budget.HEADER_BYTES);
    }
    long queuedBytes = 0;
    for (int i = 0; i < waiting.size(); i++) {
      queuedBytes += waiting.get(i).waitingBytes();
    }
    budget.setQueued(queuedBytes);
    if (!waiting.isEmpty()) {
      agenda.wakeAt(budget.onRefused(agenda.nowUs()));
    }
  }

  /** Sends what needs no budget, but messages only within so many packets. Returns how many. */
  private int serve(Link link, int packets) {
    int sent = 0;
    for (Sender.Need need; (need = link.poller.need()) != Sender.Need.NOTHING; sent++) {
      if (link.isFar() && (budget.controller.isLimited() || startsSlowly(link))) {
        (link.isBystander() ? bystanders : waiting).add(link);
        break;
      } else if (sent >= packets && need.compareTo(Sender.Need.MESSAGES) >= 0) {
        preempted.add(link);
        break;
      }
      link.poller.sendNext();
    }
    return sent;
  }

  /**
   * A backlog goes to all children at one pace, so that each passes it on while more comes. Sent to
   * one after another, it would take its whole time again on every level of the tree.
   */
  private void serveInTurns() {
    long endUs = effects.lagUs(agenda.nowUs()) + SLICE_US;
    while (!preempted.isEmpty() && effects.lagUs(agenda.nowUs()) <= endUs) {
      Link link = preempted.remove();
      agenda.beginTurn();
      serve(link, TURN_PACKETS);
      link.askedUs = Math.min(link.askedUs, agenda.turnDueUs());
    }
    if (!preempted.isEmpty()) {
      agenda.due(agenda.nowUs() + 1);
    }
  }

  /** The links that still wait for the budget or for time are the first in the next poll. */
  void keepRefusedIn(ActiveLinks active) {
    if (!waiting.isEmpty() || !bystanders.isEmpty() || !preempted.isEmpty()) {
      preempted.forEach(active::touch);
      preempted.clear();
      waiting.forEach(active::touch);
      bystanders.forEach(active::touch);
      waiting.clear();
      bystanders.clear();
    }
  }

  /** L11. Just after a roll call, what has a deadline to meet does not. */
  private boolean startsSlowly(Link link) {
    return budget.hasBurst()
        && link.drawsOnBudget()
        && link.poller.need() == Sender.Need.MESSAGES
        && (uplink.isCalm(agenda.nowUs()) || !link.isHurried());
  }

  private void serveOneOf(List<Link> links) {
    Link next = mostPressing(links);
    next.turn = ++turns;
    agenda.beginTurn();
    next.poller.sendNext();
    if (next.poller.need() == Sender.Need.NOTHING) {
      links.remove(next);
    }
    next.askedUs = agenda.turnDueUs();
  }

  private static Link mostPressing(List<Link> waiting) {
    Link best = waiting.getFirst();
    Sender.Need bestNeed = best.poller.need();
    for (Link link : waiting) {
      Sender.Need need = link.poller.need();
      if (need.compareTo(bestNeed) < 0 || (need == bestNeed && link.turn < best.turn)) {
        best = link;
        bestNeed = need;
      }
    }
    return best;
  }
}
