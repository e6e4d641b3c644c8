package harrow.protocol.membership;

import harrow.protocol.frame.Frame;
import harrow.protocol.frame.LeaveFrame.Gone;
import harrow.protocol.frame.LeaveFrame.Released;
import harrow.protocol.frame.SignedLeave;
import harrow.protocol.link.Channel;
import harrow.protocol.link.Links;
import harrow.protocol.ordering.View;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Rank;
import harrow.protocol.roster.Roster;
import harrow.protocol.roster.Shape;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.Promised;
import harrow.protocol.station.Station;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** A member that has left, gathering word that the others have stopped sending to it (V10). */
final class Departure {
  private static final long ASK_AGAIN_US = Promised.FADE_US / 2;

  private final Agenda agenda;
  private final Links links;
  private final View last;
  private final Roster roster;
  private final Gone gone;
  private final SignedLeave signed;
  private final BitSet unconfirmed;
  private final BitSet unasked;
  private final BitSet departed;

  /** Those who have been told, and are expected to answer once they have a view without us. */
  private final Set<Channel> carriers = new LinkedHashSet<>();

  private long askUs;
  private int asking = 2;
  private int askingFar = 2;
  private boolean firstHandOnly;

  /** Those who have left before us said so then, and will not again. */
  Departure(
      Station station,
      Links links,
      String group,
      View last,
      BitSet departed,
      List<SignedLeave> heard,
      List<? extends Channel> neighbours) {
    agenda = station.agenda;
    this.links = links;
    this.last = last;
    roster = last.roster();
    long incarnation = roster.get(last.me()).incarnation();
    gone = new Gone(group, incarnation, last.id());
    signed = SignedLeave.sign(station.identity, group, incarnation, SignedLeaves.endOf(last));
    unconfirmed = roster.everyone();
    unconfirmed.clear(last.me());
    unasked = (BitSet) unconfirmed.clone();
    this.departed = (BitSet) departed.clone();
    unconfirmed.andNot(departed);
    // Others' signatures go only along the tree, or a site that leaves would flood its uplink.
    List<SignedLeave> all =
        Stream.concat(Stream.of(signed), heard.stream()).limit(SignedLeave.MOST).toList();
    for (Channel link : neighbours) {
      ask(link, all);
    }
    askUs = agenda.nowUs();
  }

  /**
   * A later view may list this member, and those who speak for others may never hear of it. Only a
   * member that has been told itself is sure to end that view (V14).
   */
  void askEveryone() {
    firstHandOnly = true;
    asking = roster.size();
  }

  void receive(Channel from, Frame.ForGroup frame) {
    int index = last.placeOf(from);
    if (index >= 0 && frame instanceof Released released) {
      if (released.view() == gone.view()) {
        onStopped(from, index);
        unconfirmed.andNot(firstHandOnly ? released.left() : released.stopped());
      }
    } else if (index >= 0
        && frame instanceof Gone other
        && other.incarnation() == roster.get(index).incarnation()) {
      onStopped(from, index);
      departed.set(index);
      if (other.view() == gone.view()) {
        departed.or(other.others().get(0, roster.size()));
        unconfirmed.andNot(departed);
      }
      if (unasked.get(index)) {
        ask(from);
      }
    } else if (frame instanceof Released) {
      // Its node may have restarted. But it may as well be a copy, beside one that still sends.
      carriers.remove(from);
    } else {
      Group.turnAway(from, frame);
    }
  }

  /** It has had its say, so someone else must speak for the rest. */
  private void onStopped(Channel member, int index) {
    if (unconfirmed.get(index)) {
      unconfirmed.clear(index);
      askUs = agenda.nowUs();
    }
    carriers.remove(member);
  }

  /** Our word may have been lost with it, and a peer that was given up may be back in time. */
  void onReset(Channel link) {
    int index = roster.indexOf(link.name());
    if (index >= 0) {
      unasked.set(index);
      carriers.remove(link);
    }
  }

  /** Returns whether the leave is confirmed. */
  boolean poll() {
    carriers.removeIf(link -> link.isSuspect() || link.isDown());
    // A late answer is no reason to ask others: they would only wait for the same view.
    if (!unconfirmed.isEmpty() && carriers.isEmpty() && agenda.due(askUs)) {
      askUs = agenda.nowUs() + ASK_AGAIN_US;
      BitSet choice = (BitSet) unasked.clone();
      choice.and(unconfirmed);
      List<Member> nearestFirst =
          new Shape(roster, last.me()).inTurn(roster.select(choice), asking, 2 * asking);
      askWaveOf(nearestFirst);
    }
    carriers.forEach(link -> link.watch(Promised.LONGEST_RTT_US));
    return unconfirmed.isEmpty();
  }

  /**
   * A site that leaves together gets through its waves in a moment. So the uplink is crossed only
   * once nobody is left here, and by waves of its own.
   */
  private void askWaveOf(List<Member> nearestFirst) {
    long rank = roster.get(last.me()).rank();
    long near = nearestFirst.stream().filter(each -> Rank.sameSite(each.rank(), rank)).count();
    long wave = firstHandOnly ? asking : Math.min(asking, near > 0 ? near : askingFar);
    nearestFirst.stream().limit(wave).forEach(member -> ask(links.to(member.contact())));
    asking = Math.min(2 * asking, roster.size());
    askingFar = near > 0 ? askingFar : Math.min(2 * askingFar, roster.size());
  }

  private void ask(Channel link) {
    ask(link, List.of(signed));
  }

  private void ask(Channel link, List<SignedLeave> leaves) {
    int index = roster.indexOf(link.name());
    if (index >= 0) {
      unasked.clear(index);
    }
    new Gone(gone.group(), gone.incarnation(), gone.view(), departed, leaves).sendTo(link);
    if (index >= 0 && unconfirmed.get(index)) {
      carriers.add(link);
    }
  }
}
