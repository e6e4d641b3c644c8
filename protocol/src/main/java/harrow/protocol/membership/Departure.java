package harrow.protocol.membership;

import static harrow.protocol.station.Agenda.MS;

import harrow.protocol.frame.Frame;
import harrow.protocol.frame.LeaveFrame.Gone;
import harrow.protocol.frame.LeaveFrame.Released;
import harrow.protocol.frame.TreeFrame.Absent;
import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.ordering.View;
import harrow.protocol.roster.Roster;
import harrow.protocol.station.Agenda;
import java.util.BitSet;
import java.util.List;

/** A member that has left, gathering word that the others have stopped sending to it (V10). */
final class Departure {
  private static final long ASK_AGAIN_US = 600 * MS;

  private final Agenda agenda;
  private final Links links;
  private final View last;
  private final Roster roster;
  private final Gone gone;
  private final BitSet unconfirmed;
  private final BitSet unasked;
  private long askUs;
  private int asking = 1;

  /** Those who have left before us said so then, and will not again. */
  Departure(
      Agenda agenda, Links links, String group, View last, BitSet departed, List<Link> neighbours) {
    this.agenda = agenda;
    this.links = links;
    this.last = last;
    roster = last.roster();
    gone = new Gone(group, roster.get(last.me()).incarnation(), last.id());
    unconfirmed = roster.everyone();
    unconfirmed.clear(last.me());
    unasked = (BitSet) unconfirmed.clone();
    unconfirmed.andNot(departed);
    for (Link link : neighbours) {
      ask(link);
    }
    askUs = agenda.nowUs() + (neighbours.isEmpty() ? 0 : ASK_AGAIN_US);
  }

  void receive(Link from, Frame.ForGroup frame) {
    int index = last.placeOfDevice(from);
    if (index >= 0 && frame instanceof Released released) {
      if (released.view() == gone.view()) {
        unconfirmed.andNot(released.stopped());
      }
    } else if (index >= 0 && isGone(index, frame)) {
      // It is not a member either, so it sends nothing, and someone else must carry our news.
      if (unconfirmed.get(index)) {
        unconfirmed.clear(index);
        askUs = agenda.nowUs();
      }
      if (unasked.get(index)) {
        ask(from);
      }
    } else {
      Group.turnAway(from, frame);
    }
  }

  /** Returns whether the leave is confirmed. */
  boolean poll() {
    if (!unconfirmed.isEmpty() && agenda.due(askUs)) {
      askUs = agenda.nowUs() + ASK_AGAIN_US;
      agenda.wakeAt(askUs);
      BitSet choice = (BitSet) unasked.clone();
      choice.and(unconfirmed);
      int index = choice.nextSetBit(0);
      for (int count = asking;
          count > 0 && index >= 0;
          count--, index = choice.nextSetBit(index + 1)) {
        ask(links.to(roster.get(index).contact()));
      }
      asking = Math.min(2 * asking, roster.size());
    }
    return unconfirmed.isEmpty();
  }

  private boolean isGone(int index, Frame frame) {
    return frame instanceof Gone other
        ? other.incarnation() == roster.get(index).incarnation()
        : frame instanceof Absent && !unasked.get(index);
  }

  private void ask(Link link) {
    int index = roster.indexOf(link.name());
    if (index >= 0) {
      unasked.clear(index);
    }
    gone.sendTo(link);
  }
}
