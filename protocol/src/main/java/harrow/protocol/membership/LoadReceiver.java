package harrow.protocol.membership;

import harrow.protocol.frame.LoadFrame;
import harrow.protocol.link.Link;
import harrow.protocol.ordering.View;
import harrow.protocol.overlay.Overlay;

/** Hands each frame about a group's load to the part that it is for. */
record LoadReceiver(Overlay overlay, Traffic traffic, MemberCap cap, BottleneckFinder bottlenecks) {
  void receive(Link from, LoadFrame frame) {
    switch (frame) {
      case LoadFrame.AskLoad _ -> overlay.offloader.onAsked(from);
      case LoadFrame.Busy busy -> overlay.offloader.onBusy(from, busy.percent());
      case LoadFrame.TakeRoot _ -> overlay.handover.onNominated(from);
      case LoadFrame.Full _ -> cap.onFull(from);
      case LoadFrame.Redirect redirect
          when overlay.tree.isParent(from)
              && traffic.viewFor(from, redirect.view()) instanceof View view
              && redirect.place() < view.me() ->
          overlay.redirect(view.roster().get(redirect.place()));
      case LoadFrame.Behind behind when traffic.viewFor(from, behind.view()) instanceof View view ->
          bottlenecks.onBehind(from, view, behind);
      case LoadFrame.HeldBack news when traffic.viewFor(from, news.view()) instanceof View view ->
          bottlenecks.onHeldBack(from, view, news);
      case LoadFrame.Redirect _, LoadFrame.Behind _, LoadFrame.HeldBack _ -> {}
    }
  }
}
