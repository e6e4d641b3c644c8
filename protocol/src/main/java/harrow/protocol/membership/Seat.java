package harrow.protocol.membership;

import harrow.protocol.api.Counter;
import harrow.protocol.frame.Frame;
import harrow.protocol.frame.LeaveFrame;
import harrow.protocol.frame.RollCallFrame;
import harrow.protocol.frame.RollCallFrame.Cause;
import harrow.protocol.frame.StreamFrame;
import harrow.protocol.frame.TreeFrame;
import harrow.protocol.frame.TreeFrame.Alarm;
import harrow.protocol.frame.TreeFrame.Lead;
import harrow.protocol.frame.TreeFrame.Report;
import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.ordering.View;
import harrow.protocol.overlay.Absentees;
import harrow.protocol.overlay.Greeter;
import harrow.protocol.overlay.Muster;
import harrow.protocol.overlay.Obituaries;
import harrow.protocol.overlay.Offers;
import harrow.protocol.overlay.ParentSelector;
import harrow.protocol.overlay.Rivals;
import harrow.protocol.overlay.Scout;
import harrow.protocol.overlay.Tree;
import harrow.protocol.roster.Incarnation;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Rank;
import harrow.protocol.roster.Roster;
import harrow.protocol.roster.Shape;
import harrow.protocol.station.Contact;
import harrow.protocol.station.Station;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A member's seat in its group: where the tree, the views and the roll calls are tied together. */
final class Seat implements Rekey.Host {
  private final Station station;
  private final String group;
  private final Views views;
  private final Incarnation incarnation;
  private final boolean wantsSignatures;
  private final Tree tree;
  private final Offers offers;
  private final ParentSelector selector;
  private final Muster muster;
  private final Scout scout;
  private final Absentees absentees;
  private final Obituaries obituaries;
  private final Greeter greeter;
  private final Rivals rivals;
  private final Rekey rekey;
  private final Traffic traffic;
  private final ProofRelay proofs;
  private final Reporter reporter;
  private final Alarms alarms;
  private final Coordinator coordinator;
  private final Farewells farewells;
  private final Unlisted unlisted;
  private final Twins twins;
  private final Probation probation;

  /** Children that were lost after they had answered, and so will be listed all the same (V4). */
  private final Set<Link> lostOnceFolded = new HashSet<>();

  /**
   * At a root: those who were in the tree when it called the roll, and have not been missed yet.
   */
  private BitSet called = new BitSet();

  /** Of the alarms, those that were raised or presumed before then say nothing of them. */
  private BitSet namedAtCall = new BitSet();

  private @Nullable Member me;
  private boolean leaving;

  /** Of the rosters that are kept, and whether any has come since the last were given up (O9). */
  private long rostersWeight;

  private boolean hasHistory;

  Seat(
      Station station,
      Links links,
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
    probation = new Probation(station.agenda, views);
    offers = new Offers(station, links, tree, probation::keepsWaiting, views::hasLeaverOn);
    selector = new ParentSelector(station.agenda, links, tree, offers);
    muster = new Muster(station.agenda, links, tree, offers, selector);
    scout = new Scout(station, links, tree, offers);
    absentees = new Absentees(station, tree, scout);
    obituaries = new Obituaries(tree, scout);
    greeter = new Greeter(station.agenda, links, tree, offers, scout);
    rivals = new Rivals(station, links, tree, offers, scout);
    rekey = new Rekey(station, group, tree, views, probation, this);
    farewells = new Farewells(views);
    traffic = new Traffic(station, tree, views, rekey, farewells);
    proofs = new ProofRelay(group, tree, views);
    reporter = new Reporter(station.agenda, group, tree, views, muster, proofs, probation);
    alarms = new Alarms(station.agenda);
    coordinator = new Coordinator(station, tree, muster, alarms, knowsPeers);
    unlisted = new Unlisted(station, group, tree, views, farewells);
    twins = new Twins(station, group, tree, offers);
  }

  /** A node may learn its address or its site after it has joined. */
  @Override
  public Member me(Contact contact) {
    if (me == null || !me.contact().equals(contact)) {
      me = new Member(group, contact, incarnation, station.identity.credential(), wantsSignatures);
    }
    return me;
  }

  void receive(Link from, Frame.ForGroup frame) {
    if (twins.bars(from) && !(frame instanceof LeaveFrame)) {
      part(from);
      Group.turnAway(from, frame);
      return;
    }
    unlisted.onFrame(from, frame);
    switch (frame) {
      case TreeFrame treeFrame -> receive(from, treeFrame);
      case RollCallFrame rollCallFrame -> rekey.receive(from, rollCallFrame);
      case LeaveFrame.Gone gone -> {
        // Its last acknowledgement may have come in the same packet, and still counts.
        pass();
        rekey.childLeft(from);
        part(from);
        farewells.onGone(from, gone);
      }
      case LeaveFrame.Released _ -> {}
    }
  }

  private void receive(Link from, TreeFrame frame) {
    switch (frame) {
      case TreeFrame.Hello hello -> {
        offers.onHello(from, hello);
        muster.onHello(from, hello);
        rivals.onHeard(from);
        if (views.open() instanceof View open) {
          twins.onHello(from, hello, open);
        }
      }
      case TreeFrame.Sighted sighted
          when tree.isParent(from) && views.current() instanceof View view ->
          rivals.onSighted(sighted.contact(), view.roster());
      case TreeFrame.Sighted sighted -> {
        offers.onSighted(sighted);
        muster.onSighted(sighted);
      }
      case TreeFrame.Absent _ -> {
        holdSendsFor(from);
        // V14: this is all that a joiner says if it leaves between its answer and its first view.
        rekey.childLeft(from);
        noteIfFoldedIn(from);
        part(from);
        scout.onAbsent(from);
        greeter.onAbsent(from);
        rivals.onHeard(from);
      }
      // It would take our path for a loop and let go, having ended the view in passing (T4).
      case TreeFrame.Attach _
          when views.open() instanceof View open && twins.isTwinOfAncestor(from, open) ->
          new TreeFrame.Absent(group).sendTo(from);
      case TreeFrame.Attach _ -> {
        dropChild(from);
        offers.withdraw(from);
        tree.addChild(from);
        rekey.childAdded(from);
        if (rekey.awaitsInstall() && views.current() instanceof View view && view.lists(from)) {
          offers.reportLatecomer(from);
        }
      }
      case TreeFrame.Detach _ -> dropChild(from);
      case TreeFrame.Check _ -> {
        if (tree.child(from) instanceof Tree.Child child) {
          offers.onCheck(child);
        }
      }
      case TreeFrame.Seek seek -> muster.onSeek(from, seek);
      case Lead lead -> onLead(from, lead);
      case TreeFrame.Proved proved -> proofs.onProved(from, proved);
      case TreeFrame.Twin twin -> {
        // It follows a call, so an open view has no need of it.
        if (tree.isParent(from) && views.open() == null) {
          bar(twin);
        }
      }
      case TreeFrame.Missing news -> onMissing(from, news);
      case TreeFrame.Ended news -> {
        if (newest() instanceof View view
            && view.lists(from)
            && obituaries.onEnded(from, news, view.roster())) {
          absentees.onCorrection();
        }
      }
      case Report report -> traffic.onReport(from, report);
      case Alarm alarm -> {
        View view = traffic.viewFor(from, alarm.view());
        if (view != null) {
          view.holdSends();
          raise(alarm);
        }
      }
    }
  }

  boolean receive(Link from, StreamFrame frame) {
    return traffic.receive(from, frame);
  }

  @Override
  public void onAnswered(List<Member> members, List<String> vouched) {
    twins.findAmong(members).stream()
        .filter(twin -> vouched.contains(twin.name()))
        .forEach(this::bar);
  }

  /** V18: to each other, the barred device and this member are no longer in the group. */
  private void bar(TreeFrame.Twin twin) {
    twins.bar(twin);
    for (Link link : tree.neighbours()) {
      if (twins.bars(link)) {
        part(link);
        new TreeFrame.Absent(group).sendTo(link);
      }
    }
  }

  private void onMissing(Link from, TreeFrame.Missing news) {
    long weight = Member.weightOf(news.members());
    Set<Member> leavers = farewells.pastLeavers();
    if (newest() instanceof View view
        && view.lists(from)
        && station.rosters.grants(weight, weight)
        && absentees.onMissing(
            from,
            news,
            view.roster(),
            member -> obituaries.refutes(from, member) || leavers.contains(member))) {
      hasHistory = true;
      weighRosters();
    }
  }

  private void onLead(Link from, Lead lead) {
    Tree.Edge edge = tree.edge(from);
    if (edge != null && !tree.led(edge, lead)) {
      offers.distrust(tree.place().root());
      letGo(from);
    } else if (tree.isParent(from)
        && !lead.open()
        && views.open() instanceof View view
        && view.id() == lead.view()
        && view.lists(from)) {
      // V19: the call that should follow may be kept from us.
      views.end();
    }
  }

  /** T4: we cannot hang from there. The greeting lets it hang from us instead. */
  private void letGo(Link above) {
    new TreeFrame.Detach(group).sendTo(above);
    selector.ruleOut(above);
    tree.removeEdge(above);
    offers.greet(above);
  }

  /** The link has failed, which is a verdict on whoever hung by it. */
  void onReset(Link link) {
    unlisted.onReset(link);
    absentees.onReset(link);
    probation.onReset(link, tree.isParent(link));
    traffic.onReset(link);
    holdSendsFor(link);
    View view = newest();
    noteIfFoldedIn(link);
    if (view != null && view.lists(link) && (tree.isParent(link) || tree.child(link) != null)) {
      BitSet lost = view.followers().coveredBy(link);
      boolean parent = tree.isParent(link);
      if (!parent && view == views.current()) {
        muster.miss(link, lost);
      }
      lost.set(view.roster().indexOf(link.name()));
      cut(link);
      raise(new Alarm(group, view.id(), lost));
      if (parent) {
        // Our own ancestors are as lost as it is, should we become the root.
        alarms.presume(view.roster().everyone());
      }
    } else {
      cut(link);
    }
  }

  private void noteIfFoldedIn(Link lost) {
    if (rekey.hasFoldedIn(lost)) {
      lostOnceFolded.add(lost);
    }
  }

  /** O13: that peer has been given up, or says that it is not in the group. */
  private void holdSendsFor(Link peer) {
    for (View view : new View[] {views.current(), rekey.coming()}) {
      if (view != null && view.lists(peer)) {
        view.holdSends();
      }
    }
  }

  private void raise(Alarm alarm) {
    alarms.raise(alarm);
    passAlarms();
  }

  private void passAlarms() {
    Tree.Edge parent = tree.parent();
    Alarm alarm = parent == null || parent.link.isFlooded() ? null : alarms.newsFor(parent);
    if (parent != null && alarm != null) {
      if (!rekey.isUnderWay()) {
        reporter.tell(parent, reporter.summary());
      }
      alarm.sendTo(parent.link);
    }
  }

  /** The news may be old, and the node back with us as its child, whom it would wait for always. */
  private void part(Link leaver) {
    if (tree.edge(leaver) != null) {
      new TreeFrame.Detach(group).sendTo(leaver);
    }
    selector.ruleOut(leaver);
    offers.withdrawThrough(leaver);
    muster.onAbsent(leaver);
    if (views.current() instanceof View view && view.followers().includes(leaver)) {
      muster.miss(leaver, view.followers().coveredBy(leaver));
    }
    cut(leaver);
  }

  private void cut(Link link) {
    rekey.onGone(link);
    dropChild(link);
    tree.removeEdge(link);
  }

  private void dropChild(Link link) {
    if (tree.removeChild(link)) {
      traffic.onChildLost(link);
      rekey.childLost(link);
    }
  }

  private @Nullable View newest() {
    return rekey.coming() != null ? rekey.coming() : views.current();
  }

  void onAnswer(Link link) {
    if (views.current() == null && tree.isRoot() && link.mayJoin(group)) {
      offers.greet(link);
    }
    scout.onAnswer(link);
    rivals.onAnswer(link);
  }

  void onRival(String name) {
    greeter.onRival(name);
  }

  void onTwin(Contact twin) {
    rivals.onTwin(twin);
  }

  void greet(Link link) {
    offers.greet(link);
    rivals.onReferral(link.contact());
  }

  /** R2: a revoked member has departed from the moment that we learn of it. */
  void onRevocation() {
    twins.onRevocation();
    absentees.onRevocation();
    View view = views.current();
    View coming = rekey.coming();
    if (coming != null && RollCall.listsRevoked(station, coming.roster())) {
      rekey.abandon();
    }
    if (view != null && RollCall.listsRevoked(station, view.roster())) {
      views.end();
    }
  }

  @Override
  public boolean awaitsArrivals(boolean mayCallAgain) {
    if (rekey.ownCall() != null && views.current() instanceof View view) {
      muster(view);
    }
    return leaving
        || selector.isAboutToCross()
        || offers.awaitsGuests(rekey::isCalledElsewhere)
        || (!tree.isRoot()
            ? muster.awaitsNeighbours()
            : mayCallAgain ? muster.isPendingButForLatecomers() : muster.isPending());
  }

  @Override
  public boolean hasLatecomers() {
    return muster.hasLatecomers();
  }

  @Override
  public void onDeclined(Link child) {
    if (tree.child(child) != null && views.current() instanceof View view && view.lists(child)) {
      offers.reportLatecomer(child);
    }
  }

  long spanUs() {
    return tree.spanUs();
  }

  @Override
  public List<Roster> pastRosters() {
    return farewells.pastRosters();
  }

  @Override
  public boolean doubtsItsWay() {
    return !tree.isSure() || (tree.parentLink() instanceof Link parent && offers.isInDoubt(parent));
  }

  @Override
  public void onInstalled(Views.Succession succession) {
    View view = succession.next();
    List<Member> lost = List.of();
    if (succession.old() != null) {
      BitSet silent = succession.old().roster().everyone();
      silent.andNot(succession.departed());
      lost = succession.old().roster().select(silent);
      lost.removeIf(member -> view.roster().indexOf(member.name()) >= 0);
    }
    Shape shape = new Shape(view.roster(), view.me());
    tree.rerank(shape.me().rank(), shape.me().equals(shape.root()));
    offers.withdrawAll(view.roster());
    selector.reshape(shape);
    muster.reshape(view.id(), view.roster(), shape);
    Roster before = succession.old() instanceof View old ? old.roster() : Roster.EMPTY;
    obituaries.onInstalled(before, view.roster(), lost);
    absentees.onInstalled(before, view.roster());
    scout.update(view.roster(), shape, lost);
    alarms.clear();
    proofs.onInstalled();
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
    hasHistory = true;
    weighRosters();
    BitSet doomed = new BitSet();
    for (Link link : lostOnceFolded) {
      holdSendsFor(link);
      if (view.lists(link) && tree.child(link) == null) {
        doomed.set(view.roster().indexOf(link.name()));
      }
    }
    lostOnceFolded.clear();
    if (!doomed.isEmpty()) {
      raise(new Alarm(group, view.id(), doomed));
    }
  }

  boolean ration() {
    if (station.rosters.isOverdrawnBy(rostersWeight + rekey.newWeight())
        && hasHistory
        && views.previous() == null) {
      hasHistory = false;
      views.forgetWidest();
      farewells.forgetPast();
      twins.forgetPast();
      scout.forgetMissing();
      weighRosters();
    }
    return traffic.ration();
  }

  private void weighRosters() {
    List<Roster> kept = new ArrayList<>(views.bases());
    kept.addAll(farewells.pastRosters());
    List<Member> others = new ArrayList<>(scout.missing());
    others.addAll(twins.past());
    rostersWeight = Roster.weightOf(kept, others);
  }

  /** The first half of a poll: mends the tree and changes the view. */
  void steer() {
    View view = views.current();
    if (view == null) {
      tree.rerank(Rank.of(group, station.contact()), true);
    }
    if (!rekey.isUnderWay() && tree.outranksItsRoot() && tree.parentLink() instanceof Link parent) {
      letGo(parent);
    }
    reviewParent();
    selector.poll(views.open() == null ? 0 : views.id(), rekey.isUnderWay(), rekey.isCollecting());
    if (view != null) {
      muster(view);
    }
    rekey.advance();
    if (rekey.awaitsInstall()) {
      offers.reportGuests();
    }
    scout.poll();
    if (views.open() instanceof View open) {
      greeter.poll(open.roster());
      rivals.poll(open.roster());
    }
    if (tree.isRoot() && !rekey.isUnderWay()) {
      Report summary = reporter.summary();
      Cause cause = coordinator.poll(views.current(), summary, scout.expected());
      if (cause != null) {
        station.counters.add(Counter.VIEWS_STALLED, cause == Cause.STALL ? 1 : 0);
        called = (BitSet) summary.covered().clone();
        namedAtCall = (BitSet) alarms.named().clone();
        rekey.call(cause, summary.height());
        rekey.advance();
      }
    } else {
      coordinator.standDown();
    }
    unlisted.poll();
  }

  /** V19: a parent that is not in the view may never call, nor let anybody else. */
  private void reviewParent() {
    Link parent = tree.parentLink();
    if (probation.givesUpOn(parent, 2 * tree.place().path().size() * tree.roundTripUs())
        && parent != null) {
      if (probation.isSealingInDoubt()) {
        views.end();
      }
      letGo(parent);
    }
  }

  private void muster(View view) {
    boolean suspects = false;
    for (Tree.Child child : tree.children()) {
      if (child.link.isSuspect() && view.followers().includes(child.link)) {
        muster.miss(child.link, view.followers().coveredBy(child.link));
        suspects = true;
      }
    }
    BitSet accounted =
        suspects
            ? view.followers().coveredBy(link -> !link.isSuspect())
            : view.followers().covered();
    if (rekey.ownCall() instanceof RollCall call) {
      accounted = call.accountedFor(view);
      missDropouts(accounted);
    }
    if (!views.departed().isEmpty()) {
      accounted = (BitSet) accounted.clone();
      accounted.or(views.departed());
    }
    boolean leads = tree.isRoot() && !rekey.isUnderWay();
    muster.poll(accounted, leads && (!view.isSequencer() || coordinator.isShort()));
  }

  /** V5: nothing is known against a member that has moved away from under the call. */
  private void missDropouts(BitSet accounted) {
    BitSet dropouts = (BitSet) called.clone();
    dropouts.andNot(accounted);
    BitSet namedSince = (BitSet) alarms.named().clone();
    namedSince.andNot(namedAtCall);
    dropouts.andNot(namedSince);
    if (!dropouts.isEmpty()) {
      called.andNot(dropouts);
      muster.miss(dropouts);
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
    if (newest() instanceof View newest) {
      obituaries.poll(newest.roster());
      absentees.poll(newest.roster(), newest.isSettled() && newest == views.open());
    }
    traffic.pass();
    proofs.poll();
    reporter.poll(rekey.isUnderWay());
    passAlarms();
  }

  /** A whole poll, if nothing has happened but that messages or acknowledgements have come. */
  void pass() {
    traffic.pass();
    View view = views.current();
    if (view != null && !rekey.isUnderWay()) {
      Reporter.acknowledge(tree.parent(), view);
      Reporter.acknowledge(tree.backup(), view);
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
    unlisted.close();
    Set<Link> told = new LinkedHashSet<>(tree.neighbours());
    told.addAll(farewells.unanswered());
    return List.copyOf(told);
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

  boolean isRekeying() {
    return rekey.isUnderWay();
  }

  List<String> missing() {
    return scout.missingNames();
  }

  List<String> waitingFor() {
    return rekey.waitingFor();
  }

  List<String> unlisted() {
    return unlisted.names();
  }
}
