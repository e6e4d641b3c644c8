package harrow.protocol.membership;

import harrow.protocol.api.Bottleneck;
import harrow.protocol.api.Counter;
import harrow.protocol.api.Status;
import harrow.protocol.frame.Frame;
import harrow.protocol.frame.LeaveFrame;
import harrow.protocol.frame.LoadFrame;
import harrow.protocol.frame.RegisterFrame;
import harrow.protocol.frame.RollCallFrame;
import harrow.protocol.frame.RollCallFrame.Cause;
import harrow.protocol.frame.StreamFrame;
import harrow.protocol.frame.TreeFrame;
import harrow.protocol.frame.TreeFrame.Report;
import harrow.protocol.link.Channel;
import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.link.Vetting;
import harrow.protocol.ordering.View;
import harrow.protocol.overlay.Candidacy;
import harrow.protocol.overlay.Offers;
import harrow.protocol.overlay.Overlay;
import harrow.protocol.overlay.Quarantine;
import harrow.protocol.overlay.Tree;
import harrow.protocol.register.RegisterExchange;
import harrow.protocol.register.Registrar;
import harrow.protocol.register.ViewCredentials;
import harrow.protocol.roster.Incarnation;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Rank;
import harrow.protocol.roster.Roster;
import harrow.protocol.roster.Shape;
import harrow.protocol.roster.UplinkClass;
import harrow.protocol.station.Contact;
import harrow.protocol.station.Station;
import harrow.protocol.wire.MalformedException;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A member's seat in its group. It ties the tree, the views and the roll calls together, and polls
 * them in an order that matters.
 */
final class Seat implements Surroundings {
  private final Station station;
  private final String group;
  private final Views views;
  private final Incarnation incarnation;
  private final boolean wantsSignatures;
  private final Tree tree;
  private final Overlay overlay;
  private final Candidacy candidacy;
  private final Rekey rekey;
  private final Traffic traffic;

  private final Reporter reporter;
  private final Alarms alarms;
  private final Coordinator coordinator;
  private final Farewells farewells;
  final StopEchoes echoes;
  private final Unlisted unlisted;
  private final Twins twins;
  private final Probation probation;
  private final Quarantine quarantine;
  private final Losses losses;
  private final Appeal appeal;
  private final Attendance attendance;
  private final Latecomers latecomers;
  private final PastMembers past;
  private final RegisterExchange register;
  private final ViewCredentials credentials;
  private final TreeReceiver receiver;
  private final BottleneckFinder bottlenecks;
  private final MemberCap cap;
  private final LoadReceiver loads;

  private @Nullable Member me;
  private boolean leaving;

  Seat(
      Station station,
      Links links,
      Vetting vetting,
      Registrar registrar,
      String group,
      Views views,
      boolean wantsSignatures,
      boolean knowsPeers) {
    this.station = station;
    this.group = group;
    this.views = views;
    this.wantsSignatures = wantsSignatures;
    incarnation = new Incarnation(station.runKey.id(), station.nextJoin());
    tree = new Tree(station, group, Rank.of(group, station.contact()));
    quarantine = new Quarantine(station, tree, vetting, this::missedWith);
    probation = new Probation(station, views, quarantine::leavesOut);
    Offers offers = new Offers(station, links, tree, probation::keepsWaiting, views::hasLeaverOn);
    overlay = new Overlay(station, links, group, tree, offers);
    candidacy = new Candidacy(station, tree);
    candidacy.rankAsJoiner(overlay.uplinkClass());
    rekey = new Rekey(station, group, tree, views, probation, this);
    farewells = new Farewells(views);
    echoes = new StopEchoes(station, group, tree, views, farewells, rekey::mayTakeEarlyView);
    traffic = new Traffic(station, tree, views, rekey, farewells);

    reporter = new Reporter(station, group, tree, views, overlay.muster, probation, quarantine);
    alarms = new Alarms(station.agenda);
    coordinator = new Coordinator(station, tree, overlay.muster, alarms, knowsPeers);
    unlisted = new Unlisted(station, group, tree, views, farewells);
    twins = new Twins(station, group, tree, offers);
    losses = new Losses(group, overlay, views, rekey, traffic, reporter, alarms);
    appeal = new Appeal(station.agenda, links, group, tree, views);
    attendance = new Attendance(overlay, views, rekey, coordinator, alarms);
    credentials = new ViewCredentials(station, links, tree, registrar.exchange);
    register = new RegisterExchange(station, registrar, group, tree, quarantine::admits);
    past = new PastMembers(station, overlay.scout, register, views, farewells, twins);
    bottlenecks = new BottleneckFinder(station, group, tree);
    cap = new MemberCap(station, group, overlay, views, probation);
    loads = new LoadReceiver(overlay, traffic, cap, bottlenecks);
    latecomers = new Latecomers(station.agenda, group, overlay, views, rekey);
    receiver = new TreeReceiver(group, overlay, views, rekey, traffic, twins, losses, latecomers);
  }

  private int missedWith(String device) {
    return overlay.scout.seeks(device) ? overlay.scout.missing().size() : 0;
  }

  /** A node may learn its address, its site or its uplink after it has joined. */
  @Override
  public Member me(Contact known) {
    int serial = register.serial();
    UplinkClass uplink = overlay.uplinkClass();
    Contact contact = candidacy.listedAs(known, uplink, overlay.handover.isInUse());
    if (me == null
        || !me.contact().equals(contact)
        || me.serial() != serial
        || me.uplink() != uplink) {
      me =
          new Member(
                  group,
                  contact,
                  incarnation,
                  station.identityIn(group).credential(),
                  wantsSignatures)
              .withSerial(serial)
              .behind(uplink)
              .on(candidacy.machine());
    }
    return me;
  }

  void receive(Link from, Frame.ForGroup frame) {
    quarantine.receive(from, frame, this::take);
  }

  /** The dispatcher is no longer there to catch what is wrong with it. */
  private void takeLate(Link from, Frame.ForGroup frame) {
    try {
      take(from, frame);
    } catch (MalformedException _) {
      station.counters.count(Counter.FRAMES_REJECTED);
    }
  }

  private void take(Link from, Frame.ForGroup frame) {
    if (twins.bars(from) && !(frame instanceof LeaveFrame)) {
      losses.part(from);
      Group.turnAway(from, frame);
      return;
    }
    unlisted.onFrame(from, frame);
    cap.onFrame(from, frame);
    switch (frame) {
      case TreeFrame treeFrame -> receiver.receive(from, treeFrame);
      case LoadFrame loadFrame -> loads.receive(from, loadFrame);
      case RollCallFrame rollCallFrame -> rekey.receive(from, rollCallFrame);
      case RegisterFrame registerFrame -> register.receive(from, registerFrame);
      case LeaveFrame.Gone gone -> {
        // Its last acknowledgement may have come in the same packet, and still counts.
        pass();
        rekey.childLeft(from);
        losses.part(from);
        farewells.onGone(from, gone);
      }
      case LeaveFrame _ -> {}
    }
  }

  boolean receive(Link from, StreamFrame frame) {
    return traffic.receive(from, frame);
  }

  @Override
  public void onAnswered(List<Member> members, Predicate<String> vouched) {
    twins.findAmong(members).stream()
        .filter(twin -> vouched.test(twin.name()))
        .forEach(receiver::bar);
  }

  void onReset(Link link) {
    quarantine.onReset(link);
    unlisted.onReset(link);
    register.onReset(link);
    probation.onReset(link, tree.isParent(link));
    traffic.onReset(link);
    appeal.onReset(link);
    losses.onReset(link);
  }

  void onAnswer(Link link) {
    if (views.current() == null && tree.isRoot() && !rekey.isUnderWay() && link.mayJoin(group)) {
      overlay.offers.greet(link);
    }
    overlay.scout.onAnswer(link);
    overlay.rivals.onAnswer(link);
  }

  void onRival(String name) {
    overlay.greeter.onRival(name);
  }

  void onTwin(Contact twin) {
    overlay.rivals.onTwin(twin);
  }

  void greet(Link link) {
    overlay.greet(link);
  }

  /** R2: a revoked member has departed from the moment that we learn of it. */
  void onRevocation() {
    twins.onRevocation();
    View view = views.current();
    View coming = rekey.coming();
    if (coming != null && Installer.listsRevoked(station, coming.roster())) {
      rekey.abandon();
    }
    if (view != null && Installer.listsRevoked(station, view.roster())) {
      views.end();
    }
  }

  @Override
  public boolean awaitsArrivals(boolean mayCallAgain) {
    latecomers.noteThoseThatMoved();
    boolean seeks = attendance.awaitsAnyBut(mayCallAgain ? latecomers.places() : new BitSet());
    return leaving
        || overlay.selector.isAboutToCross()
        || overlay.offers.awaitsGuests(rekey::isCalledElsewhere)
        || latecomers.awaitsFormerParent()
        || seeks;
  }

  @Override
  public boolean credentialsAreOverdue() {
    return credentials.areOverdue();
  }

  @Override
  public boolean isSearching() {
    return overlay.muster.isPending();
  }

  @Override
  public boolean hasLatecomers() {
    return cap.makesRoomIn(rekey.ownCall()) || latecomers.wouldBeLeftOut();
  }

  @Override
  public void onDeclined(Channel child) {
    latecomers.onDeclined(child);
  }

  @Override
  public void onCalledOff() {
    coordinator.noteIfFruitless();
  }

  int childCount() {
    return tree.children().size();
  }

  /** How many members hang below this one, as its children last reported. */
  int descendants() {
    int count = 0;
    for (Tree.Child child : tree.children()) {
      count += child.report == null ? 1 : child.report.size();
    }
    return count;
  }

  long spanUs() {
    return tree.spanUs();
  }

  /** A new parent has yet to count its edge to this member in the span. */
  long reachUs() {
    return Math.max(spanUs(), tree.parentLink() instanceof Link parent ? parent.minRttUs() : 0);
  }

  @Override
  public List<Roster> pastRosters() {
    return farewells.pastRosters();
  }

  @Override
  public boolean doubtsItsWay() {
    return !tree.isSure()
        || (tree.parentLink() instanceof Link parent && overlay.offers.isInDoubt(parent));
  }

  @Override
  public void onDecided(View next, List<Member> movers, RollCall attempt) {
    Roster roster = next.roster();
    views.onDecided(movers, attempt.caller() instanceof Channel up ? tree.edge(up) : null);
    quarantine.onDecided(roster);
    attendance.onDecided(roster, attempt);
    losses.onDecided(attempt);
    credentials.onDecided(roster, attempt::branchesByName);
    register.onDecided(
        next.id(),
        roster,
        views.current() instanceof View view ? view.roster() : Roster.EMPTY,
        movers);
  }

  @Override
  public void onInstalled(Views.Succession succession) {
    View view = succession.next();
    Shape shape = new Shape(view.roster(), view.me());
    overlay.reshape(view.id(), view.roster(), shape);
    List<Member> lost = past.onInstalled(succession, shape);
    candidacy.onInstalled(view.roster(), lost);
    attendance.onInstalled();
    alarms.clear();
    bottlenecks.restartClocks();

    coordinator.viewInstalled(!lost.isEmpty(), succession.hasNewcomers());
    farewells.onInstalled(succession);
    for (Tree.Child child : tree.children()) {
      if (child.report != null) {
        farewells.onReport(child.link, child.report);
      }
    }
    unlisted.onInstalled(view.roster());
    twins.onInstalled(view.roster());
    probation.onInstalled(view.roster());
    past.onGrown();
    losses.onInstalled(view);
  }

  boolean ration() {
    past.ration(rekey.newWeight() + quarantine.heldWeight());
    return traffic.ration();
  }

  /** The first half of a poll: mends the tree and changes the view. */
  void steer() {
    quarantine.poll(this::takeLate);
    View view = views.current();
    if (view == null) {
      candidacy.rankAsJoiner(overlay.uplinkClass());
      overlay.greeter.greetNeighbours();
    }
    if (!rekey.isUnderWay() && tree.outranksItsRoot() && tree.parentLink() instanceof Link parent) {
      latecomers.letGo(parent);
    }
    reviewParent();
    if (views.open() instanceof View open && register.hasOutgrown(open.roster().get(open.me()))) {
      views.end();
    }
    // A move that only improves the tree would spoil an early call (V21).
    long calmView = views.open() == null || rekey.isPreparing() ? 0 : views.id();
    // V26: under another view's root, the loss would have to wait for the merge.
    boolean seesLossThrough =
        rekey.isPreparing() && tree.isRoot() && view != null && view.isSequencer();
    overlay.selector.poll(calmView, rekey.isUnderWay() || seesLossThrough, rekey.isCollecting());
    overlay.flattener.poll(views.open() == null ? 0 : views.id(), rekey.isUnderWay());
    if (view != null) {
      attendance.poll(view);
    }
    rekey.advance();
    latecomers.poll();
    overlay.scout.poll();
    overlay.handover.poll(view != null && view.log().end() > 0);
    if (views.open() instanceof View open) {
      overlay.greeter.poll(open.roster());
      overlay.rivals.poll(open.roster());
      appeal.poll(open);
    }
    if (tree.isRoot() && !rekey.isUnderWay()) {
      Report summary = reporter.summary();
      Cause cause =
          rekey.awaitsPreparation(summary)
              ? null
              : coordinator.poll(views.current(), summary, overlay.scout);
      if (cause == null && views.open() != null && credentials.areOverdue()) {
        // V20: the audit brings the credential, or shows who invented its holder.
        cause = Cause.RETRY;
      }
      if (cause != null && cap.refuses(summary) && (cause == Cause.MERGE || cause == Cause.JOIN)) {
        cause = null;
      }
      if (cause != null && !overlay.handover.yields(cause)) {
        station.counters.add(Counter.VIEWS_STALLED, cause == Cause.STALL ? 1 : 0);
        attendance.onCall(summary);
        candidacy.onCall(summary);
        if (cause != Cause.LOSS || !rekey.decideEarlyCall(summary)) {
          rekey.call(cause, summary.height());
        }
        rekey.advance();
      }
    } else if (view != null || rekey.isUnderWay() || !isTryingAParent()) {
      coordinator.standDown();
    }
    if (views.open() instanceof View open) {
      // After a verdict the way is sure again, but leads to a root that numbers nothing.
      long sequencer = open.roster().get(open.sequencer()).rank();
      open.setCutOff(!tree.isSure() || tree.place().depthOf(sequencer) < 0);
    }
    unlisted.poll();
    credentials.poll();
  }

  /**
   * V1: a joiner that others hang from may try one stale offer after another, each for a round
   * trip. It goes on gathering meanwhile, or every try would begin its wait for them anew.
   */
  private boolean isTryingAParent() {
    return tree.parent() instanceof Tree.Edge parent && parent.isOnTrial(station.nowUs());
  }

  /** V19: a parent that is not in the view may never call, nor let anybody else. */
  private void reviewParent() {
    Link parent = tree.parentLink();
    if (probation.givesUpOn(parent, 2 * tree.place().path().size() * tree.roundTripUs())
        && parent != null) {
      if (probation.isSealingInDoubt()) {
        views.end();
      }
      overlay.letGo(parent);
    }
  }

  /** Whether messages that come now may let a view change go on. */
  boolean isFlushing() {
    return rekey.isFlushing();
  }

  void keepEarly(Link from, StreamFrame.Ordered run) {
    traffic.keepEarly(from, run);
  }

  /** The second half of a poll: passes on messages, acknowledgements and news of the tree. */
  void relay() {
    View view = views.current();
    boolean rerouted =
        tree.poll(views.id(), views.open() != null, view == null ? 0 : view.log().end());
    if (view != null && rerouted) {
      view.resubmit();
    }
    past.poll();
    traffic.pass();
    if (views.open() instanceof View open) {
      overlay.balancer.poll(open.log().end(), open.log().carried(), open.stability().hasSlack());
      bottlenecks.poll(open);
    }
    reporter.poll(rekey.isUnderWay());
    losses.passAlarms();
  }

  /** A whole poll, if nothing has happened but that messages or acknowledgements have come. */
  void pass() {
    traffic.pass();
    View view = views.current();
    if (view != null && (!rekey.isUnderWay() || views.open() != null)) {
      reporter.acknowledge(tree.parent(), view);
      reporter.acknowledge(tree.backup(), view);
    }
  }

  boolean needsPass() {
    return traffic.needsPass();
  }

  /** All that is left of a pass unless this member {@link #needsPass}. */
  void acknowledge() {
    if (views.current() instanceof View view) {
      reporter.acknowledge(tree.parent(), view);
    }
  }

  /** From now on it answers no call: a view that listed it would at once need another. */
  void prepareToLeave() {
    leaving = true;
  }

  /** Whether a roll call is waiting for this member's answer. */
  boolean isCalled() {
    return rekey.isCollecting();
  }

  /** Gives up the seat, and returns those who must be told. */
  List<Link> vacate() {
    rekey.quit();
    quarantine.onDecided(Roster.EMPTY);
    unlisted.close();
    register.close();
    Set<Link> told = new LinkedHashSet<>(tree.neighbours());
    told.addAll(farewells.unanswered());
    return List.copyOf(told);
  }

  List<Link> neighbours() {
    return Stream.concat(
            Stream.ofNullable(tree.parentLink()), tree.children().stream().map(child -> child.link))
        .toList();
  }

  boolean isRoot() {
    return tree.isRoot();
  }

  /** Whether some attempt may have listed this member, whether or not it was installed here. */
  boolean mayBeListed() {
    return me != null;
  }

  boolean mayBeListedLater() {
    return rekey.hasAnsweredSinceInstall();
  }

  /** Whether an answer or an install may come at any moment, though the view may still be open. */
  boolean awaitsView() {
    return rekey.isUnderWay() || rekey.isPreparing();
  }

  boolean isRekeying() {
    return rekey.isUnderWay();
  }

  Status.Absence missingFrom(View installed, List<Member> joiners, List<Member> left) {
    return register.onInstalled(installed.label(), installed.roster(), joiners, left);
  }

  Status.Absence absence() {
    return views.current() instanceof View view
        ? register.absenceFrom(view.roster())
        : Status.Absence.UNKNOWN;
  }

  /** G6: the same for this moment. Members that have gone on alone may have met anybody since. */
  Status.Absence absenceNow() {
    Status.Absence ofView = absence();
    boolean isInTouch =
        views.open() instanceof View open
            && !open.hold().seeksProof()
            && tree.isSure()
            && alarms.named().isEmpty()
            && tree.children().stream().noneMatch(child -> child.link.isSuspect());
    return new Status.Absence(
        ofView.missing(), ofView.complete() && isInTouch, ofView.passing(), ofView.unconfirmed());
  }

  @Nullable Bottleneck bottleneck() {
    return bottlenecks.bottleneck();
  }

  List<String> waitingFor() {
    return rekey.waitingFor();
  }

  List<String> unlisted() {
    return unlisted.names();
  }
}
