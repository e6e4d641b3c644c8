package harrow.protocol.membership;

import harrow.crypto.Credential;
import harrow.protocol.frame.LeaveFrame.Gone;
import harrow.protocol.frame.LeaveFrame.Released;
import harrow.protocol.frame.SignedLeave;
import harrow.protocol.frame.TreeFrame.Report;
import harrow.protocol.link.Link;
import harrow.protocol.ordering.View;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Roster;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Sees off members that are leaving (V11), and ends any view that lists one (V14). */
final class Farewells {
  private static final int VIEWS_REMEMBERED = 4;

  /** Far more than can leave in the life of one attempt. Overflow forgets the oldest. */
  private static final int LEAVERS_REMEMBERED = 1024;

  /** A membership that has ended, by the word of that run. A copy of its key is another (R4). */
  private record Ended(Credential credential, long run, long incarnation) {
    int placeIn(Roster roster) {
      int place = roster.indexOf(credential.name());
      return place >= 0
              && roster.get(place).isProvedBy(credential, run)
              && roster.get(place).incarnation() == incarnation
          ? place
          : -1;
    }
  }

  private record Leaver(Ended membership, Gone gone) {}

  /** A leaver's signature, if it gave one, and whether it told all the others too. */
  private record Word(List<SignedLeave> signed, boolean toEveryone) {}

  private final Views views;

  /** An attempt that one of these answered may come to us long after we have seen it off. */
  private final LinkedHashMap<Ended, Word> ended = new LinkedHashMap<>();

  private final Map<Link, Leaver> leavers = new LinkedHashMap<>();

  /**
   * A view that has ended here.
   *
   * @param leavers those who have left, on anybody's word
   */
  private record Past(Roster roster, BitSet leavers) {
    void note(BitSet more) {
      leavers.or(more.get(0, roster.size()));
    }

    boolean lists(Link peer) {
      int place = roster.indexOf(peer.name());
      return place >= 0
          && peer.credential() instanceof Credential proved
          && roster.get(place).isProvedBy(proved, peer.run());
    }

    List<Member> departed() {
      return roster.select(leavers);
    }
  }

  private final LinkedHashMap<Long, Past> recent = new LinkedHashMap<>();

  Farewells(Views views) {
    this.views = views;
  }

  void onGone(Link from, Gone gone) {
    if (from.credential() instanceof Credential proved) {
      Ended membership = new Ended(proved, from.run(), gone.incarnation());
      ended.put(membership, new Word(gone.leaves().stream().limit(1).toList(), gone.toEveryone()));
      if (ended.size() > LEAVERS_REMEMBERED) {
        ended.pollFirstEntry();
      }
      leavers.put(from, new Leaver(membership, gone));
      int place = views.current() instanceof View view ? membership.placeIn(view.roster()) : -1;
      if (place >= 0) {
        views.noteSigned(gone.leaves());
      }
    }
    onWordOfLeavers(from, gone.view(), gone.others());
    review();
  }

  void onReport(Link from, Report report) {
    onWordOfLeavers(from, report.view(), report.departed());
  }

  /** It may be about a view that has ended here, or is yet to be installed. */
  private void onWordOfLeavers(Link from, long about, BitSet departed) {
    View view = views.current();
    if (view == null || departed.isEmpty()) {
      return;
    }
    Past past = recent.get(about);
    if (about == view.id() && view.lists(from)) {
      views.noteDeparted(departed);
    } else if (past != null && (view.lists(from) || past.lists(from))) {
      past.note(departed);
      endIfListed(past, view);
    }
  }

  /** Whether that peer, which the view lists, is known to have left. */
  boolean hasLeft(Link peer, View view) {
    int place = view.placeOf(peer);
    Leaver leaver = leavers.get(peer);
    return (leaver != null && leaver.membership.placeIn(view.roster()) == place)
        || (view == views.current() && views.departed().get(place));
  }

  List<Roster> pastRosters() {
    return recent.values().stream().map(Past::roster).toList();
  }

  @Nullable Roster pastRoster(long view) {
    return recent.get(view) instanceof Past past ? past.roster : null;
  }

  /** The signatures of those members of that view who have told this one that they left. */
  Stream<SignedLeave> signedBy(Roster roster) {
    return wordsFrom(roster).flatMap(word -> word.signed.stream());
  }

  private Stream<Word> wordsFrom(Roster roster) {
    return ended.entrySet().stream()
        .filter(leaver -> leaver.getKey().placeIn(roster) >= 0)
        .map(Map.Entry::getValue);
  }

  /** O9. A leave of one of these views is then not confirmed. Those with leavers are kept (V14). */
  void forgetPast() {
    recent.values().removeIf(past -> past.leavers.isEmpty());
  }

  /** The leavers that still wait for our word. */
  Set<Link> unanswered() {
    return leavers.keySet();
  }

  /** Runs before any held send goes out, since the new view may still list a leaver. */
  void onInstalled(Views.Succession succession) {
    View old = succession.old();
    if (old != null) {
      Past past = new Past(old.roster(), new BitSet());
      past.note(succession.departed());
      recent.put(old.id(), past);
      if (recent.size() > VIEWS_REMEMBERED) {
        recent.pollFirstEntry();
      }
    }
    recent.values().forEach(past -> endIfListed(past, succession.next()));
    ended.forEach((leaver, word) -> {
      if (leaver.placeIn(succession.next().roster()) >= 0) {
        views.noteSigned(word.signed);
      }
    });
    views.noteDeparted(endedIn(succession.next().roster()));
    review();
  }

  /**
   * V14. The leaver is not noted as one of this view too, or one false report of a leave would be
   * handed on from view to view, and end them all.
   */
  private void endIfListed(Past past, View view) {
    for (Member leaver : past.departed()) {
      if (view.roster().indexOf(leaver) >= 0) {
        views.end();
      }
    }
  }

  private BitSet endedIn(Roster roster) {
    BitSet places = new BitSet();
    for (Ended leaver : ended.keySet()) {
      int place = leaver.placeIn(roster);
      if (place >= 0) {
        places.set(place);
      }
    }
    return places;
  }

  /** One that must hear from everybody cannot ask those whose nodes have stopped. */
  private Released release(Gone gone) {
    if (!(recent.get(gone.view()) instanceof Past past)) {
      return new Released(gone.group(), gone.view());
    }
    List<SignedLeave> others =
        !gone.toEveryone()
            ? List.of()
            : wordsFrom(past.roster)
                .filter(word -> !word.toEveryone)
                .flatMap(word -> word.signed.stream())
                .limit(SignedLeave.MOST)
                .toList();
    return new Released(gone.group(), gone.view(), true, others);
  }

  private void review() {
    View view = views.current();
    if (view == null || leavers.isEmpty()) {
      return;
    }
    boolean open = views.open() != null;
    BitSet listed = new BitSet();
    leavers
        .entrySet()
        .removeIf(leaver -> {
          int index = leaver.getValue().membership.placeIn(view.roster());
          if (index >= 0) {
            listed.set(index);
            return false;
          }
          if (open) {
            release(leaver.getValue().gone).sendTo(leaver.getKey());
          }
          return open;
        });
    views.noteDeparted(listed);
  }
}
