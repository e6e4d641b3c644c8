package harrow.protocol.ordering;

import static harrow.protocol.station.Agenda.LONG_AGO;

import harrow.protocol.frame.Entry;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.Promised;
import java.util.BitSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The senders whose entries this member has dropped for want of memory. Each is asked for them
 * again once there is room (O9). They are asked a few at a time, or their repeats would be another
 * burst.
 */
final class Resubmissions {
  private final Agenda agenda;
  private final int members;

  /** The weight that was dropped, by its sender's place, in the order of their first losses. */
  private final Map<Integer, Long> dropped = new LinkedHashMap<>();

  /** Those who were asked last, and from whom nothing has come since. */
  private final BitSet awaited = new BitSet(0);

  private long askedUs = LONG_AGO;

  Resubmissions(Agenda agenda, int members) {
    this.agenda = agenda;
    this.members = members;
  }

  /** An entry has come to be passed up or numbered. */
  void onSubmitted(Entry entry, boolean isKept) {
    if (entry.sender() < members) {
      awaited.clear(entry.sender());
      if (!isKept) {
        dropped.merge(entry.sender(), (long) entry.weight(), Long::sum);
      }
    }
  }

  boolean areOwed() {
    return !dropped.isEmpty();
  }

  /** The senders to ask now, for about that weight. There are none while others may yet answer. */
  BitSet next(long room, long roundTripUs) {
    BitSet places = new BitSet();
    if (awaited.isEmpty() || agenda.due(askedUs + Promised.FADE_US + roundTripUs)) {
      Iterator<Map.Entry<Integer, Long>> senders = dropped.entrySet().iterator();
      for (long left = room; left > 0 && senders.hasNext(); senders.remove()) {
        Map.Entry<Integer, Long> sender = senders.next();
        places.set(sender.getKey());
        left -= sender.getValue();
      }
      awaited.clear();
      awaited.or(places);
      askedUs = agenda.nowUs();
    }
    return places;
  }
}
