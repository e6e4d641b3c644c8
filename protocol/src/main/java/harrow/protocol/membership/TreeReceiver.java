package harrow.protocol.membership;

import harrow.protocol.frame.TreeFrame;
import harrow.protocol.frame.TreeFrame.Alarm;
import harrow.protocol.frame.TreeFrame.Lead;
import harrow.protocol.frame.TreeFrame.Report;
import harrow.protocol.link.Link;
import harrow.protocol.ordering.View;
import harrow.protocol.overlay.Overlay;
import harrow.protocol.overlay.Tree;

/** Hands each frame about the tree to the parts that it concerns. */
final class TreeReceiver {
  private final String group;
  private final Overlay overlay;
  private final Views views;
  private final Rekey rekey;
  private final Traffic traffic;

  private final Twins twins;
  private final Losses losses;
  private final Latecomers latecomers;
  private final Tree tree;

  TreeReceiver(
      String group,
      Overlay overlay,
      Views views,
      Rekey rekey,
      Traffic traffic,
      Twins twins,
      Losses losses,
      Latecomers latecomers) {
    this.group = group;
    this.overlay = overlay;
    this.views = views;
    this.rekey = rekey;
    this.traffic = traffic;

    this.twins = twins;
    this.losses = losses;
    this.latecomers = latecomers;
    tree = overlay.tree;
  }

  void receive(Link from, TreeFrame frame) {
    switch (frame) {
      case TreeFrame.Hello hello -> {
        overlay.offers.onHello(from, hello);
        overlay.muster.onHello(from, hello);
        overlay.rivals.onHeard(from);
        if (views.open() instanceof View open) {
          twins.onHello(from, hello, open);
        }
      }
      case TreeFrame.Sighted sighted
          when tree.isParent(from) && views.current() instanceof View view ->
          overlay.rivals.onSighted(sighted.contact(), view.roster());
      case TreeFrame.Sighted sighted -> overlay.offers.onSighted(sighted);
      case TreeFrame.Latecomer latecomer -> latecomers.receive(from, latecomer);
      case TreeFrame.Absent _ -> {
        losses.onAbsent(from);
        overlay.scout.onAbsent(from);
        overlay.greeter.onAbsent(from);
        overlay.rivals.onHeard(from);
      }
      // It would take our path for a loop and let go, having ended the view in passing (T4).
      case TreeFrame.Attach _
          when views.open() instanceof View open && twins.isTwinOfAncestor(from, open) ->
          new TreeFrame.Absent(group).sendTo(from);
      case TreeFrame.Attach _ -> {
        losses.dropChild(from);
        overlay.offers.withdraw(from);
        tree.addChild(from);
        rekey.childAdded(from);
      }
      case TreeFrame.Detach _ -> {
        latecomers.onDetached(from);
        losses.dropChild(from);
      }
      case TreeFrame.Check _ -> {
        if (tree.child(from) instanceof Tree.Child child) {
          overlay.offers.onCheck(child);
        }
      }
      case TreeFrame.Seek seek -> overlay.muster.onSeek(from, seek);
      case Lead lead -> {
        overlay.scout.onLead(from, lead.place());
        onLead(from, lead);
      }

      case TreeFrame.Twin twin -> {
        // It follows a call, so an open view has no need of it.
        if (tree.isParent(from) && views.open() == null) {
          bar(twin);
        }
      }
      case Report report -> {
        boolean first = tree.child(from) instanceof Tree.Child child && child.report == null;
        traffic.onReport(from, report);
        if (first) {
          rekey.childReported(from);
        }
      }
      case Alarm alarm -> losses.onAlarm(from, alarm);
    }
  }

  /** V18: to each other, the barred device and this member are no longer in the group. */
  void bar(TreeFrame.Twin twin) {
    twins.bar(twin);
    for (Link link : tree.neighbours()) {
      if (twins.bars(link)) {
        losses.part(link);
        new TreeFrame.Absent(group).sendTo(link);
      }
    }
  }

  private void onLead(Link from, Lead lead) {
    Tree.Edge edge = tree.edge(from);
    if (edge != null && !tree.led(edge, lead)) {
      overlay.offers.distrust(tree.place().root());
      latecomers.letGo(from);
    } else if (tree.isParent(from)
        && !lead.open()
        && views.open() instanceof View view
        && view.id() == lead.view()
        && view.lists(from)) {
      // V19: the call that should follow may be kept from us.
      views.end();
    }
  }
}
