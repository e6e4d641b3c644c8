package harrow.protocol.ordering;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.MS;

import harrow.protocol.api.Send;
import harrow.protocol.link.Channel;
import harrow.protocol.link.Links;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Roster;
import harrow.protocol.roster.Shape;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.Promised;
import java.util.BitSet;

/**
 * Finds out whether a view has as many members as a send waits for (O5). The list is only the
 * root's word, so each must show itself: by its tag in a total (A3), or by an answer on its own
 * link. A total needs no link to anybody. Answers need no other member, and outlast a view.
 */
final class Attendance {
  /** A handshake and a marker on the longest paths leave nothing of a shorter hold. */
  private static final long LEAST_HOLD_MS = Promised.SPLIT_US / MS;

  private final Agenda agenda;
  private final Links links;
  private final Witnesses witnesses;
  private final Roster roster;
  private final Places places;
  private final int me;
  private final long answeredUs;
  private boolean isProved;
  private long askedUs = LONG_AGO;

  /** It doubles, since a total usually comes first and saves the rest. */
  private int wave = 4;

  /** This member answered the view's roll call at that time. */
  Attendance(View.Context context, Roster roster, Places places, int me, long answeredUs) {
    agenda = context.station().agenda;
    links = context.links();
    witnesses = context.witnesses();
    this.roster = roster;
    this.places = places;
    this.me = me;
    this.answeredUs = answeredUs;
  }

  /** An entry of this member's is proved, which takes the tags of all. */
  void onProved() {
    isProved = true;
  }

  /** Whether a send waits for such a proof. */
  boolean seeksProof() {
    return !isProved && agenda.nowUs() - askedUs <= 2 * Promised.LONGEST_RTT_US;
  }

  /** Whether enough have shown themselves, since the roll call or the send. If not, it asks. */
  boolean suffices(Send send, long offeredUs) {
    if (isProved || send.minMembers() <= 1 || send.holdMs() < LEAST_HOLD_MS) {
      return true;
    }
    BitSet unheard = roster.everyone();
    unheard.clear(me);
    int present = 1;
    for (Channel link : witnesses.answeredSince(Math.min(answeredUs, offeredUs))) {
      int place = places.of(link);
      if (place >= 0) {
        unheard.clear(place);
        present += counts(roster.get(place), send) ? 1 : 0;
      }
    }
    if (present >= send.minMembers()) {
      return true;
    }
    if (agenda.due(askedUs + Promised.LONGEST_RTT_US)) {
      askedUs = agenda.nowUs();
      new Shape(roster, me)
          .inTurn(
              roster.select(unheard).stream().filter(member -> counts(member, send)).toList(),
              wave,
              wave)
          .forEach(member -> links.to(member.contact()).probeAtLeisure());
      wave = Math.min(2 * wave, roster.size());
    }
    return false;
  }

  private static boolean counts(Member member, Send send) {
    return send.countsVisitors() || member.belongs();
  }
}
