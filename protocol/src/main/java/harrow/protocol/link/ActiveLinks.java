package harrow.protocol.link;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.NEVER;

import harrow.protocol.station.Agenda;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * The links that are watched or have something under way, and when each must next be polled. The
 * times lie side by side in one array, so that a poll reads nothing of a link that is not due.
 */
final class ActiveLinks {
  /** A link's slot while it is not active. */
  static final int NO_SLOT = -1;

  private final Agenda agenda;
  private final List<Link> bySlot = new ArrayList<>();
  private final List<Link> due = new ArrayList<>();

  /** It is never for a link that is in the list of those due. */
  private long[] dueUs = new long[16];

  private long earliestUs = LONG_AGO;

  /** The slots whose links were far at their last poll. */
  private final BitSet far = new BitSet();

  ActiveLinks(Agenda agenda) {
    this.agenda = agenda;
  }

  /** The link will be in the next poll, or in what is left of the one under way. */
  void touch(Link link) {
    if (link.isDue) {
      return;
    }
    if (link.slot == NO_SLOT) {
      link.slot = bySlot.size();
      bySlot.add(link);
      dueUs = link.slot < dueUs.length ? dueUs : Arrays.copyOf(dueUs, 2 * dueUs.length);
    }
    dueUs[link.slot] = NEVER;
    link.askedUs = NEVER;
    link.isDue = true;
    due.add(link);
  }

  /** Touches the links that have asked for a poll by that time. */
  void touchDueBy(long timeUs) {
    for (int slot = 0; earliestUs <= timeUs && slot < bySlot.size(); slot++) {
      if (dueUs[slot] <= timeUs) {
        touch(bySlot.get(slot));
      }
    }
  }

  void touchFar() {
    for (int slot = far.nextSetBit(0); slot >= 0; slot = far.nextSetBit(slot + 1)) {
      touch(bySlot.get(slot));
    }
  }

  /** The links of this poll. The list grows whenever another is touched. */
  List<Link> due() {
    return due;
  }

  /** Ends the poll of each link that was due, and asks for the next. */
  void finish() {
    for (int i = 0; i < due.size(); i++) {
      Link link = due.get(i);
      agenda.beginTurn();
      boolean goesOn = link.poller.finish();
      link.isDue = false;
      if (goesOn) {
        far.set(link.slot, link.isFar());
        dueUs[link.slot] = Math.min(link.askedUs, agenda.turnDueUs());
      } else {
        remove(link);
      }
    }
    due.clear();
    long leastUs = NEVER;
    for (int slot = bySlot.size() - 1; slot >= 0; slot--) {
      leastUs = dueUs[slot] < leastUs ? dueUs[slot] : leastUs;
    }
    earliestUs = leastUs;
    agenda.wakeAt(earliestUs);
  }

  private void remove(Link link) {
    Link last = bySlot.removeLast();
    if (last != link) {
      bySlot.set(link.slot, last);
      dueUs[link.slot] = dueUs[last.slot];
      far.set(link.slot, far.get(last.slot));
      last.slot = link.slot;
    }
    far.clear(bySlot.size());
    link.slot = NO_SLOT;
  }
}
