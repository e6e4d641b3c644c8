package harrow.protocol.membership;

import harrow.protocol.api.Counter;
import harrow.protocol.frame.Entry;
import harrow.protocol.frame.ReceiptFrame;
import harrow.protocol.frame.StreamFrame;
import harrow.protocol.frame.TreeFrame;
import harrow.protocol.frame.TreeFrame.Report;
import harrow.protocol.link.Link;
import harrow.protocol.ordering.View;
import harrow.protocol.overlay.Tree;
import harrow.protocol.station.Station;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Moves messages along the tree's edges, in the view that is installed and the one to come. */
final class Traffic {
  /** Overflow is dropped, and the parent sends it again when it sees no progress (O10). */
  private static final int MAX_EARLY_WEIGHT = 256 << 10;

  /** What a run takes in memory, even one without entries. */
  private static final int RUN_OVERHEAD_BYTES = 128;

  private record Early(Link from, StreamFrame.Ordered run) {}

  private final Station station;
  private final Tree tree;
  private final Views views;
  private final Rekey rekey;
  private final Farewells farewells;
  private final List<Early> early = new ArrayList<>(0);
  private int earlyWeight;
  private boolean earlyOverdrawn;
  private long satedView;

  /** The open view, if the last pass found no other, and the way to the root sure. */
  private @Nullable View calm;

  Traffic(Station station, Tree tree, Views views, Rekey rekey, Farewells farewells) {
    this.station = station;
    this.tree = tree;
    this.views = views;
    this.rekey = rekey;
    this.farewells = farewells;
  }

  /** Returns whether the frame was for a view of this group. */
  boolean receive(Link from, StreamFrame frame) {
    View view = viewFor(from, frame.view());
    if (view == null
        && views.previous() instanceof View previous
        && previous.id() == frame.view()
        && previous.lists(from)) {
      view = previous;
    }
    if (views.closing() instanceof Closing closing
        && closing.view().id() == frame.view()
        && frame instanceof ReceiptFrame
        && closing.view().lists(from)) {
      calm = null;
      closing.view().receive(from, frame, closing.hungFrom(from) || tree.edge(from) != null);
      return true;
    }

    if (view != null && view.id() != satedView) {
      Tree.Edge edge = tree.edge(from);
      calm = view == calm ? view : null;
      view.receive(from, frame, edge != null);
      if (edge != null && frame instanceof StreamFrame.Ordered run) {
        edge.hasSent(run);
      }
    } else if (view != null) {
      calm = null;
      view.drop(from, frame, tree.edge(from) != null);
    }
    return view != null;
  }

  /** Keeps a courier's copy that has overtaken our install. It is of no view that we know yet. */
  void keepEarly(Link from, StreamFrame.Ordered run) {
    if (rekey.awaitsInstall() && earlyWeight < MAX_EARLY_WEIGHT && !earlyOverdrawn) {
      early.add(new Early(from, run));
      earlyWeight += Entry.weightOf(run.entries()) + RUN_OVERHEAD_BYTES;
    }
  }

  private void replayEarly() {
    if (!early.isEmpty() && !rekey.awaitsInstall()) {
      early.forEach(each -> receive(each.from, each.run));
      early.clear();
      earlyWeight = 0;
    }
  }

  /** The view of that id, if we have it and it lists the peer. Nobody else is heard on it. */
  @Nullable View viewFor(Link peer, long id) {
    View view = views.id() == id ? views.current() : rekey.coming();
    if (view == null || view.id() != id) {
      return null;
    }
    if (!view.lists(peer)) {
      station.counters.count(Counter.FRAMES_REJECTED);
      return null;
    }
    return view;
  }

  void onReport(Link from, Report report) {
    Tree.Child child = tree.child(from);
    if (child == null || hasCrossedInstall(child, report)) {
      return;
    }
    View view = viewFor(from, report.view());
    child.report = report;
    child.answered = 0;
    child.height = report.height();
    if (views.previous() instanceof View previous && report.view() == views.id()) {
      previous.followers().release(from);
    }
    if (view == null || farewells.hasLeft(from, view)) {
      unfollow(from);
    } else {
      view.followers().update(from, report);
    }
    farewells.onReport(from, report);
  }

  /**
   * V21: a child reports in its old view until the install reaches it. If that fails, it says so.
   */
  private boolean hasCrossedInstall(Tree.Child child, Report report) {
    View old = rekey.coming() != null ? views.current() : views.previous();
    return child.answered != 0
        && old != null
        && report.view() == old.id()
        && report.need() == TreeFrame.Need.NONE;
  }

  /** The child is in none of our views, for all that it has said. */
  private void unfollow(Link link) {
    for (View view : new View[] {views.current(), rekey.coming()}) {
      if (view != null) {
        view.followers().remove(link);
      }
    }
  }

  void onChildLost(Link link) {
    unfollow(link);
    if (views.previous() instanceof View previous) {
      previous.followers().remove(link);
    }
  }

  void onReset(Link link) {
    for (View view : new View[] {views.previous(), views.current(), rekey.coming()}) {
      if (view != null) {
        view.onReset(link);
      }
    }
  }

  /**
   * O9: returns whether it takes no more messages, or has dropped some, and so needs a new view,
   * whose flush makes up for them.
   */
  boolean ration() {
    View view = views.current();
    satedView = 0;
    if (view != null) {
      view.shed(station.backlogs.isOverdrawnBy(view.weight()));
      // A sequencer's log grows only by what it has taken in already.
      if (!view.isSequencer() && station.backlogs.isOverdrawnFirmlyBy(view.orderedWeight())) {
        satedView = view.id();
      }
    }
    boolean ends = satedView != 0 || (views.open() instanceof View open && open.isSpoilt());
    if (ends) {
      views.end();
    }
    earlyOverdrawn = station.tails.isOverdrawnBy(earlyWeight);
    rekey.ration();
    return ends;
  }

  void pass() {
    replayEarly();
    if (views.previous() instanceof View previous) {
      previous.spread();
    }
    View view = views.current();
    if (view != null) {
      offer(view, tree.parent());
      offer(view, tree.backup());
      view.poll(tree.parentIn(view.id()), tree.spanUs());
      views.poll();
      if (view.isSettled()) {
        rekey.settled();
      }
    }
    View coming = rekey.coming();
    if (coming != null) {
      coming.poll(tree.parentIn(coming.id()), tree.spanUs());
    }
    boolean isCalm =
        view == views.open()
            && views.previous() == null
            && !rekey.isUnderWay()
            && tree.backup() == null
            && !rekey.isFlushing()
            && tree.place().sure();
    calm = isCalm ? view : null;
  }

  /** If not, all that has come since the last pass needs nothing but an acknowledgement. */
  boolean needsPass() {
    return calm == null || calm.needsPoll();
  }

  /** V7: what only we hold should reach a new root before the roll call does. */
  private static void offer(View view, Tree.@Nullable Edge edge) {
    if (edge != null
        && edge.view == view.id()
        && edge.held < view.log().end()
        && edge.mayBeCutOffFrom(view.roster().get(view.sequencer()).rank())
        && view.lists(edge.link)) {
      edge.held = view.offer(edge.link, edge.held);
    }
  }
}
