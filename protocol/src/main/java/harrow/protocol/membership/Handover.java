package harrow.protocol.membership;

import harrow.protocol.frame.RollCallFrame.Origin;
import harrow.protocol.frame.TreeFrame.Report;
import harrow.protocol.ordering.View;
import harrow.protocol.overlay.Tree;
import java.util.List;

/** Brings what is known of the edges and the members over to the view that a roll call has made. */
record Handover(String group, Tree tree) {
  /** V21: answers to an early call are noted only if it is used. */
  void onEarlyCallUsed(RollCall early) {
    for (Tree.Child child : tree.children()) {
      child.answered = early.sizeBelow(child.link) > 0 ? early.attempt() : 0;
    }
  }

  /** O13, V14: somebody whom the new view lists may be gone already. */
  static void holdIfInDoubt(RollCall attempt, View view, Origin own, List<Origin> origins) {
    view.hold().onCalledAt(attempt.startUs());
    if (origins.stream()
        .anyMatch(other -> !other.equals(own) && !other.holding().departed().isEmpty())) {
      // Without that view's roster we cannot tell whether its leavers are listed.
      view.holdSends();
    }
  }

  void onDecided(RollCall current, View view) {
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
    if (tree.parent() instanceof Tree.Edge parent && parent.link == current.caller()) {
      parent.view = view.id();
      parent.held = 0;
    }
  }

  /** V23: there is no new view, and that one goes on. */
  void onCalledOff(View view) {
    view.pending().onCalledOff();
    tree.children().forEach(child -> child.answered = 0);
  }

  void onInstalled(long attempt, long view) {
    for (Tree.Child child : tree.children()) {
      // A lead that went out during the fetch named the old view, and must be put right.
      child.led &= child.answered == attempt && child.toldView == view;
    }
  }
}
