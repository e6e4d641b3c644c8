package harrow.protocol.membership;

import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.api.Counter;
import harrow.protocol.frame.RollCallFrame;
import harrow.protocol.frame.RollCallFrame.Answer;
import harrow.protocol.frame.RollCallFrame.Call;
import harrow.protocol.frame.RollCallFrame.CallOff;
import harrow.protocol.frame.RollCallFrame.Cause;
import harrow.protocol.frame.RollCallFrame.Decline;
import harrow.protocol.frame.RollCallFrame.Fetch;
import harrow.protocol.frame.RollCallFrame.Install;
import harrow.protocol.frame.RollCallFrame.Origin;
import harrow.protocol.frame.RollCallFrame.Tail;
import harrow.protocol.frame.RollCallFrame.Vouch;
import harrow.protocol.frame.TreeFrame;
import harrow.protocol.frame.TreeFrame.Place;
import harrow.protocol.link.Channel;
import harrow.protocol.membership.Phase.Answered;
import harrow.protocol.membership.Phase.Attempt;
import harrow.protocol.membership.Phase.CalledWhileFlushing;
import harrow.protocol.membership.Phase.Collecting;
import harrow.protocol.membership.Phase.Flushing;
import harrow.protocol.membership.Phase.Idle;
import harrow.protocol.ordering.View;
import harrow.protocol.overlay.Tree;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Roster;
import harrow.protocol.session.TokenBucket;
import harrow.protocol.station.Contact;
import harrow.protocol.station.Station;
import harrow.protocol.wire.MalformedException;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes a member through the {@link Phase}s of view changes. It is in at most one attempt, and a
 * newer call ends the older for good, so all that it ever installs is the attempt that it answered
 * last (V2).
 */
final class Rekey {
  /** Several times as many as a root can call in the life of one. Overflow forgets the oldest. */
  private static final int ATTEMPTS_REMEMBERED = 256;

  private static final int CALLS_A_SECOND = 4;

  private final Station station;
  private final String group;
  private final Tree tree;
  private final Views views;
  private final Probation probation;
  private final Spoilers spoilers;
  private final Proposer proposer;
  private final Surroundings host;
  private final Preparation preparation;
  private final Handover handover;
  private final LatestFlush latestFlush;
  private final Stranded stranded;
  private final Attempts taken = new Attempts(ATTEMPTS_REMEMBERED);

  /** A site that is renamed during a roll call is listed as it ranked when the tree was built. */
  private Contact calledAs;

  private Phase phase = new Idle();

  private long comingWeight;

  /** V15: a call beyond these waits a moment, in which the next of a flood takes its place. */
  private final TokenBucket calls = new TokenBucket(32, CALLS_A_SECOND);

  private Retries retries = new Retries(0, 0);

  private boolean answeredSinceInstall;
  private long answeredUs;

  Rekey(
      Station station,
      String group,
      Tree tree,
      Views views,
      Probation probation,
      Surroundings host) {
    this.probation = probation;
    spoilers = new Spoilers(station, group, probation);
    this.station = station;
    calledAs = station.contact();
    this.group = group;
    this.tree = tree;
    this.views = views;
    this.host = host;
    proposer = new Proposer(station, group, views, spoilers, host);
    stranded = new Stranded(group);
    handover = new Handover(group, tree);
    latestFlush = new LatestFlush(station, tree, views, spoilers);
    preparation = new Preparation(station, group, tree, views, host, spoilers);
  }

  /** At the root: whether to put off a call for the sake of an early one (V21). */
  boolean awaitsPreparation(TreeFrame.Report summary) {
    return preparation.isWorthWaitingFor(summary);
  }

  /**
   * At the root: decides the early call if it fits the tree as it is now, and returns whether it
   * did.
   */
  boolean decideEarlyCall(TreeFrame.Report summary) {
    if (!(views.open() instanceof View view)
        || !(preparation.fitting(summary, view) instanceof RollCall early)
        || !proposer.mayDecideEarly(view, summary)) {
      return false;
    }
    RollCallFrame.Holding holding = stop();
    if (!proposer.isAllThatWasNumbered(holding)) {
      return false;
    }
    Member me = host.me(station.contact());
    concludeEarly(early, me, () -> early.decide(me, holding));
    return true;
  }

  private RollCallFrame.Holding stop() {
    views.end();
    drain();
    return views.pause();
  }

  private void concludeEarly(RollCall early, Member me, Supplier<Installer.Decision> decide) {
    handover.onEarlyCallUsed(early);
    answeredUs = preparation.answeredUs();
    answeredSinceInstall = true;
    conclude(early, me, decide);
    preparation.reset();
  }

  /** At the root. */
  void call(Cause cause, int height) {
    begin(proposer.compose(cause, height), null);
  }

  void receive(Channel from, RollCallFrame frame) {
    if (preparation.receive(from, frame)) {
      return;
    }
    RollCall current =
        rollCall() instanceof RollCall any && any.attempt() == frame.attempt() ? any : null;

    switch (frame) {
      case Call call -> onCall(from, call);
      case Decline _ when current != null && current.caller() == from -> giveUp();
      case CallOff _
          when current != null && current.caller() == from && views.open() instanceof View view ->
          callOff(current, view);
      case Decline _ when current != null -> onDecline(current, from);
      case Vouch vouch when current != null -> current.onVouch(from, vouch);
      case Answer answer -> onAnswer(current, from, answer);
      case Install install when current != null && current.caller() == from ->
          onInstall(from, install);
      case Install install
          when preparation.answeredAs(from, install.attempt()) instanceof Member me
              && preparation.rollCall() instanceof RollCall early -> {
        if (tree.isBackup(from)) {
          tree.promote();
        }
        stop();
        concludeEarly(early, me, () -> early.accept(install, me));
      }
      case Decline _, Fetch _, Tail _ -> latestFlush.receive(from, frame);
      case RollCallFrame.Doubt _, Vouch _, Install _, CallOff _ -> {}
    }
    // At once, because the new view's frames may be next in the same packet.
    advance();
  }

  private void onCall(Channel from, Call call) {
    boolean fresh = !taken.contains(call.attempt()) && call.depth() < Place.MAX_DEPTH;
    // A backup that calls has had its verdict, so we need not wait for ours.
    if (fresh && tree.isBackup(from) && host.doubtsItsWay()) {
      tree.promote();
      tree.tellChildren();
    }
    if (fresh && tree.isParent(from)) {
      tree.onCalled();
      begin(call, from);
    } else {
      new Decline(group, call.attempt()).sendTo(from);
      if (tree.edge(from) instanceof Tree.Edge edge) {
        edge.declined();
      }
    }
  }

  /** It answers by another branch, so what it last reported here will soon be out of date. */
  private void onDecline(RollCall current, Channel from) {
    current.onDecline(from);
    host.onDeclined(from);
    if (tree.child(from) instanceof Tree.Child child) {
      child.report = null;
    }
  }

  private void onAnswer(@Nullable RollCall current, Channel from, Answer answer) {
    if (current == null || !current.onAnswer(from, answer, spoilers)) {
      // No install will come, and it should not wait for one.
      new Decline(group, answer.attempt()).sendTo(from);
    } else if (tree.child(from) instanceof Tree.Child child) {
      child.answered = answer.attempt();
    }
  }

  private void begin(Call call, @Nullable Channel caller) {
    // Answers that make no view lead to a retry or an audit. Any other call blames none (V19).
    abandonRollCall(call.audit() || call.cause() == Cause.RETRY);
    preparation.reset();
    if (phase instanceof Idle && views.current() instanceof View view) {
      view.resume();
    }
    latestFlush.lookForSpoilers();
    calledAs = station.contact();
    retries = new Retries(station.nowUs(), 0);
    taken.add(call.attempt());

    List<Channel> children =
        tree.children().stream()
            .<Channel>map(child -> child.link)
            .filter(link -> isCalled(link, call))
            .toList();
    stranded.dismissAllBut(children);
    long passOnUs = station.nowUs() + (calls.take(station.nowUs()) ? 0 : SECOND / CALLS_A_SECOND);
    Attempt attempt =
        new Attempt(
            new RollCall(station, call, caller, views, bases(), children, passOnUs),
            caller == null ? null : tree.edge(caller));
    if (attempt.rollCall().isEarly()
        && views.open() instanceof View view
        && view.isSequencer() == (caller == null)) {
      view.pending().onCalled();
    } else {
      views.end();
    }
    phase =
        phase instanceof Flushing flushing
            ? new CalledWhileFlushing(flushing, attempt)
            : new Collecting(attempt);
  }

  /**
   * V26: others' sends wait for a call, and a newcomer may be cold or still vetting its parent. So
   * where a second view is cheap, a loss leaves it out, and a merge does until it has reported.
   */
  private boolean isCalled(Channel link, Call call) {
    if (probation.keepsWaiting(link)) {
      return false;
    }
    if (!(views.current() instanceof View view)
        || !view.stability().hasSlack()
        || view.roster().indexOf(link.name()) >= 0) {
      return true;
    }
    boolean hasReported = tree.child(link) instanceof Tree.Child child && child.report != null;
    return call.early()
        ? hasReported
        : call.cause() != Cause.LOSS || view.id() != call.heard().view();
  }

  private Bases bases() {
    List<Roster> latest = views.bases();
    if (coming() instanceof View view) {
      latest.add(view.roster());
    }
    return new Bases(latest, host.pastRosters());
  }

  private void onInstall(Channel from, Install install) {
    if (phase instanceof Answered(Attempt attempt, Member me)) {
      if (tree.isBackup(from)) {
        tree.promote();
      }
      if (attempt.rollCall().isEarly()) {
        stop();
      }
      conclude(attempt.rollCall(), me, () -> attempt.rollCall().accept(install, me));
    } else {
      station.counters.count(Counter.FRAMES_REJECTED);
      giveUp();
    }
  }

  boolean hasFoldedIn(Channel child) {
    return anyRollCall() instanceof RollCall current && current.sizeBelow(child) > 0;
  }

  boolean wasIgnoredBy(Channel child) {
    return rollCall() instanceof RollCall current && current.wasIgnoredBy(child);
  }

  /** The attempt that this member is in, or 0. */
  long attempt() {
    return rollCall() instanceof RollCall current ? current.attempt() : 0;
  }

  void childAdded(Channel child) {
    probation.onAttached(child);
    preparation.onChildAdded(child);
    if (rollCall() instanceof RollCall current && isCalled(child, current.call())) {
      current.include(child, views.current() instanceof View view && view.lists(child));
    }
  }

  void childReported(Channel child) {
    if (rollCall() instanceof RollCall current
        && !current.called().contains(child)
        && isCalled(child, current.call())) {
      current.include(child, false);
    }
  }

  void childLost(Channel child) {
    if (anyRollCall() instanceof RollCall current) {
      current.excuse(child);
    }
  }

  /** Its link has failed, or it has left the group. */
  void onGone(Channel peer) {
    latestFlush.giveUpOn(peer);
  }

  void childLeft(Channel child) {
    if (anyRollCall() instanceof RollCall current) {
      current.withholdInstall(child);
    }
  }

  /** Takes whatever step the attempt is ready for. */
  void advance() {
    latestFlush.poll();
    finishFlush();
    preparation.poll();
    if (!(phase.attempt() instanceof Attempt(RollCall current, Tree.Edge edge))) {
      return;
    }
    current.passCallOn();
    Channel caller = current.caller();
    if (current.hasExpired()
        || (caller == null ? tree.parent() != null : tree.edge(caller) != edge)) {
      giveUp();
    } else if (phase instanceof Collecting(Attempt attempt)
        && current.isReadyToAnswer(
            host.awaitsArrivals(retries.allowOneForALatecomer()) && !mustCallAgain(current))) {
      if (mustCallAgain(current)
          || (caller == null && retries.allowOneForALatecomer() && host.hasLatecomers())) {
        Retries made = retries.next();
        call(current.cause(), current.height());
        retries = made;
        return;
      }
      if (views.open() instanceof View view && proposer.changesNothing(current, view)) {
        callOff(current, view);
        return;
      }
      Member me = host.me(calledAs);
      drain();
      if (caller == null) {
        boolean sound = proposer.review(current, me);
        RollCallFrame.Holding holding = stop();
        if (current.isEarly()
            && !(sound && !current.lacksLeavers() && proposer.isAllThatWasNumbered(holding))) {
          call(Cause.RETRY, current.height());
          return;
        }
        answeredSinceInstall = true;
        answeredUs = station.nowUs();
        conclude(current, me, () -> current.decide(me, holding));
        finishFlush();
      } else if (!caller.isFlooded()) {
        current.answer(
            caller,
            edge == null ? null : edge.acks,
            me,
            views.open() == null ? views.pause() : views.holding());
        phase = new Answered(attempt, me);
        answeredSinceInstall = true;
        answeredUs = station.nowUs();
      }
    }
  }

  private boolean mustCallAgain(RollCall current) {
    return retries.allowOneForADecline(station.nowUs(), tree.spanUs())
        && proposer.mustCallAgain(current);
  }

  /** V7: a further call waits for this, or calls in quick succession could starve every fetch. */
  private void finishFlush() {
    if (!(phase.flushing() instanceof Flushing ready)
        || !(latestFlush.get() instanceof Flush flush)) {
      return;
    }
    if (flush.reach(ready.origin().holding().view())) {
      View old = views.current();
      if (old != null
          && !(old.catchUp(ready.origin().holding().cut()) && station.effects.hasRoom(group))) {
        station.agenda.soon();
        return;
      }
      phase = phase.afterFlush();
      answeredSinceInstall = false;
      host.onInstalled(views.install(ready));
      handover.onInstalled(flush.attempt(), views.id());
      if (phase instanceof Collecting) {
        views.end();
      }
    } else if (flush.hasStalled(
            views.id(), tree.roundTripUs(), phase instanceof CalledWhileFlushing)
        || flush.isCutOff(views.id(), tree.neighbours())) {
      latestFlush.lookForSpoilers();
      abandonFlush();
    }
  }

  /** What is sent on now is queued ahead of our answer or install, and mostly arrives before it. */
  private void drain() {
    if (views.current() instanceof View view) {
      view.poll(tree.parentIn(view.id()), tree.spanUs());
    }
  }

  private void conclude(RollCall current, Member me, Supplier<Installer.Decision> decide) {
    drain();
    phase = new Idle();
    Installer.Decision decision = null;
    try {
      decision = decide.get();
      phase = prepare(current, me, decision);
    } catch (MalformedException e) {
      station.counters.count(Counter.FRAMES_REJECTED);
      if (decision != null) {
        decision.key().erase();
      }
    }
    current.erase();
    probation.review(current, true);
  }

  private Flushing prepare(RollCall current, Member me, Installer.Decision decision) {
    Terms terms = decision.terms();
    Origin origin = views.originIn(terms, me);
    View view = views.create(terms, me, decision.key(), answeredUs);
    Handover.holdIfInDoubt(current, view, origin, terms.origins());
    handover.onDecided(current, view);
    host.onDecided(view, view.roster().select(origin.movers()), current);
    comingWeight = current.newWeight();
    latestFlush.begin(new Flush(station.agenda, group, current, terms.origins(), views.current()));
    return new Flushing(view, origin, decision.evidence(), current.cause(), current.isEarly());
  }

  private void callOff(RollCall current, View view) {
    current.callOff();
    abandonRollCall(false);
    answeredSinceInstall = false;
    handover.onCalledOff(view);
    host.onCalledOff();
  }

  /** O9. An attempt that may fetch no more fails. */
  void ration() {
    latestFlush.ration();
    if (coming() instanceof View view && station.backlogs.isOverdrawnBy(view.weight())) {
      abandon();
    }
  }

  /** O9: of the members that are listed in an attempt, and in no installed view. */
  long newWeight() {
    return (rollCall() instanceof RollCall current ? current.newWeight() : 0)
        + (coming() == null ? 0 : comingWeight);
  }

  /**
   * Throws a leaver's attempt away. It does not decline, or its caller would go on before it heard
   * of the leave, and so without looking for those who hung from the leaver.
   */
  void quit() {
    preparation.reset();
    if (rollCall() instanceof RollCall current) {
      current.erase();
    }
    abandonFlush();
    phase = new Idle();
  }

  /** Throws the attempt away, secrets and all. The old view stays ended. */
  void abandon() {
    abandonRollCall(true);
    abandonFlush();
  }

  /**
   * A view may have been decided without this member's hearing of it, so its own goes no further.
   */
  private void giveUp() {
    if (phase instanceof Answered) {
      views.end();
    }
    abandonRollCall(true);
  }

  private void abandonRollCall(boolean mayBeSpoilt) {
    if (rollCall() instanceof RollCall current) {
      current.withdraw();
      stranded.note(current);
      current.erase();
      probation.review(current, mayBeSpoilt && current.isClosed());
      phase = phase.flushing() instanceof Flushing flushing ? flushing : new Idle();
    }
  }

  private void abandonFlush() {
    if (coming() instanceof View view) {
      view.erase();
      phase = phase.afterFlush();
    }
  }

  /** Every member has installed the view, so nobody will fetch from the old ones. */
  void settled() {
    if (phase.flushing() == null && isFlushing()) {
      latestFlush.end();
      // Unless the flush has failed, and this is still the view before it.
      if (views.open() instanceof View view) {
        probation.onSettled(view.roster());
      }
    }
  }

  private @Nullable RollCall rollCall() {
    return phase.attempt() instanceof Attempt attempt ? attempt.rollCall() : null;
  }

  /** The same, or else the early one. */
  private @Nullable RollCall anyRollCall() {
    return rollCall() instanceof RollCall current ? current : preparation.rollCall();
  }

  /** Whether a view that this member has not installed, and no prepared one, may list it. */
  boolean hasAnsweredSinceInstall() {
    return answeredSinceInstall;
  }

  /** Whether this member may yet install a prepared view (V17, V21). */
  boolean mayTakeEarlyView() {
    return preparation.rollCall() != null
        || (phase.flushing() instanceof Flushing flushing && flushing.early());
  }

  boolean isUnderWay() {
    return !(phase instanceof Idle);
  }

  /** Whether a view is being prepared (V21), whose install would come by the present edges. */
  boolean isPreparing() {
    return preparation.isUnderWay();
  }

  boolean isCollecting() {
    return phase instanceof Collecting;
  }

  /** The roll call that this member has called and has yet to decide. */
  @Nullable RollCall ownCall() {
    return collecting() instanceof RollCall current && current.caller() == null ? current : null;
  }

  /** The roll call that this member has yet to answer or decide. */
  @Nullable RollCall collecting() {
    return phase instanceof Collecting(Attempt(RollCall current, _)) ? current : null;
  }

  /** Whether the root of the roll call under way had a way of its own to that member. */
  boolean isCalledElsewhere(Channel peer) {
    return rollCall() instanceof RollCall current && current.rootHadAWayTo(peer);
  }

  /** Whether a view may have been decided of which this member has yet to hear. */
  boolean awaitsInstall() {
    return phase instanceof Answered;
  }

  /** Whether messages that come now may complete a flush, here or further down. */
  boolean isFlushing() {
    return latestFlush.get() != null;
  }

  /** The view that is decided and not yet installed here. */
  @Nullable View coming() {
    return phase.flushing() instanceof Flushing flushing ? flushing.view() : null;
  }

  List<String> waitingFor() {
    return rollCall() instanceof RollCall current ? current.waitingFor() : List.of();
  }
}
