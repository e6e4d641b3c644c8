package harrow.protocol.revocation;

import static harrow.protocol.station.Agenda.LONG_AGO;

import harrow.protocol.api.Address;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Roster;
import harrow.protocol.station.Contact;
import harrow.protocol.station.Promised;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;

/** When each device last ceased to share a view with this node, in any group of this run (R7). */
final class Partings {
  /** Overflow forgets the earliest. */
  private static final int MAX_KEPT = 2 * Promised.MAX_MEMBERS;

  /** A link to so few is found within a second or two. */
  private static final int FEW = 4;

  private record Parting(Contact contact, long atUs) {}

  private final LinkedHashMap<String, Parting> byName = new LinkedHashMap<>();
  private long regainedUs = LONG_AGO;

  void onMembers(Roster former, Roster next, long nowUs) {
    if (former.size() > 0
        && !byName.isEmpty()
        && onlyIn(next, former).stream().anyMatch(each -> includes(each.name()))) {
      regainedUs = nowUs;
    }
    onlyIn(former, next)
        .forEach(each -> byName.putLast(each.name(), new Parting(each.contact(), nowUs)));
    while (byName.size() > MAX_KEPT) {
      byName.pollFirstEntry();
    }
  }

  private static List<Member> onlyIn(Roster one, Roster other) {
    BitSet places = one.everyone();
    places.andNot(one.placesOf(other.members()));
    return one.select(places);
  }

  boolean includes(String device) {
    return byName.containsKey(device);
  }

  /** Whether a view went on listing that device for long after it had lost that peer. */
  boolean outlasted(String device, String peer) {
    return partedUs(device) > partedUs(peer) + Promised.SPLIT_US;
  }

  /**
   * Whether that device was lost with a whole side. It may then be the one link to that side, and
   * finding it has taken all the time that the heal could spare (T8).
   */
  boolean wentWithMany(String device) {
    long atUs = partedUs(device);
    return byName.values().stream()
            .filter(it -> Math.abs(it.atUs - atUs) < Promised.SPLIT_US)
            .count()
        > FEW;
  }

  private long partedUs(String device) {
    return byName.get(device) instanceof Parting last ? last.atUs : LONG_AGO;
  }

  /** The last that was listed there, or else empty. A lost peer's link does not last. */
  String nameAt(Address address) {
    return byName.sequencedValues().reversed().stream()
        .map(Parting::contact)
        .filter(each -> address.equals(each.address()) || address.equals(each.local()))
        .map(Contact::name)
        .findFirst()
        .orElse("");
  }

  /** Whether a view has taken any back in the time of one heal before then, or since. */
  boolean wasHealing(long atUs) {
    return atUs - regainedUs < Promised.HEAL_US;
  }
}
