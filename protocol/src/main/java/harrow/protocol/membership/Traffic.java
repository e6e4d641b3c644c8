package harrow.protocol.membership;

import harrow.protocol.api.Counter;
import harrow.protocol.frame.StreamFrame;
import harrow.protocol.frame.TreeFrame.Report;
import harrow.protocol.link.Link;
import harrow.protocol.ordering.View;
import harrow.protocol.overlay.Tree;
import harrow.protocol.station.Station;
import org.jspecify.annotations.Nullable;

/** Moves messages along the tree's edges, in the view that is installed and the one to come. */
final class Traffic {
  private final Station station;
  private final Tree tree;
  private final Views views;
  private final Rekey rekey;
  private final Farewells farewells;
  private long satedView;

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
    if (view != null && view.id() != satedView) {
      Tree.Uplink uplink = tree.uplink(from);
      view.receive(from, frame, uplink != null);
      if (uplink != null && frame instanceof StreamFrame.Ordered run) {
        uplink.hasSent(run);
      }
    } else if (view == null && frame instanceof StreamFrame.Ack ack) {
      keepEarly(tree.child(from), ack);
    }
    return view != null;
  }

  /** A child may install a view before we do, and it never repeats an acknowledgement. */
  private static void keepEarly(Tree.@Nullable Child child, StreamFrame.Ack ack) {
    if (child != null && child.report != null && child.report.view() == ack.view()) {
      child.report = child.report.acknowledging(ack.acknowledged());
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
    if (child == null) {
      return;
    }
    child.report = report;
    child.answered = 0;
    View view = viewFor(from, report.view());
    if (view == null || farewells.hasLeft(from, view)) {
      unfollow(from);
    } else {
      view.followers().update(from, report);
    }
    farewells.onReport(from, report);
  }

  void unfollow(Link link) {
    for (View view : new View[] {views.current(), rekey.coming()}) {
      if (view != null) {
        view.followers().remove(link);
      }
    }
  }

  /**
   * O9: returns whether it takes no more messages, and so needs a new view, whose flush makes up
   * for them.
   */
  boolean ration() {
    View view = views.current();
    satedView = 0;
    if (view != null && station.backlogs.isOverdrawnBy(view.weight())) {
      satedView = view.id();
      views.end();
    }
    rekey.ration();
    return satedView != 0;
  }

  void pass() {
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
  }

  /** V7: what only we hold should reach a new root before the roll call does. */
  private static void offer(View view, Tree.@Nullable Uplink uplink) {
    if (uplink != null
        && uplink.view == view.id()
        && uplink.held < view.log().end()
        && uplink.mayBeCutOffFrom(view.roster().get(view.sequencer()).rank())
        && view.lists(uplink.link)) {
      uplink.held = view.offer(uplink.link, uplink.held);
    }
  }
}
