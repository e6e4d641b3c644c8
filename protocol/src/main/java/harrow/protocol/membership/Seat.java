package harrow.protocol.membership;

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
import harrow.protocol.ordering.Sharing;
import harrow.protocol.ordering.View;
import harrow.protocol.overlay.Detours;
import harrow.protocol.overlay.Merge;
import harrow.protocol.overlay.Muster;
import harrow.protocol.overlay.Repair;
import harrow.protocol.overlay.Scout;
import harrow.protocol.overlay.Tree;
import harrow.protocol.roster.Incarnation;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Rank;
import harrow.protocol.roster.Shape;
import harrow.protocol.station.Station;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A member's seat in its group: where the tree, the views and the roll calls are tied together. */
final class Seat {
  private final Station station;
  private final Links links;
  private final String group;
  private final Views views;
  private final Incarnation incarnation;
  private final boolean wantsSignatures;
  private final Tree tree;
  private final Repair repair;
  private final Merge merge;
  private final Scout scout;
  private final Detours detours;
  private final Orphans orphans;
  private final Sharing sharing;
  private final Rekey rekey;
  private final Traffic traffic;
  private final Reporter reporter;
  private final Alarms alarms;
  private final Coordinator coordinator;
  private final HeadStart headStart;
  private final Farewells farewells;
  private final Unlisted unlisted;

  /** Children that were lost after they had answered, and so will be listed all the same (V4). */
  private final Set<Link> lostOnceFolded = new HashSet<>();

  private Shape.@Nullable Terrain shapedFor;

  private @Nullable Member me;

  Seat(
      Station station,
      Links links,
      String group,
      Views views,
      boolean wantsSignatures,
      boolean knowsPeers) {
    this.station = station;
    this.links = links;
    this.group = group;
    this.views = views;
    this.wantsSignatures = wantsSignatures;
    incarnation = new Incarnation(station.runKey.id(), station.nextJoin());
    tree = new Tree(station, group, Rank.of(group, station.contact()));
    repair = new Repair(station, links, tree);
    detours = new Detours(station.agenda, group, tree);
    merge = new Merge(station, links, group, tree, detours);
    scout = new Scout(station, links, tree, merge);
    Muster muster = new Muster(station, links, group);
    orphans = new Orphans(tree, views, repair, merge, muster, detours);
    sharing = new Sharing(station.agenda, links);
    rekey = new Rekey(station, group, tree, views, sharing, detours, this::me, this::onInstalled);
    farewells = new Farewells(views);
    traffic = new Traffic(station, tree, views, rekey, farewells);
    reporter = new Reporter(station.agenda, group, tree, views);
    alarms = new Alarms(station.agenda);
    coordinator = new Coordinator(station.agenda, tree, muster, alarms, knowsPeers);
    headStart = new HeadStart(station.agenda, tree, repair, rekey, coordinator);
    unlisted = new Unlisted(station, group, tree, views);
  }

  /** A node that listens on every interface may learn its address after it has joined. */
  private Member me() {
    if (me == null || !me.contact().equals(station.contact())) {
      me =
          new Member(
              group,
              station.contact(),
              incarnation,
              station.identity.credential().generation(),
              wantsSignatures);
    }
    return me;
  }

  void receive(Link from, Frame.ForGroup frame) {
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
      case TreeFrame.Hello hello -> merge.onHello(from, hello);
      case TreeFrame.Sighted sighted -> merge.onSighted(sighted);
      case TreeFrame.Absent _ -> {
        holdSendsFor(from);
        // V14: this is all that a joiner says if it leaves between its answer and its first view.
        rekey.childLeft(from);
        noteIfFoldedIn(from);
        part(from);
        scout.onAbsent(from);
      }
      case TreeFrame.Attach attach -> {
        sharing.adopt(attach.capacity());
        dropChild(from);
        tree.addChild(from);
        rekey.childAdded(from);
      }
      case TreeFrame.Detach _ -> dropChild(from);
      case TreeFrame.Nudge nudge -> orphans.onNudge(from, nudge.root());
      case Lead lead -> onLead(from, lead);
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

  private void onLead(Link from, Lead lead) {
    Tree.Uplink uplink = tree.uplink(from);
    if (uplink != null && !tree.led(uplink, lead)) {
      repair.ruleOut(from);
      tree.removeUplink(from);
      merge.greet(from);
    }
  }

  /** The link has failed, which is a verdict on whoever hung by it. */
  void onReset(Link link) {
    unlisted.onReset(link);
    holdSendsFor(link);
    View view = newest();
    noteIfFoldedIn(link);
    if (view != null && view.lists(link) && (tree.isParent(link) || tree.child(link) != null)) {
      BitSet lost = view.followers().coveredBy(link);
      lost.set(view.roster().indexOf(link.name()));
      boolean parent = tree.isParent(link);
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
    Tree.Uplink parent = tree.parent();
    Alarm alarm = parent == null || parent.link.isFlooded() ? null : alarms.newsFor(parent);
    if (parent != null && alarm != null) {
      if (!rekey.isUnderWay()) {
        Reporter.tell(parent, reporter.summary());
      }
      alarm.sendTo(parent.link);
    }
  }

  /** The news may be old, and the node back with us as its child, whom it would wait for always. */
  private void part(Link leaver) {
    if (tree.uplink(leaver) != null) {
      new TreeFrame.Detach(group).sendTo(leaver);
    }
    repair.ruleOut(leaver);
    cut(leaver);
  }

  private void cut(Link link) {
    dropChild(link);
    tree.removeUplink(link);
  }

  private void dropChild(Link link) {
    if (tree.removeChild(link)) {
      traffic.unfollow(link);
      rekey.childLost(link);
    }
  }

  private @Nullable View newest() {
    return rekey.coming() != null ? rekey.coming() : views.current();
  }

  void onAnswer(Link link) {
    if (views.current() == null && tree.isRoot() && link.mayJoin(group)) {
      merge.greet(link);
    }
    scout.onAnswer(link);
  }

  void greet(Link link) {
    merge.greet(link);
  }

  /** R2: a revoked member has departed from the moment that we learn of it. */
  void onRevocation() {
    View view = views.current();
    View coming = rekey.coming();
    if (coming != null && RollCall.listsRevoked(station, coming.roster())) {
      rekey.abandon();
    }
    if (view != null && RollCall.listsRevoked(station, view.roster())) {
      views.end();
    }
  }

  private void onInstalled(Views.Succession succession) {
    View view = succession.next();
    List<Member> lost = List.of();
    if (succession.old() != null) {
      BitSet silent = succession.old().roster().everyone();
      silent.andNot(succession.departed());
      lost = succession.old().roster().select(silent);
      lost.removeIf(member -> view.roster().indexOf(member.name()) >= 0);
    }
    reshape(view);
    scout.update(view.roster(), view.roster().get(view.me()), lost);

    if (!lost.isEmpty()) {
      merge.onSplit();
    }
    alarms.clear();
    coordinator.viewInstalled(!lost.isEmpty());
    farewells.onInstalled(succession);
    for (Tree.Child child : tree.children()) {
      if (child.report != null) {
        farewells.onReport(child.link, child.report);
      }
    }
    unlisted.onInstalled(view.roster());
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

  private void reshape(View view) {
    shapedFor = terrain();
    Shape shape = new Shape(view.roster(), view.me(), shapedFor);
    repair.reshape(shape);
    orphans.reshape(shape);
  }

  private Shape.Terrain terrain() {
    boolean unlabelled = station.contact().site().isEmpty();
    boolean roomy = sharing.capacity() == 0 && links.hasRoomToSpare();
    boolean dear = unlabelled && roomy && tree.spanUs() >= Link.VERY_FAR_US;
    boolean wasDear = shapedFor != null && shapedFor.dearLevels();
    // One distant site is no reason for all the others to crowd the root's uplink.
    return new Shape.Terrain(links.isNetworkLarge(), dear && (wasDear || links.areOftenLong()));
  }

  boolean ration() {
    return traffic.ration();
  }

  /** The first half of a poll: mends the tree and changes the view. */
  void steer() {
    View open = views.open();
    if (open != null && !terrain().equals(shapedFor) && tree.place().sure()) {
      reshape(open);
    }
    repair.poll(open == null ? 0 : open.id(), rekey.isUnderWay());
    View view = views.current();
    if (view != null && rekey.awaitsVerdict()) {
      headStart.resolve(view);
    }
    rekey.advance();
    detours.poll();
    if (!rekey.isUnderWay()) {
      merge.poll();
    }
    scout.poll();
    orphans.summon();
    if (tree.isRoot() && !rekey.isUnderWay()) {
      Cause cause = coordinator.poll(views.current(), reporter.summary(), scout.expected());
      if (cause != null) {
        rekey.call(cause);
        rekey.advance();
      }
    } else {
      coordinator.standDown();
    }
    open = views.open();
    if (open != null && !rekey.isUnderWay()) {
      headStart.consider(open);
    }
    unlisted.poll();
  }

  /** The second half of a poll: passes on messages, acknowledgements and news of the tree. */
  void relay() {
    View view = views.current();
    Tree.Uplink parent = tree.parent();
    if (parent != null) {
      sharing.adopt(parent.capacity());
    }
    boolean rerouted =
        tree.poll(
            views.id(),
            views.open() != null,
            view == null ? 0 : view.log().end(),
            sharing.capacity());
    if (view != null && rerouted) {
      view.resubmit();
    }
    traffic.pass();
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

  /** Gives up the seat, and returns those who must be told. */
  List<Link> vacate() {
    rekey.abandon();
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
