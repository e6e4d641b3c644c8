package harrow.protocol.roster;

import static harrow.protocol.wire.MalformedException.require;

import harrow.crypto.Hash;
import harrow.protocol.station.Promised;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Members in order of rank, no name twice. A member's place in it is its index on the wire. */
public final class Roster {
  public static final int MAX_MEMBERS = Promised.MAX_MEMBERS;
  public static final Roster EMPTY = new Roster(List.of());

  /** What a list and its index take for each member. */
  private static final int PLACE_BYTES = 56;

  private final List<Member> members;
  private final Map<String, Integer> byName;
  private byte @Nullable [] digest;

  private Roster(List<Member> sorted) {
    require(sorted.size() <= MAX_MEMBERS, "too many members");
    members = sorted;
    byName = HashMap.newHashMap(sorted.size());
    for (int i = 0; i < sorted.size(); i++) {
      require(byName.put(sorted.get(i).name(), i) == null, "a name is listed twice");
    }
  }

  /** Throws {@link harrow.protocol.wire.MalformedException} if they cannot make a roster. */
  public static Roster of(Collection<Member> members) {
    List<Member> sorted = new ArrayList<>(members);
    Collections.sort(sorted);
    return new Roster(sorted);
  }

  /** About the memory that they take together (O9). Most members are the same objects in each. */
  public static long weightOf(Collection<Roster> rosters, Collection<Member> others) {
    List<Roster> distinct = rosters.stream().distinct().toList();
    int places = others.size() + distinct.stream().mapToInt(Roster::size).sum();
    Set<Member> members = Collections.newSetFromMap(new IdentityHashMap<>(places / 2));
    members.addAll(others);
    distinct.forEach(roster -> members.addAll(roster.members));
    return Member.weightOf(members) + (long) places * PLACE_BYTES;
  }

  public int size() {
    return members.size();
  }

  /** How many belong to the group, counting the member in that place in any case. */
  public int sizeWithoutVisitorsBut(int place) {
    return (int) members.stream().filter(Member::belongs).count() + (get(place).belongs() ? 0 : 1);
  }

  public Member get(int index) {
    return members.get(index);
  }

  public List<Member> members() {
    return Collections.unmodifiableList(members);
  }

  /** The place of whichever incarnation has that name, or -1. */
  public int indexOf(String name) {
    return byName.getOrDefault(name, -1);
  }

  /** The place of this very incarnation, or -1. */
  public int indexOf(Member member) {
    int index = indexOf(member.name());
    return index >= 0 && get(index).incarnation() == member.incarnation() ? index : -1;
  }

  public BitSet everyone() {
    BitSet all = new BitSet(size());
    all.set(0, size());
    return all;
  }

  public List<Member> select(BitSet places) {
    List<Member> chosen = new ArrayList<>(places.cardinality());
    for (int i = places.nextSetBit(0); i >= 0 && i < size(); i = places.nextSetBit(i + 1)) {
      chosen.add(get(i));
    }
    return chosen;
  }

  /** The places here of those of the members who are listed. */
  @SuppressWarnings("ReferenceEquality")
  public BitSet placesOf(Collection<Member> others) {
    BitSet places = new BitSet(size());
    int next = 0;
    for (Member other : others) {
      // Most are the very objects of this roster and in its order, which spares looking them up.
      int index = next < size() && get(next) == other ? next : indexOf(other);
      if (index >= 0) {
        places.set(index);
        next = index + 1;
      }
    }
    return places;
  }

  /** The places of those members of another roster that are listed here just as they are there. */
  public BitSet placesOfSame(Roster other) {
    BitSet places = new BitSet(size());
    int place = 0;
    for (Member member : other.members) {
      while (place < size() && get(place).compareTo(member) < 0) {
        place++;
      }
      if (place < size() && get(place).equals(member)) {
        places.set(place++);
      }
    }
    return places;
  }

  public static List<String> labels(List<Member> members) {
    List<String> labels = new ArrayList<>(members.size());
    for (Member member : members) {
      labels.add(member.toString());
    }
    return Collections.unmodifiableList(labels);
  }

  public byte[] digest() {
    if (digest == null) {
      Writer out = new Writer(48 * size()).list(members, Member::write);
      digest = Hash.of("harrow roster", out.toBytes());
    }
    return digest;
  }

  /** Names it as the base of a {@link Delta}. The key is bound to the whole digest, not to this. */
  public long id() {
    return new Reader(digest()).id();
  }
}
