package harrow.protocol.membership;

import static harrow.protocol.station.Agenda.NEVER;

import harrow.protocol.ordering.Pending;
import harrow.protocol.ordering.View;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Roster;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.Promised;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;

/**
 * The outcomes of this member's sends in views that have ended (O6). The receipts of the roll call
 * prove most of them (A4). The rest wait for any entry of this member's to be proved in a later
 * view, since whoever tags that has reached the cut of each view on the way there (A5).
 */
final class Aftermath {
  /** Overflow ends the oldest, with nothing proved. It takes a liar to keep so many open. */
  private static final int MAX_VIEWS = 4;

  /**
   * A view whose sends lack outcomes.
   *
   * @param movers those who have come along ever since, by their places in it
   * @param dissenters those of them who may have had another order of it (A7)
   */
  private record Ended(Roster roster, int me, Pending pending, BitSet movers, BitSet dissenters) {
    void settle(long position) {
      BitSet missing = roster.everyone();
      missing.andNot(movers);
      missing.or(dissenters);
      missing.clear(me);
      pending.settleUpTo(position, Roster.labels(roster.select(missing)));
    }

    void end(boolean proved) {
      if (!proved) {
        movers.clear();
      }
      settle(Long.MAX_VALUE);
      pending.abandonUnordered(proved && !dissenters.intersects(movers));
    }
  }

  private final Agenda agenda;
  private final ArrayDeque<Ended> open = new ArrayDeque<>(1);

  /** Since when the current view has had all that it needs to bring a proof. */
  private long dueSinceUs = NEVER;

  Aftermath(Agenda agenda) {
    this.agenda = agenda;
  }

  /**
   * That view gives way to another, and these members come along.
   *
   * @param proved how far the roll call's receipts show them to have delivered our entries
   * @param agreed whether this member's own history of it is the one in the new view's terms
   */
  void add(View old, BitSet movers, long proved, boolean agreed) {
    heed(old);
    List<Member> stayers = open.isEmpty() ? List.of() : old.roster().select(movers);
    open.forEach(earlier -> earlier.movers.and(earlier.roster.placesOf(stayers)));
    Ended ended =
        new Ended(old.roster(), old.me(), old.pending(), (BitSet) movers.clone(), new BitSet());
    if (proved > 0) {
      ended.settle(proved);
    }
    if (!agreed) {
      ended.dissenters.or(movers);
    }
    open.add(ended);
    dueSinceUs = NEVER;
  }

  /**
   * The next view has been announced. Not until now may a send of a view before the last be {@code
   * unknown}: one that an earlier {@code moved_with} named might deliver it elsewhere.
   */
  void onAnnounced(boolean provedInLast) {
    Ended last = open.removeLast();
    while (!open.isEmpty() && (provedInLast || open.size() >= MAX_VIEWS)) {
      open.remove().end(provedInLast);
    }
    if (last.pending.owesOutcomes()) {
      open.add(last);
    }
  }

  /** A11: takes what the last view's own totals have proved since the install. */
  void pollLast(View last) {
    if (open.peekLast() instanceof Ended ended && ended.pending == last.pending()) {
      long proved = last.stability().provedFor(ended.movers);
      if (proved > 0) {
        while (open.size() > 1) {
          open.remove().end(true);
        }
        ended.settle(proved);
        forgetSettled();
      }
    }
  }

  /** The sends that were sealed anew (V22) may have been all that a view owed. */
  void forgetSettled() {
    open.removeIf(ended -> !ended.pending.owesOutcomes());
  }

  void poll(View current) {
    if (!open.isEmpty() && current.stability().verify() > 0) {
      heed(current);
      endAll(true);
    } else if (!open.isEmpty()) {
      boolean due = current.isSettled() && !current.stability().isLearningKeys();
      dueSinceUs = due ? Math.min(dueSinceUs, agenda.nowUs()) : NEVER;
      if (agenda.due(dueSinceUs + Promised.HEAL_US)) {
        // The proof should have come with the news that all have installed, so it is withheld.
        endAll(false);
      }
    }
    current.setOwesEarlier(!open.isEmpty());
  }

  /** The membership ends in that view, and no more will be learned. */
  void close(View last) {
    poll(last);
    add(last, new BitSet(), 0, true);
    endAll(false);
  }

  private void heed(View later) {
    open.forEach(earlier -> earlier.dissenters.or(earlier.roster.placesOf(later.dissenters())));
  }

  private void endAll(boolean proved) {
    while (!open.isEmpty()) {
      open.remove().end(proved);
    }
  }

  boolean isOver() {
    return open.isEmpty();
  }
}
