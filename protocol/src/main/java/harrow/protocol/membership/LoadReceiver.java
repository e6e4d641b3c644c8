package harrow.protocol.membership;

import harrow.protocol.frame.LoadFrame;
import harrow.protocol.link.Link;
import harrow.protocol.ordering.View;
import harrow.protocol.overlay.Overlay;

/** Hands each frame about a group's load to the part that it is for. */
record LoadReceiver(Overlay overlay, Traffic traffic, MemberCap cap, BottleneckFinder bottlenecks) {
  void receive(Link from, LoadFrame frame) {
    switch (frame) {
      case LoadFrame.Busy busy when traffic.viewFor(from, busy.view()) != null ->
          overlay.balancer.onBusy(from, busy);
      case LoadFrame.Placing placing when traffic.viewFor(from, placing.view()) != null ->
          overlay.balancer.onPlacing(from, placing);
      case LoadFrame.TakeRoot _ -> overlay.handover.onNominated(from);
      case LoadFrame.Central central -> overlay.handover.onCentral(from, central);
      case LoadFrame.Full _ -> cap.onFull(from);
      case LoadFrame.Behind behind when traffic.viewFor(from, behind.view()) instanceof View view ->
          bottlenecks.onBehind(from, view, behind);
      case LoadFrame.HeldBack news when traffic.viewFor(from, news.view()) instanceof View view ->
          bottlenecks.onHeldBack(from, view, news);
      case LoadFrame.Busy _, LoadFrame.Placing _, LoadFrame.Behind _, LoadFrame.HeldBack _ -> {}
    }
  }
}
