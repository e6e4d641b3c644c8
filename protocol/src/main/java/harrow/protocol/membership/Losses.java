package harrow.protocol.membership;

import harrow.protocol.frame.TreeFrame;
import harrow.protocol.frame.TreeFrame.Alarm;
import harrow.protocol.link.Link;
import harrow.protocol.ordering.View;
import harrow.protocol.overlay.Overlay;
import harrow.protocol.overlay.Tree;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What follows when a neighbour is lost: its edge is cut, sends are held, and the root is told. */
final class Losses {
  private final String group;
  private final Overlay overlay;
  private final Views views;
  private final Rekey rekey;
  private final Traffic traffic;
  private final Reporter reporter;
  private final Alarms alarms;
  private final Tree tree;

  /** Children that were lost after they had answered, and so will be listed all the same (V4). */
  private final Set<Link> lostOnceFolded = new HashSet<>();

  Losses(
      String group,
      Overlay overlay,
      Views views,
      Rekey rekey,
      Traffic traffic,
      Reporter reporter,
      Alarms alarms) {
    this.group = group;
    this.overlay = overlay;
    this.views = views;
    this.rekey = rekey;
    this.traffic = traffic;
    this.reporter = reporter;
    this.alarms = alarms;
    tree = overlay.tree;
  }

  /** The link has failed, which is a verdict on whoever hung by it. */
  void onReset(Link link) {
    holdSendsFor(link);
    View view = newest();
    noteIfFoldedIn(link);
    if (view != null && view.lists(link) && (tree.isParent(link) || tree.child(link) != null)) {
      BitSet lost = view.followers().coveredBy(link);
      boolean parent = tree.isParent(link);
      if (!parent && view == views.current()) {
        overlay.muster.miss(link, lost);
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

  /** That peer says that it is not in the group. */
  void onAbsent(Link from) {
    holdSendsFor(from);
    // V14: this is all that a joiner says if it leaves between its answer and its first view.
    rekey.childLeft(from);
    noteIfFoldedIn(from);
    part(from);
  }

  void onAlarm(Link from, Alarm alarm) {
    if (traffic.viewFor(from, alarm.view()) instanceof View view) {
      view.holdSends();
      raise(alarm);
    }
  }

  /** A child that was lost in an abandoned attempt, and is listed now, has answered elsewhere. */
  void onDecided(RollCall attempt) {
    lostOnceFolded.removeIf(link -> attempt.sizeBelow(link) == 0);
  }

  /** A view that lists a member that is already lost must be replaced at once (V4). */
  void onInstalled(View view) {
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

  void passAlarms() {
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
  void part(Link leaver) {
    if (tree.edge(leaver) != null) {
      new TreeFrame.Detach(group).sendTo(leaver);
    }
    overlay.forget(leaver);
    if (views.current() instanceof View view && view.followers().includes(leaver)) {
      overlay.muster.miss(leaver, view.followers().coveredBy(leaver));
      overlay.muster.expect(view.followers().coveredBy(leaver));
    }
    cut(leaver);
  }

  private void cut(Link link) {
    rekey.onGone(link);
    dropChild(link);
    tree.removeEdge(link);
  }

  void dropChild(Link link) {
    if (tree.removeChild(link)) {
      traffic.onChildLost(link);
      rekey.childLost(link);
    }
  }

  /** The view that is being installed, or else the current one. */
  @Nullable View newest() {
    return rekey.coming() != null ? rekey.coming() : views.current();
  }
}
