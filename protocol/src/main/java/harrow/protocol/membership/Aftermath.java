package harrow.protocol.membership;

import static harrow.protocol.station.Agenda.NEVER;

import harrow.protocol.frame.Proof;
import harrow.protocol.ordering.Pending;
import harrow.protocol.ordering.View;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Roster;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.Promised;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The outcomes of this member's sends in a view that has ended (O6). Up to the floor, the answers
 * to the roll call were acknowledgements. Beyond it a member's acknowledgement is that it has
 * installed the next view, which is learned a little later. If that view lists outsiders, nothing
 * that is said in it shows who has, and only proofs do (V17).
 */
final class Aftermath {
  private final int me;

  /** Empty once every send has its outcome, so that it can go too (O9). */
  private Roster roster;

  /** Null once every send has its outcome, so that the view's log can go. */
  private @Nullable Pending pending;

  /** Those who came along, by their places in the view that has ended. */
  private BitSet movers = new BitSet();

  /** Null unless proofs are needed. Then the list holds the sum of those known here. */
  private @Nullable Testimony installs;

  private List<Proof> proved = List.of();
  private long settledUs = NEVER;

  Aftermath(View ended) {
    roster = ended.roster();
    pending = ended.pending();
    me = ended.me();
  }

  /** The members at these places had delivered that many when they answered. */
  void onAnswers(BitSet places, long floor) {
    movers = places;
    settle(floor, places);
  }

  List<Member> movers() {
    return roster.select(movers);
  }

  /** From now on this member proves that it has reached the cut, and wants the others' proofs. */
  void demand(Testimony testimony, long cut) {
    installs = testimony;
    proved = List.of(testimony.by(me, cut, new BitSet()));
  }

  List<Proof> proved() {
    return proved;
  }

  List<Proof> condense(List<Proof> proofs) {
    return installs == null ? proofs : installs.condense(proofs);
  }

  /** Every member has installed the next view, as its root says. */
  void onSettled(Agenda agenda) {
    settledUs = Math.min(settledUs, agenda.nowUs());
    if (!isOver() && installs == null) {
      end(movers);
    } else if (!isOver() && agenda.due(settledUs + Promised.HEAL_US)) {
      // The proofs should have come with that news, so somebody is withholding them.
      end(List.of(), List.of());
    }
  }

  /** The root's proofs, of which some may be on our subject. */
  void onProved(List<Proof> proofs) {
    if (installs != null && Proof.anyIsAbout(proofs, installs.subject())) {
      end(List.of(), proofs);
    }
  }

  /**
   * No more will be learned.
   *
   * @param installers those who have installed the next view, on the word of its members
   */
  void end(List<Member> installers, List<Proof> proofs) {
    if (installs == null) {
      BitSet witnesses = roster.placesOf(installers);
      witnesses.and(movers);
      end(witnesses);
    } else {
      List<Proof> all = new ArrayList<>(proved);
      all.addAll(proofs);
      Testimony.Statement sum = installs.sum(all);
      proved = List.of(installs.prove(sum));
      end(sum.places());
    }
  }

  private void end(BitSet witnesses) {
    settle(Long.MAX_VALUE, witnesses);
    if (pending != null) {
      // Not sooner: one that `moved_with` names might miss its install, and deliver these
      // elsewhere.
      pending.abandonUnordered();
    }
    pending = null;
    roster = Roster.EMPTY;
  }

  boolean isOver() {
    return pending == null;
  }

  /** The members at these places, and we ourselves, have delivered up to that position. */
  private void settle(long position, BitSet witnesses) {
    if (pending != null && !pending.isEmpty()) {
      BitSet missing = roster.everyone();
      missing.andNot(witnesses);
      missing.clear(me);
      pending.settleUpTo(position, Roster.labels(roster.select(missing)));
    }
  }
}
