package harrow.protocol.membership;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.NEVER;

import harrow.protocol.frame.RollCallFrame;
import harrow.protocol.frame.RollCallFrame.Answer;
import harrow.protocol.frame.RollCallFrame.Call;
import harrow.protocol.frame.RollCallFrame.Cause;
import harrow.protocol.frame.RollCallFrame.Decline;
import harrow.protocol.frame.RollCallFrame.Doubt;
import harrow.protocol.frame.RollCallFrame.Heard;
import harrow.protocol.frame.TreeFrame;
import harrow.protocol.frame.TreeFrame.Report;
import harrow.protocol.link.Channel;
import harrow.protocol.ordering.View;
import harrow.protocol.overlay.Tree;
import harrow.protocol.roster.Member;
import harrow.protocol.session.TokenBucket;
import harrow.protocol.station.Promised;
import harrow.protocol.station.Station;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Folds the next view's key while a member is only suspect, so that the verdict needs nothing but
 * the install (V21). Its early roll call stops nobody and moves nobody, and after a fade it is
 * erased unused. A member takes part only while its view is open and no other call is under way.
 */
final class Preparation {
  /** Most suspicions come from a lost packet or two, and are over by then. */
  private static final long LASTING_US = 60 * MS;

  /** To probe a member, invite it, and have it attach and report (T7, T9). */
  private static final int SEARCH_ROUND_TRIPS = 3;

  /**
   * The least that a verdict on a far peer takes (L7), and so the time that a search is sure of.
   */
  private static final long VERDICT_US = Promised.FADE_US + Promised.LONGEST_RTT_US / 2;

  /**
   * How long a root may decide an early call: beyond the longest outage that a verdict rides out
   * (L9). Members keep their leaves for twice as long.
   */
  private static final long USABLE_US = Promised.SPLIT_US / 2;

  private static final long KEPT_US = Promised.SPLIT_US;

  /**
   * More than the roots of all sides may call while a leaf is kept. Overflow forgets the oldest.
   */
  private static final int ATTEMPTS_REMEMBERED = 32;

  /** An early call that has been neither taken nor declined. */
  private record Unheeded(Channel from, Call call) {
    void decline() {
      new Decline(call.group(), call.attempt()).sendTo(from);
    }
  }

  private final Station station;
  private final String group;
  private final Tree tree;
  private final Views views;
  private final Surroundings host;
  private final Spoilers spoilers;

  // Each call costs every member exchanges, so links that keep fading must not bring many.
  private final TokenBucket made = new TokenBucket(4, 0.2);
  private final TokenBucket heeded = new TokenBucket(8, 0.5);
  private final TokenBucket doubts = new TokenBucket(8, 1);

  private final Attempts taken = new Attempts(ATTEMPTS_REMEMBERED);
  private @Nullable RollCall call;
  private @Nullable Unheeded unheeded;
  private @Nullable Member answeredAs;
  private long calledUs;
  private long troubleUs = NEVER;

  /** Since when this member has had no way to its view's sequencer. */
  private long orphanedUs = NEVER;

  private long doubtedUs = LONG_AGO;
  private boolean warned;

  Preparation(
      Station station, String group, Tree tree, Views views, Surroundings host, Spoilers spoilers) {
    this.station = station;
    this.group = group;
    this.tree = tree;
    this.views = views;
    this.host = host;
    this.spoilers = spoilers;
  }

  /** Returns whether the frame was its business. */
  boolean receive(Channel from, RollCallFrame frame) {
    RollCall current = call != null && call.attempt() == frame.attempt() ? call : null;
    switch (frame) {
      case Call early when early.early() && early.cause() == Cause.LOSS -> onCall(from, early);
      case Doubt doubt -> onDoubt(from, doubt);
      case Answer answer when current != null -> current.onAnswer(from, answer, spoilers);
      case Decline _ when current != null -> current.onDecline(from);
      default -> {
        return false;
      }
    }
    return true;
  }

  private void onCall(Channel from, Call early) {
    if (unheeded != null) {
      unheeded.decline();
    }
    unheeded = new Unheeded(from, early);
    reviewUnheeded();
  }

  /**
   * A call often comes from a backup just before that becomes the way, and is not made twice. So it
   * is kept until it can be taken, or it is clear that it will not be.
   */
  private void reviewUnheeded() {
    if (!(unheeded instanceof Unheeded(Channel from, Call early))) {
      return;
    }
    boolean fit =
        views.open() instanceof View view
            && view.id() == early.heard().view()
            && view.lists(from)
            && early.depth() < TreeFrame.Place.MAX_DEPTH
            && !early.audit()
            && !taken.contains(early.attempt());
    if (fit && way() != from && tree.isBackup(from)) {
      return;
    }
    if (fit && way() == from && heeded.take(station.nowUs())) {
      begin(early, from);
    } else {
      unheeded.decline();
    }
    unheeded = null;
  }

  private void onDoubt(Channel from, Doubt doubt) {
    if (tree.child(from) == null || !(views.open() instanceof View view) || !view.lists(from)) {
      return;
    }
    if (way() instanceof Channel up) {
      pass(doubt, up);
    } else {
      doubtedUs = doubt.suspects() ? station.nowUs() : doubtedUs;
      if (call != null && call.attempt() == doubt.attempt()) {
        erase();
      }
    }
  }

  private void pass(Doubt doubt, Channel up) {
    if (!up.isFlooded() && doubts.take(station.nowUs())) {
      doubt.sendTo(up);
    }
  }

  private void begin(Call early, @Nullable Channel caller) {
    erase();
    calledUs = station.nowUs();
    taken.add(early.attempt());

    call =
        new RollCall(
            station,
            early,
            caller,
            views,
            new Bases(views.bases(), List.of()),
            List.of(),
            calledUs);
  }

  /** The neighbour that would be this member's parent if all suspects were given up. */
  private @Nullable Channel way() {
    if (tree.parentLink() instanceof Channel parent && !parent.isSuspect()) {
      return parent;
    }
    Channel backup = tree.backup() instanceof Tree.Edge edge ? edge.link : null;
    return backup == null || backup.isSuspect() ? null : backup;
  }

  void poll() {
    reviewUnheeded();
    Channel up = way();
    if (call != null
        && (call.caller() == null
            ? up != null || hasLostBranch(call) || station.agenda.due(calledUs + USABLE_US)
            : station.agenda.due(calledUs + KEPT_US))) {
      erase();
    }
    if (!(views.open() instanceof View view)) {
      return;
    }
    orphanedUs = up == null && !view.isSequencer() ? Math.min(orphanedUs, station.nowUs()) : NEVER;
    boolean troubled = isTroubled(view, up);
    if (up == null
        && (troubled || station.nowUs() - doubtedUs < Promised.FADE_US)
        && (call == null || call.caller() != null)
        && isWorthwhile(view)
        && made.take(station.nowUs())) {
      Heard heard = new Heard(view.id(), new BitSet());
      begin(
          new Call(
              group,
              station.entropy.nextLong(),
              Cause.LOSS,
              0,
              0,
              List.of(),
              false,
              true,
              new BitSet(),
              heard),
          null);
    }
    if (call != null && answeredAs == null) {
      collect(call, view, up);
    } else if (up != null
        && !warned
        && (call == null
            ? troubled && isWorthwhile(view)
            : hasLostBranch(call) || host.awaitsArrivals(false))) {
      warned = true;
      pass(new Doubt(group, call == null ? 0 : call.attempt(), troubleUs != NEVER), up);
    }
  }

  /**
   * On longer paths, a way round the cut is often found only during the roll call that this saves.
   */
  private boolean isWorthwhile(View view) {
    return view.stability().hasSlack() && SEARCH_ROUND_TRIPS * tree.spanUs() <= VERDICT_US;
  }

  /** Whether this member has itself had cause for long enough to expect a smaller view. */
  private boolean isTroubled(View view, @Nullable Channel up) {
    boolean orphaned = up == null && !tree.isSure();
    boolean suspects = false;
    for (Tree.Child child : tree.children()) {
      suspects |= isSuspect(child) && view.lists(child.link);
    }
    if (!orphaned && !suspects) {
      troubleUs = NEVER;
      warned &= call != null;
      return false;
    }
    troubleUs = Math.min(troubleUs, station.nowUs());
    // An orphan's search may yet find a better root.
    return station.agenda.due(troubleUs + LASTING_US + (orphaned ? tree.spanUs() : 0));
  }

  private static boolean isSuspect(Tree.Child child) {
    Channel link = child.link;
    return link.isSuspect();
  }

  private boolean hasLostBranch(RollCall current) {
    return current.branches().stream()
        .anyMatch(branch -> tree.child(branch.link()) == null || branch.link().isSuspect());
  }

  private void collect(RollCall current, View view, @Nullable Channel up) {
    for (Tree.Child child : tree.children()) {
      if (isSuspect(child)) {
        current.excuse(child.link);
      } else if (view.lists(child.link) && !current.called().contains(child.link)) {
        current.include(child.link, true);
      }
    }
    current.passCallOn();
    if (up == null || up != current.caller() || up.isFlooded() || current.awaitsAnswers()) {
      return;
    }
    if (hasStray(view)) {
      // The root then finds that its answers do not fit the tree, and calls in the ordinary way.
      current.withdraw();
      erase();
    } else if (!host.awaitsArrivals(false) && !host.isSearching()) {
      answeredAs = host.me(station.contact());
      current.answer(up, null, answeredAs, views.holding());
      warned = false;
    }
  }

  /**
   * Whether a child is listed here and does not hold this view, so only an ordinary call will do.
   */
  private boolean hasStray(View view) {
    return tree.children().stream()
        .anyMatch(child ->
            view.lists(child.link)
                && !isSuspect(child)
                && (child.report == null || child.report.view() != view.id()));
  }

  /** A member of the view that attaches below one that has answered would be left out. */
  void onChildAdded(Channel child) {
    if (call != null
        && views.open() instanceof View view
        && view.lists(child)
        && answeredAs != null
        && !warned
        && call.sizeBelow(child) == 0
        && way() instanceof Channel up) {
      warned = true;
      pass(new Doubt(group, call.attempt(), false), up);
    }
  }

  /** At a root: whether a further answer or verdict, or time, may yet let it decide early. */
  boolean isWorthWaitingFor(Report summary) {
    return ownCall(summary) instanceof RollCall own
        && (own.awaitsAnswers()
            || tree.children().stream().anyMatch(Preparation::isSuspect)
            || mayBeFound());
  }

  /**
   * Whether the sequencer may still be searching for a way round to this member (T7, T9). It
   * notices a crossing later. An ordinary call would be given up for its invitation, and a view
   * cannot be.
   */
  private boolean mayBeFound() {
    long searchUs = tree.spanUs() / 2 + SEARCH_ROUND_TRIPS * tree.spanUs();
    return orphanedUs != NEVER && !station.agenda.due(orphanedUs + LASTING_US + searchUs);
  }

  /**
   * At a root: the early call, if just those of this view who are in the tree have answered it.
   * Newcomers have no part in it, and come in by the merge that follows.
   */
  @Nullable RollCall fitting(Report summary, View view) {
    return ownCall(summary) instanceof RollCall own
            && !hasStray(view)
            && own.isAnsweredBy(view, summary.covered())
        ? own
        : null;
  }

  private @Nullable RollCall ownCall(Report summary) {
    return call != null && call.caller() == null && summary.need() != TreeFrame.Need.FROZEN
        ? call
        : null;
  }

  /**
   * As whom this member has answered the early call that an install from there decides, if it has.
   */
  @Nullable Member answeredAs(Channel from, long attempt) {
    if (call != null && call.attempt() == attempt && call.caller() == from) {
      return answeredAs;
    }
    if (taken.contains(attempt) && tree.isParent(from)) {
      // Its leaf is gone, and the others have moved on.
      views.end();
    }
    return null;
  }

  /** No member can have had the next view before this, nor sealed anything in it. */
  long answeredUs() {
    return calledUs;
  }

  /** Whether this member is in an early call that its root may yet decide. */
  boolean isUnderWay() {
    return call != null && !station.agenda.due(calledUs + USABLE_US);
  }

  @Nullable RollCall rollCall() {
    return call;
  }

  private void erase() {
    if (call != null) {
      call.erase();
    }
    call = null;
    answeredAs = null;
    warned = false;
  }

  /** The view in which all this happened is over. */
  void reset() {
    erase();
    unheeded = null;
    taken.clear();
    troubleUs = orphanedUs = NEVER;
    doubtedUs = LONG_AGO;
  }
}
