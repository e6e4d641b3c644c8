package harrow.protocol.register;

import harrow.protocol.roster.Member;
import harrow.protocol.roster.Roster;
import harrow.protocol.station.Credentials;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The members that have been in all of this one's recent views, and so share its sightings (G5).
 */
final class SharedViews {
  /** The last view from which nobody was missing by a sighting alone. */
  private Roster first = Roster.EMPTY;

  private BitSet stayed = new BitSet();

  /** The devices whose sightings have since come from other members, and not from those views. */
  private final Set<String> reported = new HashSet<>();

  void onDecided(Roster old, List<Member> witnesses, boolean missedBySighting, Credentials held) {
    if (!missedBySighting) {
      // Invented members are left out, since nothing else bounds the memory that they take here.
      first = provedOf(old, held);
      stayed = first.everyone();
      reported.clear();
    }
    stayed.and(first.placesOf(witnesses));
  }

  private Roster provedOf(Roster view, Credentials held) {
    BitSet proved = view.placesOfSame(first);
    for (int place = proved.nextClearBit(0);
        place < view.size();
        place = proved.nextClearBit(place + 1)) {
      proved.set(place, held.find(view.get(place).credential()) != null);
    }
    return proved.cardinality() == view.size() ? view : view.keeping(proved, List.of());
  }

  boolean include(String member) {
    int place = first.indexOf(member);
    return place >= 0 && stayed.get(place);
  }

  void onReported(String device) {
    reported.add(device);
  }

  boolean wasReported(String device) {
    return reported.contains(device);
  }

  /** Whether that member has itself seen that device listed as one that belongs. */
  boolean showed(String member, String device) {
    return include(member)
        && first.indexOf(device) >= 0
        && first.get(first.indexOf(device)).belongs();
  }
}
