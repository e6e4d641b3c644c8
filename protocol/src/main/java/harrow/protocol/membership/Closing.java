package harrow.protocol.membership;

import harrow.protocol.link.Channel;
import harrow.protocol.ordering.View;
import harrow.protocol.overlay.Tree;
import harrow.protocol.stability.AckSender;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.Promised;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Lets the receipts of a view run their course after the next has been decided (A11). The sums go
 * on up the edges that they had, and the totals of those who move on together come down. So a send
 * that was under way waits for neither a newcomer nor a member that is lost next.
 */
final class Closing {
  private final Agenda agenda;
  private final View view;
  private final BitSet movers;
  private final @Nullable Channel parent;
  private final @Nullable AckSender acks;
  private final long decidedUs;

  /** The movers are given by their places in that view. */
  Closing(Agenda agenda, View view, BitSet movers, Tree.@Nullable Edge up) {
    this.agenda = agenda;
    this.view = view;
    this.movers = movers;
    parent = up == null ? null : up.link;
    acks = up != null && up.acks != null && up.acks.isFor(view.id()) ? up.acks : null;
    decidedUs = agenda.nowUs();
  }

  View view() {
    return view;
  }

  /** Whether totals may come from there, though this member may since have moved. */
  boolean hungFrom(Channel link) {
    return link == parent;
  }

  void poll() {
    if (acks != null && acks.poll()) {
      agenda.soon();
    }
    view.stability().passTotalsOf(movers);
  }

  /** Once a later view has made totals, those prove as much (A5). */
  boolean isOver(View current) {
    return (current != view && current.stability().stable() > 0)
        || agenda.nowUs() - decidedUs > Promised.SPLIT_US;
  }
}
