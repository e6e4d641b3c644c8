package harrow.protocol.membership;

import static harrow.protocol.station.Agenda.SECOND;
import static harrow.protocol.wire.MalformedException.require;

import harrow.protocol.api.Counter;
import harrow.protocol.api.Event;
import harrow.protocol.api.Status;
import harrow.protocol.frame.Receipts;
import harrow.protocol.frame.RollCallFrame.Holding;
import harrow.protocol.frame.RollCallFrame.Origin;
import harrow.protocol.frame.SignedLeave;
import harrow.protocol.frame.TreeFrame.Place;
import harrow.protocol.keytree.ViewKey;
import harrow.protocol.keytree.Witness;
import harrow.protocol.ordering.Outbox;
import harrow.protocol.ordering.View;
import harrow.protocol.overlay.Tree;
import harrow.protocol.register.LastMembership;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Roster;
import harrow.protocol.station.Station;
import harrow.protocol.wire.MalformedException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** The succession of one member's views: the one installed, and how it gives way to the next. */
final class Views {
  private static final long KEY_LIFE_US = 3600 * SECOND;
  private static final long WIDEST_LIFE_US = 3600 * SECOND;

  /**
   * A view was installed.
   *
   * @param departed the members of the old view that the terms, or this member, know to have left
   */
  record Succession(@Nullable View old, View next, BitSet departed) {
    boolean hasNewcomers() {
      return old == null || hasOutsiders(next.roster(), old);
    }
  }

  /** Says who is missing from a view that is being installed. */
  interface Absences {
    /** The members are those who come, and those who go, without a gap. */
    Status.Absence missingFrom(View next, List<Member> joiners, List<Member> left);
  }

  private final View.Context context;
  private final Station station;
  private final String group;
  private @Nullable View current;
  private @Nullable View previous;

  private @Nullable Closing closing;

  /** Of the view before the current one (K9). */
  private @Nullable Witness retired;

  /** The view before, if its sequencer has said that it numbered nothing beyond the cut. */
  private @Nullable View unnumbered;

  private boolean open;
  private boolean throttled;
  private BitSet departed = new BitSet();
  private final SignedLeaves leaves;
  private final Aftermath aftermath;

  /** The roster from before a split, which the other side is likely to hold too (V8). */
  private Roster widest = Roster.EMPTY;

  private long widestUs;

  /** Where the members come from, of the view that was last created. */
  private List<Origin> origins = List.of();

  /** Whether its terms close the view that its sequencer comes from (V22). */
  private boolean closes;

  private final LastMembership before;
  private final Absences absences;
  private final Outbox outbox;

  Views(View.Context context, LastMembership before, Absences absences, Outbox outbox) {
    this.outbox = outbox;
    this.context = context;
    this.before = before;
    this.absences = absences;
    before.onJoin();
    station = context.station();
    group = context.group();
    leaves = new SignedLeaves(station, group);
    aftermath = new Aftermath(station.agenda);
  }

  /** A view that is not installed yet. */
  View create(Terms terms, Member me, ViewKey key, long answeredUs) {
    origins = terms.origins();
    closes = terms.closed();
    return new View(
        context,
        terms.roster(),
        terms.roster().indexOf(me),
        terms.sequencer(),
        terms.marked(),
        key,
        answeredUs);
  }

  /** The view before the current one, while a member may still be short of its cut (V7). */
  @Nullable View previous() {
    return previous;
  }

  /**
   * The next view has been decided, and those come along. The edge is the one that its install came
   * by. Without slack, the proof in the next view is cheaper.
   */
  void onDecided(List<Member> movers, Tree.@Nullable Edge up) {
    closing =
        current != null && current.stability().hasSlack()
            ? new Closing(station.agenda, current, current.roster().placesOf(movers), up)
            : null;
  }

  @Nullable Closing closing() {
    return closing;
  }

  @Nullable View current() {
    return current;
  }

  /** The view that can be sent in, if any. */
  @Nullable View open() {
    return open ? current : null;
  }

  long id() {
    return current == null ? 0 : current.id();
  }

  /** Holds all sends from now until the next view. */
  void end() {
    if (current != null) {
      current.end();
    }
    if (open) {
      open = false;
      station.effects.emit(new Event.Rekeying(group));
    }
  }

  /** K7: the root renews a view long before this, unless the machines have been suspended. */
  void endIfTooOld() {
    if (open() instanceof View view && view.ageUs() >= KEY_LIFE_US) {
      end();
    }
  }

  /** Members of the current view that have left. The set is shared, and never changed. */
  BitSet departed() {
    return departed;
  }

  /** Whether that way leads through one of them, so that whoever offers it has yet to hear. */
  boolean hasLeaverOn(Place way) {
    return current != null
        && current.roster().select(departed).stream()
            .anyMatch(leaver -> way.depthOf(leaver.rank()) >= 0);
  }

  List<SignedLeave> signedLeaves() {
    return leaves.heard();
  }

  void noteSigned(List<SignedLeave> signed) {
    leaves.note(signed, current == null ? Roster.EMPTY : current.roster());
  }

  /** Leaves of this member's view go on in its own holding, where true ones have the first call. */
  Holding takeLeavesFrom(Holding childs) {
    if (current == null || childs.view() != current.id() || childs.leaves().isEmpty()) {
      return childs;
    }
    noteSigned(childs.leaves());
    return childs.withLeaves(List.of());
  }

  void noteDeparted(BitSet leavers) {
    if (current != null && !leavers.isEmpty()) {
      departed = (BitSet) departed.clone();
      departed.or(leavers.get(0, current.roster().size()));
      end();
    }
  }

  /** V3: stops delivering, and says how far we got. */
  Holding pause() {
    if (current != null) {
      current.pause();
    }
    return holding();
  }

  Holding holding() {
    if (current == null) {
      return before.holding();
    }
    return new Holding(
        current.id(),
        current.delivered(),
        current.delivered(),
        departed,
        current.stability().digest(),
        leaves.heard());
  }

  /** What this member's subtree adds to its answer, once it has paused. */
  Evidence evidenceWith(List<RollCall.Branch> branches) {
    List<Receipts> receipts = new ArrayList<>();
    View view = current;
    if (view != null) {
      receipts.add(view.receipts());
    }
    for (RollCall.Branch branch : branches) {
      for (Receipts part : branch.evidence().receipts()) {
        receipts.add(
            view == null
                ? part
                : view.stability().complete(branch.link(), part, receipts.getFirst()));
      }
    }
    return new Evidence(Receipts.sum(receipts));
  }

  private static boolean hasOutsiders(Roster next, View old) {
    return old.roster().placesOf(next.members()).cardinality() < next.size();
  }

  /** Our own origin among a view's terms. Throws unless it agrees with what we answered. */
  Origin originIn(Terms terms, Member me) {
    Holding answered = holding();
    Origin mine = null;
    for (Origin origin : terms.origins()) {
      if (origin.holding().view() == answered.view()) {
        require(mine == null, "two cuts for one view");
        mine = origin;
      }
    }
    if (mine == null
        || !mine.movers().get(terms.roster().indexOf(me))
        || mine.holding().floor() > answered.floor()
        || mine.holding().cut() < answered.cut()) {
      throw new MalformedException("the cut belies our answer");
    }
    if (current != null) {
      List<Member> movers = terms.roster().select(mine.movers());
      require(
          current.roster().placesOf(movers).cardinality() == movers.size(),
          "a mover was not in the view");
    }
    return mine;
  }

  /** V9: moves on. All up to the cut must have been delivered. */
  Succession install(Phase.Flushing decided) {
    View next = decided.view();
    Origin origin = decided.origin();
    Evidence evidence = decided.evidence();
    end();
    View old = current;
    Member me = next.roster().get(next.me());
    List<Member> movers = old == null ? List.of(me) : next.roster().select(origin.movers());

    BitSet moved = old == null ? new BitSet() : old.roster().placesOf(movers);
    boolean provedInOld = old != null && settle(old, moved, origin.holding(), evidence.receipts());
    if (old != null) {
      old.spreadNoFurtherThan(origin.holding().cut());
      old.retire();
      next.follow(old);
    }
    if (decided.early()) {
      station.counters.count(Counter.VIEWS_PREPARED);
    }
    unnumbered =
        old != null
                && closes
                && origin.movers().get(next.sequencer())
                && sequencerOf(old).equals(sequencerOf(next))
                && old.stability().digest().equals(origin.holding().history())
            ? old
            : null;
    if (old != null && unnumbered == null) {
      outbox.takeBack(old);
    }
    BitSet leavers = (BitSet) departed.clone();
    leavers.or(origin.holding().departed());
    noteSigned(origin.holding().leaves());
    List<Member> left = old == null ? List.of() : leaves.goneForGood(old);
    List<Member> joiners = joinersOf(next);
    leaves.onInstalled(next.id(), next.roster(), otherViews());
    origins = List.of();
    before.onView(me.origin());
    previous = old;
    current = next;
    open = true;
    departed = new BitSet();

    if (next.roster().size() >= widest.size() * 7 / 8
        || station.nowUs() - widestUs > WIDEST_LIFE_US) {
      widest = next.roster();
      widestUs = station.nowUs();
    }
    station.counters.count(Counter.VIEWS);
    List<String> labels = next.roster().labels();

    station.effects.emit(
        new Event.View(
            group,
            next.label(),
            me.toString(),
            labels,
            movers.size() == labels.size() ? labels : Roster.labels(movers),
            Roster.labels(joiners),
            Roster.labels(left),
            absences.missingFrom(next, joiners, left),
            next.keyId(),
            next.audit(),
            decided.cause().name().toLowerCase(Locale.ROOT)));
    if (old != null) {
      aftermath.onAnnounced(provedInOld);
      aftermath.poll(next);
    }
    forgetRetired();
    retired = old == null ? null : old.witness();
    next.throttle(throttled);
    next.resume();
    return new Succession(old, next, leavers);
  }

  private List<Member> joinersOf(View next) {
    return origins.stream()
        .filter(origin -> origin.holding().isOfJoiners())
        .flatMap(origin ->
            next.roster().select(origin.movers()).stream()
                .filter(joiner -> leaves.comesFromNowhere(joiner, origin.holding())))
        .toList();
  }

  /** Some of the views, besides the current one, from which members of the next come. */
  private List<Holding> otherViews() {
    return origins.stream()
        .map(Origin::holding)
        .filter(holding -> !holding.isOfJoiners() && holding.view() != id())
        .limit(SignedLeaves.VIEWS_REMEMBERED / 2)
        .toList();
  }

  private static String sequencerOf(View view) {
    return view.roster().get(view.sequencer()).toString();
  }

  /** V22. It must come before any other send in the new view, and after all that may end it. */
  void sealAnew() {
    if (unnumbered instanceof View old) {
      unnumbered = null;
      View view = open();
      if (view != null) {
        view.sealAnew(old);
      }
      outbox.takeBack(old);
      if (view != null) {
        aftermath.forgetSettled();
        aftermath.poll(view);
      }
    }
  }

  /** Gives the outcomes that are known by now, and returns whether anything of ours was proved. */
  private boolean settle(View old, BitSet movers, Holding holding, List<Receipts> receipts) {
    aftermath.poll(old);
    old.confirm();
    long proved = old.stability().provedBy(receipts, movers);
    aftermath.add(old, movers, proved, old.agreesWith(holding.history()));
    return proved > 0;
  }

  void poll() {
    if (current != null) {
      if (closing != null) {
        closing.poll();
        aftermath.pollLast(closing.view());
        closing = closing.isOver(current) ? null : closing;
      }
      aftermath.poll(current);
      previous = current.isSettled() ? null : previous;
    }
  }

  /** Ends the membership: every send has its outcome, and the key is erased. */
  void close() {
    open = false;
    closing = null;
    before.onLeft(
        current == null ? OptionalLong.empty() : OptionalLong.of(SignedLeaves.endOf(current)));

    if (current != null) {
      aftermath.close(current);
      current.erase();
    }
    forgetRetired();
  }

  private void forgetRetired() {
    if (retired != null) {
      retired.erase();
    }
  }

  boolean hasPendingSends() {
    return previous != null
        || !aftermath.isOver()
        || (current != null && !current.pending().isEmpty());
  }

  void throttle(boolean on) {
    throttled = on;
    if (current != null) {
      current.throttle(on);
    }
  }

  /** O9: it only saves bytes in a merge. */
  void forgetWidest() {
    widest = current == null ? Roster.EMPTY : current.roster();
  }

  /** The rosters against which member lists can be sent to this member. */
  List<Roster> bases() {
    List<Roster> bases = new ArrayList<>();
    if (current != null) {
      bases.add(current.roster());
      if (widest != current.roster()) {
        bases.add(widest);
      }
    }
    return bases;
  }
}
