package harrow.protocol.membership;

import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.api.Counter;
import harrow.protocol.frame.RollCallFrame;
import harrow.protocol.frame.RollCallFrame.Answer;
import harrow.protocol.frame.RollCallFrame.Call;
import harrow.protocol.frame.RollCallFrame.Cause;
import harrow.protocol.frame.RollCallFrame.Decline;
import harrow.protocol.frame.RollCallFrame.Dismiss;
import harrow.protocol.frame.RollCallFrame.Fetch;
import harrow.protocol.frame.RollCallFrame.Install;
import harrow.protocol.frame.RollCallFrame.Origin;
import harrow.protocol.frame.RollCallFrame.Tail;
import harrow.protocol.frame.TreeFrame.Place;
import harrow.protocol.frame.TreeFrame.Report;
import harrow.protocol.link.Link;
import harrow.protocol.ordering.Log;
import harrow.protocol.ordering.Sharing;
import harrow.protocol.ordering.View;
import harrow.protocol.overlay.Detours;
import harrow.protocol.overlay.Tree;
import harrow.protocol.roster.Member;
import harrow.protocol.station.Station;
import harrow.protocol.wire.MalformedException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes a member through view changes. It is in at most one attempt, and a newer call ends the
 * older for good, so all that it ever installs is the attempt that it answered last (V2).
 */
final class Rekey {
  private static final long FETCH_PATIENCE_US = 2 * SECOND;

  /** The same once the next call has come, since the whole group then waits for the fetch. */
  private static final long CALLED_PATIENCE_US = SECOND / 2;

  private static final long DISMISSAL_PATIENCE_US = SECOND / 4;

  /** Several times as many as a root can call in the life of one. Overflow forgets the oldest. */
  private static final int ATTEMPTS_REMEMBERED = 256;

  /** A view whose key we hold, waiting for the last messages of the old one. */
  private record Next(View view, Origin origin, Cause cause, long untilUs) {}

  /** A tentative attempt that went on without us, and may yet be dismissed. */
  private record Lapsed(RollCall rollCall, long untilUs) {}

  private final Station station;
  private final String group;
  private final Tree tree;
  private final Views views;
  private final Sharing sharing;
  private final Detours detours;
  private final Supplier<Member> me;
  private final Consumer<Views.Succession> installed;
  private @Nullable RollCall rollCall;
  private @Nullable Lapsed lapsed;
  private @Nullable Next next;
  private @Nullable Flush flush;
  private boolean sated;

  /** Calls can come again by a slower branch, and a second answer would put a second leaf in. */
  private final ArrayDeque<Long> taken = new ArrayDeque<>();

  /** A new edge to the same node is another: the call was lost with the old one. */
  private Tree.@Nullable Uplink callersEdge;

  /** The attempt was called on a doubt, and nothing has happened since that must end the view. */
  private boolean tentative;

  private boolean declined;

  Rekey(
      Station station,
      String group,
      Tree tree,
      Views views,
      Sharing sharing,
      Detours detours,
      Supplier<Member> me,
      Consumer<Views.Succession> installed) {
    this.station = station;
    this.group = group;
    this.tree = tree;
    this.views = views;
    this.sharing = sharing;
    this.detours = detours;
    this.me = me;
    this.installed = installed;
  }

  /** At the root. */
  void call(Cause cause) {
    begin(new Call(group, station.entropy.nextLong(), cause, 0, List.of()), null);
  }

  void receive(Link from, RollCallFrame frame) {
    RollCall current = rollCall != null && rollCall.attempt() == frame.attempt() ? rollCall : null;
    Flush flushing = flush != null && flush.attempt() == frame.attempt() ? flush : null;
    switch (frame) {
      case Call call -> onCall(from, call);
      case Decline _ when current != null && current.caller() == from -> dropOut(current);
      case Decline _ when current != null -> onDecline(current, from);
      case Answer answer -> onAnswer(current, from, answer);
      case Install install when current != null && current.caller() == from ->
          onInstall(current, from, install);
      case Dismiss _ when current != null && current.caller() == from && tentative -> dismiss();
      case Dismiss _ when hasLapsed(from, frame.attempt()) -> dismiss();
      case Fetch fetch when flushing != null -> flushing.onFetch(from, fetch);
      case Tail tail when flushing != null && !sated -> flushing.onTail(from, tail);
      case Decline _, Install _, Dismiss _, Fetch _, Tail _ -> {}
    }
    // At once, because the new view's frames may be next in the same packet.
    advance();
  }

  private void onCall(Link from, Call call) {
    boolean onDoubt = call.cause() == Cause.DOUBT;
    // One doubt does not displace another, unless whoever brought the first has moved on.
    boolean rival = onDoubt && tentative && (rollCall == null || rollCall.caller() != from);
    boolean fresh = !taken.contains(call.attempt()) && call.depth() < Place.MAX_DEPTH && !rival;
    Link parent = tree.parentLink();
    boolean standsIn = tree.isBackup(from) && parent != null && parent.isDoubted();
    // A backup that calls in earnest has had its verdict, so we need not wait for ours.
    if (fresh && (standsIn ? !onDoubt : tree.isShortcut(from))) {
      tree.promote();
    }
    if (fresh && (standsIn || tree.isParent(from))) {
      begin(call, from);
    } else {
      new Decline(group, call.attempt()).sendTo(from);
      Tree.Uplink uplink = tree.uplink(from);
      if (uplink != null) {
        uplink.declined();
      }
    }
  }

  /** It answers by another branch, so what it last reported here will soon be out of date. */
  private void onDecline(RollCall current, Link from) {
    current.excuse(from);
    declined = true;
    Tree.Child child = tree.child(from);
    if (child != null) {
      child.report = null;
    }
  }

  private void onAnswer(@Nullable RollCall current, Link from, Answer answer) {
    Tree.Child child = tree.child(from);
    if (current == null || !current.onAnswer(from, answer)) {
      // No install will come, and it should not wait for one.
      new Decline(group, answer.attempt()).sendTo(from);
    } else if (child != null) {
      child.answered = answer.attempt();
    }
  }

  private void begin(Call call, @Nullable Link caller) {
    abandonRollCall();
    View view = views.current();
    declined = false;
    tentative = call.cause() == Cause.DOUBT;
    // A sequencer that answers never numbers again, so for it there is no carrying on.
    if (tentative && (caller == null || view == null || !view.isSequencer())) {
      views.suspend();
    } else {
      views.end();
    }
    if (next != null) {
      long untilUs = station.nowUs() + CALLED_PATIENCE_US + tree.roundTripUs() * 3 / 2;
      next = new Next(next.view, next.origin, next.cause, Math.min(next.untilUs, untilUs));
    } else if (view != null) {
      view.resume();
    }
    List<Link> children = new ArrayList<>();
    for (Tree.Child child : tree.children()) {
      children.add(child.link);
    }
    taken.add(call.attempt());
    if (taken.size() > ATTEMPTS_REMEMBERED) {
      taken.remove();
    }
    callersEdge = caller == null ? null : tree.uplink(caller);
    rollCall = new RollCall(station, call, caller, views.bases(), children);
  }

  private void onInstall(RollCall current, Link from, Install install) {
    if (tree.isBackup(from)) {
      tree.promote();
    }
    conclude(current, () -> current.accept(install, me.get()));
  }

  /** At the caller of a tentative attempt: the verdict has come. */
  void confirm() {
    tentative = false;
    views.end();
    if (declined) {
      call(Cause.LOSS);
    }
  }

  /** V12: only a dismissal lets the view go on, as only it shows that no view will list us. */
  void dismiss() {
    if (rollCall != null) {
      rollCall.dismiss();
      rollCall.erase();
      rollCall = null;
    }
    if (lapsed != null) {
      lapsed.rollCall.dismiss();
      lapsed = null;
    }
    tentative = false;
    if (next == null) {
      views.carryOn();
    }
  }

  /** Whether this member has called the roll on a doubt, and must confirm or dismiss it. */
  boolean awaitsVerdict() {
    return tentative && rollCall != null && rollCall.caller() == null;
  }

  boolean hasFoldedIn(Link child) {
    return rollCall != null && rollCall.sizeBelow(child) > 0;
  }

  void childAdded(Link child) {
    if (rollCall != null) {
      rollCall.include(child);
    }
  }

  void childLost(Link child) {
    if (rollCall != null) {
      rollCall.excuse(child);
    }
  }

  void childLeft(Link child) {
    if (rollCall != null) {
      rollCall.withholdInstall(child);
    }
  }

  /** Takes whatever step the attempt is ready for. */
  void advance() {
    if (flush != null) {
      flush.resume();
    }
    finishFlush();
    if (lapsed != null && station.agenda.due(lapsed.untilUs)) {
      abandonRollCall();
    }
    RollCall current = rollCall;
    if (current == null) {
      return;
    }
    current.passCallOn();
    Link caller = current.caller();
    boolean orphaned =
        caller == null ? !tentative && tree.parent() != null : tree.uplink(caller) != callersEdge;
    if (current.hasExpired()) {
      abandonRollCall();
    } else if (orphaned) {
      dropOut(current);
    } else if (next == null && !awaitsVerdict() && current.isReadyToAnswer()) {
      drain();
      if (caller != null) {
        answer(current, caller);
      } else {
        conclude(current, () -> current.decide(me.get(), views.pause()));
        finishFlush();
      }
    }
  }

  private void answer(RollCall current, Link caller) {
    View view = views.current();
    if ((view == null || !view.awaitsCouriers()) && !detours.areAwaited() && !caller.isFlooded()) {
      current.answer(caller, me.get(), views.pause());
    }
  }

  /** V7: a further call waits for this, or calls in quick succession could starve every fetch. */
  private void finishFlush() {
    if (next == null || flush == null) {
      return;
    }
    Next ready = next;
    if (flush.reach(views.id())) {
      View old = views.current();
      if (old != null
          && !(old.catchUp(ready.origin.holding().cut()) && station.effects.hasRoom(group))) {
        station.agenda.soon();
        return;
      }
      next = null;
      flush.handOver(views.id());
      installed.accept(views.install(ready.view, ready.origin, ready.cause));
      for (Tree.Child child : tree.children()) {
        // A lead that went out during the fetch named the old view, and must be put right.
        child.led &= child.answered == flush.attempt() && child.toldView == views.id();
      }
      if (rollCall != null) {
        views.end();
      }
    } else if (station.agenda.due(ready.untilUs) || flush.isCutOff(views.id(), tree.neighbours())) {
      abandonFlush();
    }
  }

  /** Links keep order, so what is sent on now arrives before our answer or install does. */
  private void drain() {
    View view = views.current();
    if (view != null) {
      view.poll(tree.parentIn(view.id()), tree.spanUs());
    }
  }

  private void conclude(RollCall current, Supplier<RollCall.Decision> decide) {
    drain();
    tentative = false;
    views.end();
    RollCall.Decision decision = null;
    try {
      decision = decide.get();
      prepare(current, decision);
    } catch (MalformedException e) {
      station.counters.count(Counter.FRAMES_REJECTED);
      if (decision != null) {
        decision.key().erase();
      }
    }
    current.erase();
    rollCall = null;
  }

  private void prepare(RollCall current, RollCall.Decision decision) {
    Terms terms = decision.terms();
    Origin origin = views.originIn(terms, me.get());
    View view =
        new View(
            station,
            group,
            terms.roster(),
            terms.roster().indexOf(me.get()),
            terms.sequencer(),
            decision.key(),
            sharing);
    if (terms.origins().stream()
        .anyMatch(other -> other != origin && !other.holding().departed().isEmpty())) {
      // V14: without that view's roster we cannot tell whether its leavers are listed.
      view.holdSends();
    }
    for (Tree.Child child : tree.children()) {
      if (child.answered == current.attempt() && current.sizeBelow(child.link) > 0) {

        child.report = Report.awaiting(group, view.id(), current.sizeBelow(child.link));
        child.toldView = view.id();
        view.followers().expect(child.link);
      } else if (child.report != null
          && child.report.view() == view.id()
          && view.lists(child.link)) {
        // It came by another branch, installed before us, and has moved here already.
        view.followers().update(child.link, child.report);
      } else if (view.lists(child.link)) {
        // It has answered by another branch since it reported here.
        child.report = null;
      }
    }
    Tree.Uplink parent = tree.parent();
    if (parent != null) {
      parent.view = view.id();
      parent.held = 0;
    }
    View old = views.current();
    flush =
        new Flush(
            group, current, terms.origins(), views.id(), old == null ? new Log(0) : old.log());
    flush.anticipate(old);
    next =
        new Next(
            view,
            origin,
            current.cause(),
            station.nowUs() + FETCH_PATIENCE_US + 2 * tree.roundTripUs());
  }

  /** O9. An attempt that may fetch no more fails, and the next starts with nothing. */
  void ration() {
    sated = station.tails.isOverdrawnBy(flush == null ? 0 : flush.fetchedWeight());
    if (next != null && station.backlogs.isOverdrawnBy(next.view.weight())) {
      abandon();
    }
  }

  /** Throws the attempt away, secrets and all. The old view stays ended. */
  void abandon() {
    abandonRollCall();
    abandonFlush();
  }

  /**
   * V12: as a fade ends, a member may move and move back. That loses it the attempt, but the view
   * need not end if a caller that can still be heard dismisses it.
   */
  private void dropOut(RollCall current) {
    Link caller = current.caller();
    if (!tentative || caller == null || caller.isDown()) {
      abandonRollCall();
      return;
    }
    withdrawFrom(current);
    lapsed = new Lapsed(current, station.nowUs() + DISMISSAL_PATIENCE_US + tree.roundTripUs());
  }

  private boolean hasLapsed(Link caller, long attempt) {
    return lapsed != null
        && lapsed.rollCall.attempt() == attempt
        && lapsed.rollCall.caller() == caller;
  }

  private void abandonRollCall() {
    if (lapsed != null) {
      lapsed = null;
      views.end();
    }
    if (rollCall != null) {
      withdrawFrom(rollCall);
      views.end();
    }
  }

  private void withdrawFrom(RollCall current) {
    current.withdraw();
    current.erase();
    rollCall = null;
    tentative = false;
  }

  private void abandonFlush() {
    if (next != null) {
      next.view.erase();
      next = null;
    }
  }

  /** Every member has installed the view, so nobody will fetch from the old ones. */
  void settled() {
    if (next == null) {
      flush = null;
    }
  }

  boolean isUnderWay() {
    return rollCall != null || next != null;
  }

  /** The view that is decided and not yet installed here. */
  @Nullable View coming() {
    return next == null ? null : next.view;
  }

  List<String> waitingFor() {
    return rollCall == null ? List.of() : rollCall.waitingFor();
  }
}
